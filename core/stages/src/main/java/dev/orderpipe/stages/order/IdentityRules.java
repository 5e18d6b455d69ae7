package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.storage.index.FoundEntry;
import dev.orderpipe.storage.index.KeyColumns;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import org.jspecify.annotations.Nullable;

/**
 * Classifies a request as new, retry or conflict; {@code docs/requests.md} states the rules. The
 * request's epoch day is the ID of its table in the index, so undated requests share the table 0.
 * Each {@code i} is the index of a record in the plan. A record whose output is not replaced
 * reaches the risk stage as planned.
 */
final class IdentityRules {
  static final int PERMANENT_TABLE = TradingDays.NONE;

  /** Cancels and venue events may exceed the permanent table's capacity by this fraction of it. */
  private static final int RESERVE_DIVISOR = 16;

  private final RequestIndex index;
  private final OrderStageState state;
  private final KeptDates dates;
  private final OutputEditor output;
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
   * Sets {@code lookups} to all keys that the other methods may search for {@code plan}. A date that
   * opens during the batch needs none, because its entries are in memory.
   */
  void collectKeys(BatchPlan plan, LookupBatch lookups) {
    lookups.clear();
    int lastDay = -1;
    KeyColumns keys = null;
    for (int i = 0; i < plan.recordCount; i++) {
      byte kind = plan.kinds[i];
      if (kind <= BatchPlan.CONTROL) {
        continue;
      }
      int day = plan.days[i];
      if (day != lastDay) {
        lastDay = day;
        keys = day == PERMANENT_TABLE || dates.isKept(day) ? lookups.getKeys(day) : null;
      }
      if (keys != null) {
        keys.addKey(plan.keyHighs[i], plan.keyLows[i], plan.sessionIds[i]);
      }
      if (day == PERMANENT_TABLE || plan.possibleResends[i]) {
        addToOtherDates(lookups, day, plan.keyHighs[i], plan.keyLows[i], plan.sessionIds[i]);
      }
      if (kind == BatchPlan.DECISION_QUERY || kind == BatchPlan.FILL) {
        collectSecondKey(plan, i, lookups);
      }
    }
  }

  /** Applies a request of the kind {@link BatchPlan#TRANSFER} or higher. */
  void applyRequest(BatchPlan plan, int i) {
    int day = plan.days[i];
    FoundEntry original = index.findEntry(day, plan.keyHighs[i], plan.keyLows[i]);
    if (original != null) {
      answerRepeatedKey(plan, i, original);
    } else if (day == PERMANENT_TABLE) {
      applyUndatedRequest(plan, i);
    } else {
      applyDatedRequest(plan, i);
    }
  }

  /** Finds a request with the ID, or else a venue event. */
  void answerDecisionQuery(BatchPlan plan, int i) {
    long keyHigh = plan.keyHighs[i];
    FoundEntry entry = findQueriedEntry(plan.days[i], keyHigh, plan.keyLows[i]);
    if (entry == null) {
      entry = findQueriedEntry(plan.days[i], keyHigh ^ BatchPlan.VENUE_KEY_MASK, plan.keyLows[i]);
    }
    if (entry != null) {
      StageOutputs.appendRetry(output.replaceRecord(i), entry.getSequence());
    } else if (!answerMigratedRequest(i)) {
      output.replaceByReason(i, getAbsentReason(plan.days[i]));
    }
  }

  /** Always asks the risk stage, which knows an open order of any age. */
  void forwardOrderQuery(BatchPlan plan, int i) {
    long keyHigh = plan.keyHighs[i];
    int keyLow = plan.keyLows[i];
    int queryDay = plan.days[i];
    int entryDay = queryDay;
    Reason absentReason = getAbsentReason(queryDay);
    FoundEntry entry = index.findEntry(queryDay, keyHigh, keyLow);
    if (queryDay == PERMANENT_TABLE && (entry == null || Fingerprints.isAlias(entry))) {
      absentReason = entry == null ? Reason.NOT_FOUND : Reason.DAY_EXPIRED;
      entryDay = findLatestDay(keyHigh, keyLow);
      entry = entryDay == TradingDays.NONE ? null : index.findEntry(entryDay, keyHigh, keyLow);
    }
    if (entry == null && forwardMigratedOrder(i)) {
      return;
    }
    StageOutputs.appendOrderLookup(
        output.replaceRecord(i),
        plan.accounts[i],
        keyHigh,
        keyLow,
        queryDay,
        entry == null ? 0 : entry.getSequence(),
        entryDay,
        absentReason);
  }

