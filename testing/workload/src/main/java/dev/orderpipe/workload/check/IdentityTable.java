package dev.orderpipe.workload.check;

import dev.orderpipe.workload.generator.GeneratedRequest;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Numbers the identities of repeatable IDs densely. A dated ID has one, and an undated ID has one
 * for each trading day on which it was used.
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
    int index = findIdentity(request, day);
    if (index == NONE && request.isUndated() && request.getRepeatableIndex() != NONE) {
      index = repeatableCount + undatedIndexes.size();
      undatedIndexes.put(toMapKey(request, day), index);
      lastDay = Math.max(lastDay, day);
    }
    return index;
  }

  int findIdentity(GeneratedRequest request, int day) {
    return request.isUndated()
        ? (int) undatedIndexes.get(toMapKey(request, day))
        : request.getRepeatableIndex();
  }

  /** Returns the request's identities on {@code firstDay} and later. */
  IntStream findIdentities(GeneratedRequest request, int firstDay) {
    return IntStream.rangeClosed(firstDay, Math.max(firstDay, lastDay))
        .map(day -> findIdentity(request, day))
        .filter(index -> index != NONE);
  }

  private static long toMapKey(GeneratedRequest request, int day) {
    return ((long) request.getRepeatableIndex() << Integer.SIZE) + day;
  }
}
