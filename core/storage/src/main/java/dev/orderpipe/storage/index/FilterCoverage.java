package dev.orderpipe.storage.index;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tracks which runs the {@link RunFilter} covers, and plans the steps that add more. */
final class FilterCoverage {
  /** Until then no locator is probed, so the filter's memory can stay untouched. */
  private static final int MIN_RUN_COUNT = 2;

  /** The runs from {@code first} to before {@code end}. */
  record Range(int first, int end) {}

  /** The filter has not been cleared yet, or is being cleared. */
  private static final Range NO_RUNS = new Range(-1, -1);

  private final RunFilter filter;
  private Range covered = NO_RUNS;

  FilterCoverage(RunFilter filter) {
    this.filter = filter;
  }

  RunFilter getFilter() {
    return filter;
  }

  boolean covers(RunRange runs) {
    return runs.first() >= covered.first() && runs.getEnd() <= covered.end();
  }

  /**
   * Returns the next task for its table's {@code locators}, or null if there is none. It must
   * precede any merge step, which would take segments from a locator that is still to be added.
   */
  Worker.@Nullable Task<Range> createStep(LocatorSet locators) {
    // No merge has begun before the first start, so a loaded table need not wait for its merges.
    int firstRun = locators.countRunsFromLevel(RunFilter.LEVEL);
    if (firstRun > covered.first()
        && locators.getRunCount() >= MIN_RUN_COUNT
        && (covered.equals(NO_RUNS) || !hasFilteredMerge(locators))) {
      covered = NO_RUNS;
      return () -> {
        filter.clear();
        return new Range(firstRun, firstRun);
      };
    }
    return !covered.equals(NO_RUNS) && covered.end() < locators.getRunCount()
        ? createAddition(locators)
        : null;
  }

  void completeStep(Range covered) {
    this.covered = covered;
  }

  private Worker.Task<Range> createAddition(LocatorSet locators) {
    Locator locator = locators.getSmallestLocatorFrom(covered.end());
    List<Segment> segments = locator.listSegments();
    Invariants.check(segments.size() == locator.getRuns().getCount(), "a locator is added whole");
    Range extended = new Range(covered.first(), locator.getRuns().getEnd());
    return () -> {
      filter.addSegments(segments, locator.getRuns().level());
      return extended;
    };
  }

  private static boolean hasFilteredMerge(LocatorSet locators) {
    LocatorMerge merge = locators.getSmallestMerge();
    return merge != null && merge.getOutput().getRuns().level() <= RunFilter.LEVEL;
  }
}
