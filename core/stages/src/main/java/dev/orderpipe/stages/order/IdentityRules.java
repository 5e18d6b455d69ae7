package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.storage.index.FoundEntry;
import dev.orderpipe.storage.index.KeyColumns;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import org.jspecify.annotations.Nullable;

/**
 * Classifies a request as new, retry or conflict; {@code docs/concepts/retries.md} states the
 * rules. The request's epoch day is the ID of its table in the index, so undated requests share the
 * table 0. A record whose output is not replaced reaches the risk stage as planned.
 */
final class IdentityRules {
  static final int PERMANENT_TABLE = TradingDays.NONE;

  /** Cancels and venue events may exceed the permanent table's capacity by this fraction of it. */
  private static final int RESERVE_DIVISOR = 16;

  private final RequestIndex index;
  private final OrderStageState state;
  private final KeptDates dates;
  private final OutputEditor output;

  /** During {@link #collectKeys}, the keys of each of {@link KeptDates#getDays}. */
  private final KeyColumns[] dateKeys = new KeyColumns[KeptDates.MAX_COUNT];

  private @Nullable MigratedRequests migrated;

  IdentityRules(RequestIndex index, OrderStageState state, OutputEditor output) {
    this.index = index;
    this.state = state;
    this.output = output;
    dates = state.getDates();
  }

  void setMigratedRequests(MigratedRequests migrated) {
    this.migrated = migrated;
  }

  /**
   * Sets {@code lookups} to all keys that the other methods may search for {@code plan}. A date
   * that opens during the batch needs none, because its entries are in memory.
   */
  void collectKeys(BatchPlan plan, LookupBatch lookups) {
    lookups.clear();
    int[] days = dates.getDays();
    KeyColumns permanentKeys = lookups.getKeys(PERMANENT_TABLE);
    for (int i = 0; i < days.length; i++) {
      dateKeys[i] = lookups.getKeys(days[i]);
    }
    PlannedRecord[] records = plan.records;
    for (int i = 0; i < plan.recordCount; i++) {
      PlannedRecord record = records[i];
      if (record.kind > PlannedRecord.CONTROL) {
        addKey(record, record.day, record.keyHigh, record.keyLow, days, permanentKeys);
      }
      if (record.kind == PlannedRecord.DECISION_QUERY) {
        long venueKeyHigh = record.keyHigh ^ BatchPlan.VENUE_KEY_MASK;
        addKey(record, record.day, venueKeyHigh, record.keyLow, days, permanentKeys);
      } else if (record.kind == PlannedRecord.VENUE_EVENT && record.orderDay == TradingDays.NONE) {
        addKey(
            record, PERMANENT_TABLE, record.orderKeyHigh, record.orderKeyLow, days, permanentKeys);
      }
    }
  }

  /** Applies a request of the kind {@link PlannedRecord#TRANSFER} or higher. */
  void applyRequest(PlannedRecord record) {
    int day = record.day;
    FoundEntry original = index.findEntry(day, record.keyHigh, record.keyLow);
    if (original != null) {
      answerRepeatedKey(record, original);
    } else if (day == PERMANENT_TABLE) {
      applyUndatedRequest(record);
    } else {
      applyDatedRequest(record);
    }
  }

  /** Finds a request with the ID, or else a venue event. */
  void answerDecisionQuery(PlannedRecord record) {
    long keyHigh = record.keyHigh;
    FoundEntry entry = findQueriedEntry(record.day, keyHigh, record.keyLow);
    if (entry == null) {
      entry = findQueriedEntry(record.day, keyHigh ^ BatchPlan.VENUE_KEY_MASK, record.keyLow);
    }
    if (entry != null) {
      StageOutputs.appendRetry(output.replaceRecord(record), entry.getSequence());
    } else if (!answerMigratedRequest(record)) {
      output.replaceByReason(record, getAbsentReason(record.day));
    }
  }

  /** Asks the risk stage, which knows an open order of any age. */
  void forwardOrderQuery(PlannedRecord record) {
    long keyHigh = record.keyHigh;
    int keyLow = record.keyLow;
    int queryDay = record.day;
    if (record.isPossibleResend && queryDay != PERMANENT_TABLE) {
      queryDay = dates.findPreviousDay(queryDay);
      if (queryDay == TradingDays.NONE) {
        output.replaceByReason(record, Reason.DAY_EXPIRED);
        return;
      }
    }
    int entryDay = queryDay;
    Reason absentReason = getAbsentReason(queryDay);
    FoundEntry entry = index.findEntry(queryDay, keyHigh, keyLow);
    if (queryDay == PERMANENT_TABLE && (entry == null || Fingerprints.isAlias(entry))) {
      absentReason = entry == null ? Reason.NOT_FOUND : Reason.DAY_EXPIRED;
      entryDay = findLatestDay(keyHigh, keyLow);
      entry = entryDay == TradingDays.NONE ? null : index.findEntry(entryDay, keyHigh, keyLow);
    }
    if (entry == null && forwardMigratedOrder(record)) {
      return;
    }
    StageOutputs.appendOrderLookup(
        output.replaceRecord(record),
        record.account,
        keyHigh,
        keyLow,
        queryDay,
        entry == null ? 0 : entry.getSequence(),
        entryDay,
        absentReason);
  }

