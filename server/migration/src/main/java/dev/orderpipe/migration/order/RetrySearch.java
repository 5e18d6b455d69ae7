package dev.orderpipe.migration.order;

import dev.orderpipe.migration.index.Lookup;
import dev.orderpipe.migration.index.LookupBatch;
import dev.orderpipe.migration.index.RequestIndex;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.protocol.record.BatchReader;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches the index of a release, which no longer changes, for a batch of undated requests. Call
 * {@link #planBatch}, then {@link #resolveLookups} until it returns true, and then {@link #select}
 * for each record. Polling thread only.
 */
public final class RetrySearch {
  /** A fill's fingerprint is its value hash plus the age of its order in days. */
  private static final long MAX_ORDER_AGE_DAYS = 1 << 16;

  /** An index entry of the selected request's ID, or of its order's. */
  public record Entry(int dayNumber, long sequence, boolean hasEqualValues) {}

  private final BatchPlan plan = new BatchPlan(/* looksUpOrders= */ true);
  private final RequestIndex index;
  private final EarlierRequests earlierRequests;
  private final Supplier<OrderStageState> state;
  private PlannedRecord request = new PlannedRecord();

  RetrySearch(
      RequestIndex index, EarlierRequests earlierRequests, Supplier<OrderStageState> state) {
    this.index = index;
    this.earlierRequests = earlierRequests;
    this.state = state;
  }

  public int getDayNumber() {
    return state.get().tradingDay();
  }

  /** Returns whether the day is dropped, and the archive may lack some of its requests. */
  public boolean isForgotten(int dayNumber) {
    RetainedDays days = state.get().retainedDays();
    return days.getForgottenDay() != EarlierRequests.NO_DAY
        && dayNumber > days.lastPermanentDay()
        && dayNumber < days.firstKeptDay();
  }

  /** Returns whether the risk stage knows the current day's orders by their sequence numbers. */
  public boolean keysOrdersBySequence() {
    return state.get().hasMigratedOrders();
  }

  /** All records of {@code batch} must be valid, and have a request ID. */
  public void planBatch(BatchReader batch) {
    plan.build(batch, state.get());
  }

  public boolean resolveLookups() throws IOException {
    return index.resolve(plan.getLookups());
  }

  public void select(int recordIndex) {
    request = plan.getRecord(recordIndex);
  }

  /**
   * Returns the newest entry with the request's ID and values in the current or the previous day,
   * or else the newest with its ID. A request that missed its day's close has none.
   */
  public @Nullable Entry findEntry() {
    Entry current = findEntry(request.lookupIndex);
    Entry previous = findEntry(request.previousDayLookupIndex);
    if (previous == null || state.get().isAfterClose(previous.sequence())) {
      return current;
    }
    return current == null || (previous.hasEqualValues() && !current.hasEqualValues())
        ? previous
        : current;
  }

  /** Returns whether the release answered an equal request in a way that only the index recalls. */
  public boolean hasExpiredRequest() {
    LookupBatch lookups = plan.getLookups();
    for (int i = 0; i < request.earlierLookupIndexes.size(); i++) {
      Entry entry = findEarlierEntry(i);
      if (entry != null && entry.hasEqualValues()) {
        return true;
      }
    }
    return earlierRequests.hasConflict(request, lookups, 0)
        || earlierRequests.findExecutionDay(request, lookups, state.get().retainedDays())
            != EarlierRequests.NO_DAY;
  }

  /** Returns whether a kept day before the previous one has executed a request with the ID. */
  public boolean hasEarlierId() {
    for (int i = 0; i < request.earlierLookupIndexes.size(); i++) {
      if (findEarlierEntry(i) != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the sequence number of the current day's request with the order's ID, or 0. */
  public long findOrderSequence() {
    Entry entry = findEntry(request.orderLookupIndex);
    return entry == null ? 0 : entry.sequence();
  }

  /** Returns whether a closed day may have had the order ID of the selected fill too. */
  public boolean isOrderAmbiguous() {
    return earlierRequests.findOrderDay(request, plan.getLookups(), state.get().retainedDays())
        != EarlierRequests.NO_DAY;
  }

  public long getOrderKeyHigh() {
    return request.orderKeyHigh;
  }

  public int getOrderKeyLow() {
    return request.orderKeyLow;
  }

  private @Nullable Entry findEarlierEntry(int dayIndex) {
    Entry entry = findEntry(request.earlierLookupIndexes.getInt(dayIndex));
    return entry == null || request.closedDays.get(dayIndex + 1).isAfterClose(entry.sequence())
        ? null
        : entry;
  }

  private @Nullable Entry findEntry(int lookupIndex) {
    if (lookupIndex == PlannedRecord.NO_LOOKUP) {
      return null;
    }
    Lookup lookup = plan.getLookups().get(lookupIndex);
    return index.find(lookup)
        ? new Entry(lookup.getDay(), lookup.getSequence(), hasEqualValues(lookup))
        : null;
  }

  /** A fill's order day is ignored, because it was a day number and is now a date. */
  private boolean hasEqualValues(Lookup entry) {
    long orderAgeDays = entry.getFingerprint() - request.valueHash;
    boolean hasOrderDay =
        request.type == LegacyRecordType.FILL
            && orderAgeDays > 0
            && orderAgeDays < MAX_ORDER_AGE_DAYS;
    request.orderDay = hasOrderDay ? entry.getDay() - (int) orderAgeDays : 0;
    boolean matches = Fingerprints.matches(entry, request);
    request.orderDay = 0;
    return matches;
  }
}
