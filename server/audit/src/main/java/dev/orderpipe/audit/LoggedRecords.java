package dev.orderpipe.audit;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordDecoder;
import dev.orderpipe.migration.sequencer.LegacyControlRecords;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the few fields of logged records that the tools need, in the format of any release. */
public final class LoggedRecords {
  private static final Set<RecordType> DECODED_TYPES =
      EnumSet.of(
          RecordType.CHECKPOINT_STABLE,
          RecordType.REWIND,
          RecordType.TRADING_DAY_CHANGED,
          RecordType.RESIZE);

  private LoggedRecords() {}

  /**
   * Returns the valid record that {@code record} is on if it is a stable checkpoint, a rewind, a
   * change of the date or a resize. For any other it may return null.
   */
  public static @Nullable ControlRecord findControlRecord(BatchReader record) {
    if (record.isLegacy()) {
      return LegacyControlRecords.decodeRecord(record);
    }
    return DECODED_TYPES.contains(record.getRecordType())
        ? ControlRecordDecoder.decodeRecord(record)
        : null;
  }

  /**
   * Returns the trading day that is current after {@code record}, if that sets one, and otherwise
   * {@link Coverage#UNKNOWN_DAY}. It is a date as yyyymmdd, or a legacy record's day number.
   */
  static int findNextDay(BatchReader record, byte reasonCode) {
    if (reasonCode != Reason.OK.code() || Sessions.isGateway(record.getSessionId())) {
      return Coverage.UNKNOWN_DAY;
    }
    if (record.isLegacy()) {
      return LegacyControlRecords.findOpenedDay(record);
    }
    return findControlRecord(record) instanceof ControlRecord.TradingDayChanged change
        ? TradingDays.fromEpochDay(change.currentDay())
        : Coverage.UNKNOWN_DAY;
  }

  /**
   * Returns a test that fails only for records that do not name {@code account}, and is faster than
   * a decoding.
   */
  static Predicate<BatchReader> createAccountFilter(long account) {
    RequestReader request = new RequestReader();
    return record ->
        record.isLegacy()
            || (record.getRecordType().hasRequestId()
                ? request.wrap(record).isValid() && request.getAccount() == account
                : record.getRecordType() != RecordType.REFERENCE_PRICE);
  }
}