  private void applyDatedRequest(PlannedRecord record) {
    if (answerMigratedRequest(record)) {
      return;
    }
    int day = record.day;
    Reason reason = dates.checkDay(day);
    if (reason != Reason.OK) {
      output.replaceByReason(record, reason);
      return;
    }
    if (isBlocked(record)) {
      output.replaceByReason(record, Reason.RECONCILING);
      return;
    } else if (record.isPossibleResend && repeatsPreviousDate(record)) {
      reason = Reason.POSSIBLE_DUPLICATE;
    } else if (record.isExpired) {
      reason = Reason.REQUEST_EXPIRED;
    } else if (day < dates.getCurrentDay() && record.kind == PlannedRecord.ORDER) {
      reason = Reason.DAY_CLOSED;
    } else if (lacksOrderDay(record)) {
      output.replaceByReason(record, Reason.ORDER_DAY_REQUIRED);
      return;
    }
    dates.recordRequest(day, record.sequence);
    insertRequest(record);
    if (reason == Reason.OK) {
      forwardMigratedOrder(record);
    } else {
      boolean isOrder =
          record.kind == PlannedRecord.ORDER || record.kind == PlannedRecord.GTC_ORDER;
      StageOutputs.appendDecision(output.replaceRecord(record), reason, isOrder, false);
    }
  }

  private void applyUndatedRequest(PlannedRecord record) {
    FoundEntry original = findDatedOriginal(record);
    if (original != null) {
      answerRepeatedKey(record, original);
      insertAlias(record, original);
    } else if (answerMigratedRequest(record)) {
      return;
    } else if (isBlocked(record)) {
      output.replaceByReason(record, Reason.RECONCILING);
    } else if (!hasPermanentCapacity(record.kind)) {
      output.replaceByReason(record, Reason.DAY_REQUIRED);
    } else if (lacksOrderDay(record)) {
      output.replaceByReason(record, Reason.ORDER_DAY_REQUIRED);
    } else {
      insertRequest(record);
      forwardMigratedOrder(record);
    }
  }

  /**
   * The abandoned timeline may have accepted a request with this key, so a block must leave the key
   * unused, for the operator who enters that request again.
   */
  private boolean isBlocked(PlannedRecord record) {
    Admission admission = state.getAdmission();
    if (admission == Admission.OPEN
        || (!admission.blocksOperators() && !Sessions.isGateway(record.sessionId))) {
      return false;
    }
    RecordType type =
        RecordType.fromCode(
            BatchLayout.getRecordType(output.getPlannedBuffer(), record.outputOffset));
    return type == RecordType.NEW_WITHDRAWAL
        || (admission.blocksOrders()
            && (type == RecordType.NEW_ORDER || type == RecordType.NEW_REPLACE));
  }

  private void answerRepeatedKey(PlannedRecord record, FoundEntry original) {
    if (hasEqualValues(record, original)) {
      StageOutputs.appendRetry(output.replaceRecord(record), original.getSequence());
    } else {
      output.replaceByReason(record, Reason.ID_CONFLICT);
    }
  }

  private void insertRequest(PlannedRecord record) {
    index.insertEntry(
        record.day,
        record.keyHigh,
        record.keyLow,
        record.sequence,
        record.fingerprint,
        record.tags);
  }

  /**
   * Without it, the same undated request would execute once the date of {@code original} drops. So
   * it ignores the capacity, beyond which the index only reads more from its files.
   */
  private void insertAlias(PlannedRecord record, FoundEntry original) {
    index.insertEntry(
        PERMANENT_TABLE,
        record.keyHigh,
        record.keyLow,
        original.getSequence(),
        original.getFingerprint(),
        original.getTags() | Fingerprints.ALIAS_TAG);
  }

  private boolean hasPermanentCapacity(byte kind) {
    long excess = index.getEntryCount(PERMANENT_TABLE) - state.getMaxUndatedIds();
    return excess < 0
        || (kind >= PlannedRecord.CANCEL && excess < state.getMaxUndatedIds() / RESERVE_DIVISOR);
  }

