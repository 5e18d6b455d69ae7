package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.order.PlannedRecord.NO_LOOKUP;

import dev.orderpipe.storage.index.Lookup;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * The requests from before the previous day, whose decisions are no longer kept. Two stores show
 * that one was executed: a few earlier days of the index, with requests of every type, and its
 * archive, which never drops an entry and has only requests that move money. An archive entry's key
 * covers the account, the ID and the values, and its fingerprint is the trading day. See
 * journal/bug-old-retry.md.
 */
final class EarlierRequests {
  static final int NO_DAY = 0;

  private final RequestIndex index;
  private final RetentionLimits limits;

  EarlierRequests(RequestIndex index, RetentionLimits limits) {
    this.index = index;
    this.limits = limits;
  }

  /** Returns a day before the previous one that executed an equal request, or {@link #NO_DAY}. */
  int findExecutionDay(PlannedRecord request, LookupBatch lookups) {
    for (int i = 0; i < request.earlierLookupIndexes.size(); i++) {
      Lookup lookup = lookups.get(request.earlierLookupIndexes.getInt(i));
      if (wasExecuted(lookup, request.closedDays.get(i + 1))
          && Fingerprints.matches(lookup, request)) {
        return lookup.getDay();
      }
    }
    if (!request.searchesEarlierDays || request.archiveLookupIndex == NO_LOOKUP) {
      return NO_DAY;
    }
    Lookup lookup = lookups.get(request.archiveLookupIndex);
    return index.find(lookup) && lookup.getFingerprint() < request.currentDay - 1
        ? (int) lookup.getFingerprint()
        : NO_DAY;
  }

  /** Returns a closed day that has the order ID of a fill without order day, or {@link #NO_DAY}. */
  int findOrderDay(PlannedRecord fill, LookupBatch lookups) {
    for (int i = 0; i < fill.closedOrderLookupIndexes.size(); i++) {
      Lookup lookup = lookups.get(fill.closedOrderLookupIndexes.getInt(i));
      if (wasExecuted(lookup, fill.closedDays.get(i))) {
        return lookup.getDay();
      }
    }
    return NO_DAY;
  }

  /**
   * Archives a request that is about to be executed, if the archive takes it. Returns false if its
   * retry could not be recognized, so that it must not be executed.
   */
  boolean tryArchive(PlannedRecord request, LookupBatch lookups, long sequence) {
    if (request.archiveLookupIndex == NO_LOOKUP
        || index.find(lookups.get(request.archiveLookupIndex))) {
      return true;
    }
    long capacity =
        request.searchesEarlierDays ? limits.maxArchiveEntries() : limits.maxDatedArchiveEntries();
    if (index.getEntryCount(RequestIndex.ARCHIVE_DAY) >= capacity) {
      return !request.searchesEarlierDays;
    }
    index.insert(lookups.get(request.archiveLookupIndex), sequence, request.currentDay, 0);
    return true;
  }

  boolean archivesDatedRequests() {
    return index.getEntryCount(RequestIndex.ARCHIVE_DAY) < limits.maxDatedArchiveEntries();
  }

  /**
   * Returns those of {@code closedDays} that stay: the previous day, which is the first, and the
   * latest earlier ones with entries that fit beside it.
   */
  List<ClosedDay> selectKeptDays(List<ClosedDay> closedDays) {
    List<ClosedDay> keptDays = new ArrayList<>(List.of(closedDays.getFirst()));
    int currentDay = closedDays.getFirst().number() + 1;
    long residentCount = countResidentEntries(closedDays.getFirst());
    for (ClosedDay day : closedDays.subList(1, closedDays.size())) {
      long count = countResidentEntries(day);
      residentCount += count;
      if (keptDays.size() > RetentionLimits.MAX_EARLIER_DAYS
          || residentCount > limits.largeDayEntries() + limits.getSmallDayEntries()
          || (count > limits.getSmallDayEntries()
              && currentDay - day.number() > RetentionLimits.MAX_LARGE_DAY_AGE)) {
        break;
      }
      if (count > 0) {
        keptDays.add(day);
      }
    }
    return keptDays;
  }

  private long countResidentEntries(ClosedDay day) {
    return Math.min(limits.largeDayEntries(), index.getEntryCount(day.number()));
  }

  private boolean wasExecuted(Lookup lookup, ClosedDay day) {
    return index.find(lookup) && !day.isAfterClose(lookup.getSequence());
  }
}
