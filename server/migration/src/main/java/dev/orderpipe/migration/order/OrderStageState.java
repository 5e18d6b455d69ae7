package dev.orderpipe.migration.order;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.migration.record.EndOfDayDecoder;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.RulesVersion;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;

/**
 * The part of the order stage's state that is not in the request index.
 *
 * @param dayStartSequence the sequence number at which {@code tradingDay} began, or 0 if that day
 *     was loaded from a snapshot of format 2
 * @param retainedDays empty until the state {@link #keepsEarlierDays}
 * @param archivesAllTypes false once the archive is known to take only requests that move money
 */
record OrderStageState(
    int tradingDay,
    long dayStartSequence,
    RequestHasher hasher,
    int rulesVersion,
    RetainedDays retainedDays,
    boolean archivesAllTypes) {
  private static final long UNKNOWN_SEQUENCE = 0;

  static OrderStageState createInitial() {
    return new OrderStageState(
        1, 1, new RequestHasher(0, 0), RulesVersion.FIRST, RetainedDays.NONE, true);
  }

  /** Blocking. */
  static OrderStageState read(StoredFileReader input) throws IOException {
    int tradingDay = (int) input.readLong();
    RequestHasher hasher = new RequestHasher(input.readLong(), input.readLong());
    long dayStartSequence = input.hasRemaining() ? input.readLong() : UNKNOWN_SEQUENCE;
    int rulesVersion = input.hasRemaining() ? (int) input.readLong() : RulesVersion.FIRST;
    return new OrderStageState(
        tradingDay, dayStartSequence, hasher, rulesVersion, RetainedDays.read(input), true);
  }

  void write(StoredFileWriter output) throws IOException {
    output.writeLong(tradingDay);
    output.writeLong(hasher.getKeyHigh());
    output.writeLong(hasher.getKeyLow());
    output.writeLong(dayStartSequence);
    output.writeLong(rulesVersion);
    retainedDays.write(output);
  }

  /** Returns the state after the valid record that {@code input} is on. A close drops no day. */
  OrderStageState applyRecord(BatchReader input) {
    if (LegacyRecordType.of(input) == LegacyRecordType.CONFIGURE) {
      return new OrderStageState(
          tradingDay,
          dayStartSequence,
          hasher.configure(input),
          rulesVersion,
          retainedDays,
          archivesAllTypes);
    }
    if (LegacyRecordType.of(input) == LegacyRecordType.SESSION_OPENED) {
      return withRulesVersion(RulesVersion.readVersion(input));
    }
    if (LegacyRecordType.of(input) == LegacyRecordType.DAY_PLANNED
        || LegacyRecordType.of(input) == LegacyRecordType.MIGRATION) {
      return withRulesVersion(RulesVersion.OF_DAY_PLANNED);
    }
    if (LegacyRecordType.of(input) == LegacyRecordType.END_OF_DAY
        && checkEndOfDay(input) == LegacyReason.OK) {
      return withNextDay(input.getSequence());
    }
    return this;
  }

  OrderStageState withNextDay(long closeSequence) {
    RetainedDays days =
        keepsEarlierDays()
            ? retainedDays.withPreviousDay(new ClosedDay(tradingDay, closeSequence))
            : retainedDays;
    return new OrderStageState(
        tradingDay + 1, closeSequence, hasher, rulesVersion, days, archivesAllTypes);
  }

  OrderStageState withRetainedDays(RetainedDays days) {
    return new OrderStageState(
        tradingDay, dayStartSequence, hasher, rulesVersion, days, archivesAllTypes);
  }

  OrderStageState withoutArchivingAllTypes() {
    return new OrderStageState(
        tradingDay, dayStartSequence, hasher, rulesVersion, retainedDays, false);
  }

  boolean keepsEarlierDays() {
    return rulesVersion >= RulesVersion.EARLIER_DAYS;
  }

  /** Returns {@code OK} if the {@code EndOfDay} that {@code input} is on names the current day. */
  LegacyReason checkEndOfDay(BatchReader input) {
    int day =
        input
            .getBuffer()
            .getInt(input.getBodyOffset() + EndOfDayDecoder.tradingDayEncodingOffset());
    if (day == tradingDay) {
      return LegacyReason.OK;
    }
    return day < tradingDay ? LegacyReason.DAY_CLOSED : LegacyReason.MALFORMED;
  }

  /** Returns whether the risk stage may hold open orders under their sequence numbers. */
  boolean hasMigratedOrders() {
    return dayStartSequence == UNKNOWN_SEQUENCE;
  }

  /** Returns whether the previous day's entry at {@code sequence} certainly got DAY_CLOSED. */
  boolean isAfterClose(long sequence) {
    return dayStartSequence != UNKNOWN_SEQUENCE && sequence > dayStartSequence;
  }

  long getStateHash() {
    long hash = hasher.getKeyHash() + tradingDay + dayStartSequence + retainedDays.getStateHash();
    return hash + rulesVersion - RulesVersion.FIRST;
  }

  private OrderStageState withRulesVersion(int version) {
    Invariants.check(
        version <= RulesVersion.CURRENT,
        "this build has the log's rules",
        version,
        RulesVersion.CURRENT);
    if (version <= rulesVersion) {
      return this;
    }
    RetainedDays days =
        keepsEarlierDays()
            ? retainedDays
            : RetainedDays.createAtUpgrade(new ClosedDay(tradingDay - 1, dayStartSequence));
    return new OrderStageState(
        tradingDay, dayStartSequence, hasher, version, days, archivesAllTypes);
  }
}