  private void applyDatedRequest(BatchPlan plan, int i) {
    if (answerMigratedRequest(i)) {
      return;
    }
    int day = plan.days[i];
    Reason reason = dates.checkDay(day);
    if (reason != Reason.OK) {
      output.replaceByReason(i, reason);
      return;
    }
    boolean isOrder = plan.kinds[i] == BatchPlan.ORDER;
    if (plan.possibleResends[i] && repeatsPreviousDate(plan, i)) {
      reason = Reason.POSSIBLE_DUPLICATE;
    } else if (day < dates.getCurrentDay() && isOrder) {
      reason = Reason.DAY_CLOSED;
    } else if (lacksOrderDay(plan, i)) {
      output.replaceByReason(i, Reason.ORDER_DAY_REQUIRED);
      return;
    }
    dates.recordRequest(day, plan.firstSequence + i, isOrder & reason == Reason.OK);
    insertRequest(plan, i);
    if (reason == Reason.OK) {
      forwardMigratedOrder(i);
    } else {
      StageOutputs.appendDecision(output.replaceRecord(i), reason, isOrder, false);
    }
  }

  private void applyUndatedRequest(BatchPlan plan, int i) {
    FoundEntry original = findDatedOriginal(plan, i);
    if (original != null) {
      answerRepeatedKey(plan, i, original);
      insertAlias(plan, i, original);
    } else if (answerMigratedRequest(i)) {
      return;
    } else if (!hasPermanentCapacity(plan.kinds[i])) {
      output.replaceByReason(i, Reason.DAY_REQUIRED);
    } else if (lacksOrderDay(plan, i)) {
      output.replaceByReason(i, Reason.ORDER_DAY_REQUIRED);
    } else {
      insertRequest(plan, i);
      forwardMigratedOrder(i);
    }
  }

  private void answerRepeatedKey(BatchPlan plan, int i, FoundEntry original) {
    if (hasEqualValues(plan, i, original)) {
      StageOutputs.appendRetry(output.replaceRecord(i), original.getSequence());
    } else {
      output.replaceByReason(i, Reason.ID_CONFLICT);
    }
  }

  private void insertRequest(BatchPlan plan, int i) {
    index.insertEntry(
        plan.days[i],
        plan.keyHighs[i],
        plan.keyLows[i],
        plan.firstSequence + i,
        plan.fingerprints[i],
        plan.tags[i]);
  }

  /** Without it, the same undated request would execute once the date of {@code original} drops. */
  private void insertAlias(BatchPlan plan, int i, FoundEntry original) {
    if (hasPermanentCapacity(plan.kinds[i])) {
      index.insertEntry(
          PERMANENT_TABLE,
          plan.keyHighs[i],
          plan.keyLows[i],
          original.getSequence(),
          original.getFingerprint(),
          original.getTags() | Fingerprints.ALIAS_TAG);
    }
  }

  private boolean hasPermanentCapacity(byte kind) {
    long excess = index.getEntryCount(PERMANENT_TABLE) - state.getMaxUndatedIds();
    return excess < 0
        || (kind >= BatchPlan.CANCEL && excess < state.getMaxUndatedIds() / RESERVE_DIVISOR);
  }

  /** Returns the latest dated entry of the key with equal values, or else the latest with others. */
  private @Nullable FoundEntry findDatedOriginal(BatchPlan plan, int i) {
    int conflictDay = TradingDays.NONE;
    for (int dateIndex = 0; dateIndex < dates.getCount(); dateIndex++) {
      int day = dates.getDay(dateIndex);
      FoundEntry entry = index.findEntry(day, plan.keyHighs[i], plan.keyLows[i]);
      if (entry != null && hasEqualValues(plan, i, entry)) {
        return entry;
      } else if (entry != null) {
        conflictDay = Math.max(conflictDay, day);
      }
    }
    return conflictDay == TradingDays.NONE
        ? null
        : index.findEntry(conflictDay, plan.keyHighs[i], plan.keyLows[i]);
  }