  /**
   * Returns the latest dated entry of the key with equal values, or else the latest with others.
   */
  private @Nullable FoundEntry findDatedOriginal(PlannedRecord record) {
    int conflictDay = TradingDays.NONE;
    for (int day : dates.getDays()) {
      FoundEntry entry = index.findEntry(day, record.keyHigh, record.keyLow);
      if (entry != null && hasEqualValues(record, entry)) {
        return entry;
      } else if (entry != null) {
        conflictDay = Math.max(conflictDay, day);
      }
    }
    return conflictDay == TradingDays.NONE
        ? null
        : index.findEntry(conflictDay, record.keyHigh, record.keyLow);
  }

  /** The guard for a FIX client that resends a message with a new TransactTime. */
  private boolean repeatsPreviousDate(PlannedRecord record) {
    int day = dates.findPreviousDay(record.day);
    FoundEntry entry =
        day == TradingDays.NONE ? null : index.findEntry(day, record.keyHigh, record.keyLow);
    return entry != null && hasEqualValues(record, entry);
  }

  /** Returns whether a venue event names no order day, although its order may be open and dated. */
  private boolean lacksOrderDay(PlannedRecord record) {
    return record.kind == PlannedRecord.VENUE_EVENT
        && record.orderDay == TradingDays.NONE
        && (migrated == null || !migrated.namesEarlierOrder(record.index))
        && mayBeDatedOrder(record.orderKeyHigh, record.orderKeyLow);
  }

  private boolean mayBeDatedOrder(long keyHigh, int keyLow) {
    FoundEntry undated = index.findEntry(PERMANENT_TABLE, keyHigh, keyLow);
    return (undated == null || Fingerprints.isAlias(undated) || !Fingerprints.namesOrder(undated))
        && (dates.hasDroppedDate() || findLatestDay(keyHigh, keyLow) != TradingDays.NONE);
  }

  private @Nullable FoundEntry findQueriedEntry(int queryDay, long keyHigh, int keyLow) {
    FoundEntry entry = index.findEntry(queryDay, keyHigh, keyLow);
    return entry != null || queryDay != PERMANENT_TABLE
        ? entry
        : index.findEntry(findLatestDay(keyHigh, keyLow), keyHigh, keyLow);
  }

  /** Returns the latest kept date that has the key, or 0. */
  private int findLatestDay(long keyHigh, int keyLow) {
    for (int day : dates.getDays()) {
      if (index.findEntry(day, keyHigh, keyLow) != null) {
        return day;
      }
    }
    return TradingDays.NONE;
  }

  private Reason getAbsentReason(int queryDay) {
    return queryDay != PERMANENT_TABLE && dates.checkDay(queryDay) == Reason.DAY_EXPIRED
        ? Reason.DAY_EXPIRED
        : Reason.NOT_FOUND;
  }

  /** Returns whether it has replaced the output, as does {@link #forwardMigratedOrder}. */
  private boolean answerMigratedRequest(PlannedRecord record) {
    return migrated != null && answerMigratedRequest(migrated, record);
  }

  private boolean answerMigratedRequest(MigratedRequests migrated, PlannedRecord record) {
    long originalSequence = migrated.findOriginalSequence(record.index);
    Reason reason = originalSequence == 0 ? migrated.findReason(record.index) : null;
    if (originalSequence != 0) {
      StageOutputs.appendRetry(output.replaceRecord(record), originalSequence);
    } else if (reason != null) {
      output.replaceByReason(record, reason);
    }
    return originalSequence != 0 || reason != null;
  }

  private boolean forwardMigratedOrder(PlannedRecord record) {
    if (migrated == null || !migrated.namesEarlierOrder(record.index)) {
      return false;
    }
    migrated.appendOrderRequest(
        record.index, output.getPlannedBuffer(), record.outputOffset, output.replaceRecord(record));
    return true;
  }

  /** Adds a key to the table of {@code day}, and to the kept {@code days} that it also searches. */
  private void addKey(
      PlannedRecord record,
      int day,
      long keyHigh,
      int keyLow,
      int[] days,
      KeyColumns permanentKeys) {
    if (day == PERMANENT_TABLE || record.isPossibleResend) {
      addKeyToAllDates(record, day, keyHigh, keyLow, days, permanentKeys);
      return;
    }
    int index = 0;
    while (index < days.length && days[index] != day) {
      index++;
    }
    if (index < days.length) {
      dateKeys[index].addKey(keyHigh, keyLow, record.sessionId);
    }
  }

  private void addKeyToAllDates(
      PlannedRecord record,
      int day,
      long keyHigh,
      int keyLow,
      int[] days,
      KeyColumns permanentKeys) {
    if (day == PERMANENT_TABLE) {
      permanentKeys.addKey(keyHigh, keyLow, record.sessionId);
    }
    for (int i = 0; i < days.length; i++) {
      dateKeys[i].addKey(keyHigh, keyLow, record.sessionId);
    }
  }

  private static boolean hasEqualValues(PlannedRecord record, FoundEntry entry) {
    return Fingerprints.matches(entry, record.fingerprint, record.tags);
  }
}
