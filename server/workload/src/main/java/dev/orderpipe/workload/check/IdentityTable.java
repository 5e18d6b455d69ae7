package dev.orderpipe.workload.check;

import dev.orderpipe.workload.generator.GeneratedRequest;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Numbers the identities of repeatable IDs densely. A dated ID has one, and an undated ID has one
 * for each trading day on which it was used, and another for its altered requests of that day.
 */
final class IdentityTable {
  static final int NONE = -1;

  private final Long2LongHashMap undatedIndexes = new Long2LongHashMap(NONE);
  private final int repeatableCount;
  private int lastDay;

  IdentityTable(int repeatableCount) {
    this.repeatableCount = repeatableCount;
  }

  /** Returns {@link #NONE} only if the request's ID is not repeatable. */
  int addIdentity(GeneratedRequest request, int day) {
    int index = findIdentity(request, day, request.isAltered());
    if (index == NONE && request.isUndated() && request.getRepeatableIndex() != NONE) {
      index = repeatableCount + undatedIndexes.size();
      undatedIndexes.put(toMapKey(request, day, request.isAltered()), index);
      lastDay = Math.max(lastDay, day);
    }
    return index;
  }

  int findIdentity(GeneratedRequest request, int day, boolean altered) {
    return request.isUndated()
        ? (int) undatedIndexes.get(toMapKey(request, day, altered))
        : request.getRepeatableIndex();
  }

  IntStream findIdentities(GeneratedRequest request, int day) {
    return IntStream.of(findIdentity(request, day, false), findIdentity(request, day, true))
        .filter(index -> index != NONE);
  }

  IntStream findIdentitiesOfAllDays(GeneratedRequest request) {
    return IntStream.rangeClosed(0, lastDay).flatMap(day -> findIdentities(request, day));
  }

  private static long toMapKey(GeneratedRequest request, int day, boolean altered) {
    return ((long) request.getRepeatableIndex() << Integer.SIZE) + 2L * day + (altered ? 1 : 0);
  }
}
