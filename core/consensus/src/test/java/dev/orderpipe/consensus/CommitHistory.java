package dev.orderpipe.consensus;

import static dev.orderpipe.io.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Checks that no two deliveries of one index differ, across all members, views and restarts. */
final class CommitHistory {
  private final List<Long> digests = new ArrayList<>(List.of(0L));
  private final NavigableSet<Long> ledViews = new TreeSet<>();
  private long comparisonCount;

  void recordDelivery(long index, long digest) {
    if (index == digests.size()) {
      digests.add(digest);
    } else {
      check(digest == getDigest(index), "a committed entry never changes", index, getLastIndex());
      comparisonCount++;
    }
  }

  void recordLeadership(long view) {
    check(ledViews.add(view), "a view is led once", view, view);
  }

  long getDigest(long index) {
    return digests.get((int) index);
  }

  long getLastIndex() {
    return digests.size() - 1L;
  }

  long getComparisonCount() {
    return comparisonCount;
  }
}
