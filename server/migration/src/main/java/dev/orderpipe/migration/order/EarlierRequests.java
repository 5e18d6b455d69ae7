package dev.orderpipe.migration.order;

import static dev.orderpipe.migration.order.PlannedRecord.NO_LOOKUP;

import dev.orderpipe.migration.index.Lookup;
import dev.orderpipe.migration.index.LookupBatch;
import dev.orderpipe.migration.index.RequestIndex;
import dev.orderpipe.migration.record.LegacyRecordType;
import java.util.ArrayList;
import java.util.List;

/**
 * The requests from before the previous day, whose decisions are no longer kept. Two stores show
 * that one was executed: the {@link RetainedDays} of the index, and its archive, which never drops
 * an entry. An archive entry's key covers the account, the ID and the values, and its fingerprint
 * is the trading day. Only the first order with an ID has the values in its tags instead, so that a
 * fill finds it. See journal/bugs/bug-old-retry.md and journal/bugs/bug-dropped-days.md.
 */
final class EarlierRequests {
  static final int NO_DAY = 0;

  private final RequestIndex index;
  private final OrderIdRanges orderIds;
  private final RetentionLimits limits;

  EarlierRequests(RequestIndex index, OrderIdRanges orderIds, RetentionLimits limits) {
    this.index = index;
    this.orderIds = orderIds;
    this.limits = limits;
  }

  /**
   * Returns a day before the previous one that executed an equal request or rejected it as a
   * conflict, or {@link #NO_DAY}.
   */
  int findExecutionDay(PlannedRecord request, LookupBatch lookups, RetainedDays days) {
    if (!request.searchesEarlierDays) {
      return NO_DAY;
    }
    boolean usesArchive = usesArchive(request, days);
    for (int i = 0; i < request.earlierLookupIndexes.size(); i++) {
      Lookup lookup = lookups.get(request.earlierLookupIndexes.getInt(i));
      if ((usesArchive || lookup.getDay() >= days.firstKeptDay())
          && ((wasExecuted(lookup, request.closedDays.get(i + 1))
                  && Fingerprints.matches(lookup, request))
              || hasConflict(request, lookups, i + 1))) {
        return lookup.getDay();
      }
    }
    if (!usesArchive) {
      return NO_DAY;
    }
    Lookup lookup = selectArchiveLookup(request, lookups);
    return index.find(lookup) && lookup.getFingerprint() < request.currentDay - 1
        ? (int) lookup.getFingerprint()
        : NO_DAY;
  }

  /** Returns whether the closed day at {@code dayIndex} rejected these values while it was open. */
  boolean hasConflict(PlannedRecord request, LookupBatch lookups, int dayIndex) {
    return dayIndex < request.closedConflictLookupIndexes.size()
        && index.find(lookups.get(request.closedConflictLookupIndexes.getInt(dayIndex)));
  }

  /** Records a conflict in the current day, so that no later day executes an undated attempt. */
  void recordConflict(
      PlannedRecord request, LookupBatch lookups, RetainedDays days, long sequence) {
    Lookup lookup = lookups.get(request.conflictLookupIndex);
    if (!index.find(lookup)) {
      index.insert(lookup, sequence, 0, 0);
      tryArchive(request, lookups, days, sequence);
    }
  }

  /**
   * Returns a closed day that may have the order of a fill without order day, or {@link #NO_DAY}.
   */
  int findOrderDay(PlannedRecord fill, LookupBatch lookups, RetainedDays days) {
    if (fill.closedOrderLookupIndexes.isEmpty()) {
      return NO_DAY;
    }
    for (int i = 0; i < fill.closedOrderLookupIndexes.size(); i++) {
      Lookup lookup = lookups.get(fill.closedOrderLookupIndexes.getInt(i));
      if (wasExecuted(lookup, fill.closedDays.get(i))
          && (Fingerprints.hasOrderTag(lookup) || lookup.getDay() <= days.lastPermanentDay())) {
        return lookup.getDay();
      }
    }
    Lookup firstOrder = lookups.get(fill.archivedOrderLookupIndex);
    if (index.find(firstOrder) && firstOrder.getFingerprint() < fill.currentDay) {
      return (int) firstOrder.getFingerprint();
    }
    return orderIds.containsOrderId(fill) ? days.getForgottenDay() : NO_DAY;
  }

  /** Archives a request that is about to be executed. Returns false if the archive lacks room. */
  boolean tryArchive(PlannedRecord request, LookupBatch lookups, RetainedDays days, long sequence) {
    if (!usesArchive(request, days)) {
      return false;
    }
    Lookup lookup = selectArchiveLookup(request, lookups);
    if (index.find(lookup)) {
      return true;
    }
    if (index.getEntryCount(RequestIndex.ARCHIVE_DAY) >= limits.maxArchiveEntries()) {
      return false;
    }
    long tags = request.type == LegacyRecordType.ORDER ? request.valueHash : 0;
    index.insert(lookup, sequence, request.currentDay, tags);
    return true;
  }

  /** Once false, it stays false. The permanent days count, because they are searched alike. */
  boolean archivesAllTypes(RetainedDays days) {
    long entryCount = index.getEntryCount(RequestIndex.ARCHIVE_DAY);
    if (days.lastPermanentDay() != NO_DAY) {
      entryCount +=
          index.getEntryCount(days.lastPermanentDay())
              + index.getEntryCount(days.lastPermanentDay() - 1);
    }
    return entryCount < limits.maxEntriesOfAllTypes();
  }

  /**
   * Returns the closed days that stay kept: the previous day, which is the first, and the latest
   * earlier ones with entries that fit beside it.
   */
  List<ClosedDay> selectKeptDays(RetainedDays days) {
    List<ClosedDay> closedDays = days.closedDays();
    List<ClosedDay> keptDays = new ArrayList<>(List.of(closedDays.getFirst()));
    int currentDay = closedDays.getFirst().number() + 1;
    long residentCount = countResidentEntries(closedDays.getFirst());
    for (ClosedDay day : closedDays.subList(1, closedDays.size())) {
      long count = countResidentEntries(day);
      residentCount += count;
      if (day.number() < days.firstKeptDay()
          || keptDays.size() > RetentionLimits.MAX_EARLIER_DAYS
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

  private boolean usesArchive(PlannedRecord request, RetainedDays days) {
    return request.archiveLookupIndex != NO_LOOKUP
        && (request.movesMoney || archivesAllTypes(days));
  }

  /** Returns the lookup of the entry that {@code request} has or would get in the archive. */
  private Lookup selectArchiveLookup(PlannedRecord request, LookupBatch lookups) {
    if (request.type == LegacyRecordType.ORDER) {
      Lookup firstOrder = lookups.get(request.archivedOrderLookupIndex);
      if (!index.find(firstOrder) || firstOrder.getTags() == request.valueHash) {
        return firstOrder;
      }
    }
    return lookups.get(request.archiveLookupIndex);
  }

  private long countResidentEntries(ClosedDay day) {
    return Math.min(limits.largeDayEntries(), index.getEntryCount(day.number()));
  }

  private boolean wasExecuted(Lookup lookup, ClosedDay day) {
    return index.find(lookup) && !day.isAfterClose(lookup.getSequence());
  }
}