  /** The guard for a FIX client that resends a message with a new TransactTime. */
  private boolean repeatsPreviousDate(BatchPlan plan, int i) {
    int day = dates.findPreviousDay(plan.days[i]);
    FoundEntry entry =
        day == TradingDays.NONE ? null : index.findEntry(day, plan.keyHighs[i], plan.keyLows[i]);
    return entry != null && hasEqualValues(plan, i, entry);
  }

  /** Returns whether a fill names no order day, although its order may be open and dated. */
  private boolean lacksOrderDay(BatchPlan plan, int i) {
    return plan.kinds[i] == BatchPlan.FILL
        && plan.orderDays[i] == TradingDays.NONE
        && (migrated == null || !migrated.namesEarlierOrder(i))
        && mayBeDatedOrder(plan.orderKeyHighs[i], plan.orderKeyLows[i]);
  }

  private boolean mayBeDatedOrder(long keyHigh, int keyLow) {
    FoundEntry undated = index.findEntry(PERMANENT_TABLE, keyHigh, keyLow);
    return (undated == null || Fingerprints.isAlias(undated))
        && (dates.mayHaveOpenOrderOfDroppedDate()
            || findLatestDay(keyHigh, keyLow) != TradingDays.NONE);
  }

  private @Nullable FoundEntry findQueriedEntry(int queryDay, long keyHigh, int keyLow) {
    FoundEntry entry = index.findEntry(queryDay, keyHigh, keyLow);
    return entry != null || queryDay != PERMANENT_TABLE
        ? entry
        : index.findEntry(findLatestDay(keyHigh, keyLow), keyHigh, keyLow);
  }

  /** Returns the latest kept date that has the key, or 0. */
  private int findLatestDay(long keyHigh, int keyLow) {
    for (int dateIndex = 0; dateIndex < dates.getCount(); dateIndex++) {
      if (index.findEntry(dates.getDay(dateIndex), keyHigh, keyLow) != null) {
        return dates.getDay(dateIndex);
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
  private boolean answerMigratedRequest(int i) {
    if (migrated == null) {
      return false;
    }
    long originalSequence = migrated.findOriginalSequence(i);
    Reason reason = originalSequence == 0 ? migrated.findReason(i) : null;
    if (originalSequence != 0) {
      StageOutputs.appendRetry(output.replaceRecord(i), originalSequence);
    } else if (reason != null) {
      output.replaceByReason(i, reason);
    }
    return originalSequence != 0 || reason != null;
  }

  private boolean forwardMigratedOrder(int i) {
    if (migrated == null || !migrated.namesEarlierOrder(i)) {
      return false;
    }
    migrated.appendOrderRequest(i, output.replaceRecord(i));
    return true;
  }

  /** Adds the venue key of a decision query, or the order key of a fill without an order day. */
  private void collectSecondKey(BatchPlan plan, int i, LookupBatch lookups) {
    boolean isFill = plan.kinds[i] == BatchPlan.FILL;
    int day = isFill ? plan.orderDays[i] : plan.days[i];
    long keyHigh = plan.orderKeyHighs[i] ^ (isFill ? 0 : BatchPlan.VENUE_KEY_MASK);
    if (day == PERMANENT_TABLE) {
      addToOtherDates(lookups, day, keyHigh, plan.orderKeyLows[i], plan.sessionIds[i]);
    }
    if (day == PERMANENT_TABLE || (!isFill && dates.isKept(day))) {
      lookups.getKeys(day).addKey(keyHigh, plan.orderKeyLows[i], plan.sessionIds[i]);
    }
  }

  private void addToOtherDates(
      LookupBatch lookups, int ownDay, long keyHigh, int keyLow, int sessionId) {
    for (int dateIndex = 0; dateIndex < dates.getCount(); dateIndex++) {
      if (dates.getDay(dateIndex) != ownDay) {
        lookups.getKeys(dates.getDay(dateIndex)).addKey(keyHigh, keyLow, sessionId);
      }
    }
  }

  private static boolean hasEqualValues(BatchPlan plan, int i, FoundEntry entry) {
    return Fingerprints.matches(entry, plan.fingerprints[i], plan.tags[i]);
  }
}
