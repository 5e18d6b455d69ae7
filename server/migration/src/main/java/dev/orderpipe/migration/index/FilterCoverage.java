package dev.orderpipe.migration.index;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tracks which runs the {@link RunFilter} covers, and plans the steps that add more. */
final class FilterCoverage {
  /** Until then no locator is probed, so the filter's memory can stay untouched. */
  private static final int MIN_RUN_COUNT = 2;

  /** The runs of {@code locators} from {@code first} to before {@code end}. */
  record Range(@Nullable LocatorSet locators, int first, int end) {}

  private static final Range NO_RUNS = new Range(null, 0, 0);

  private final RunFilter filter;
  private Range covered = NO_RUNS;

  FilterCoverage(RunFilter filter) {
    this.filter = filter;
  }

  RunFilter getFilter() {
    return filter;
  }

  boolean covers(LocatorSet locators, RunRange runs) {
    return locators.equals(covered.locators())
        && runs.first() >= covered.first()
        && runs.getEnd() <= covered.end();
  }

  /**
   * Returns the next task for its day's {@code locators}, or null if there is none. It must precede
   * any merge step, which would take segments from a locator that is still to be added.
   */
  Worker.@Nullable Task<Range> createStep(LocatorSet locators) {
    int firstRun = locators.getRunCount() >>> RunFilter.LEVEL << RunFilter.LEVEL;
    boolean isSameDay = locators.equals(covered.locators());
    if ((!isSameDay || firstRun > covered.first()) && canRestart(locators)) {
      covered = NO_RUNS;
      return () -> {
        filter.clear();
        return new Range(locators, firstRun, firstRun);
      };
    }
    return isSameDay && covered.end() < locators.getRunCount() ? createAddition(locators) : null;
  }

  void completeStep(Range covered) {
    this.covered = covered;
  }

  private Worker.Task<Range> createAddition(LocatorSet locators) {
    Locator locator = locators.getSmallestLocatorFrom(covered.end());
    List<Segment> segments = locator.listSegments();
    Invariants.check(segments.size() == locator.getRuns().getCount(), "a locator is added whole");
    Range extended = new Range(locators, covered.first(), locator.getRuns().getEnd());
    return () -> {
      filter.addSegments(segments, locator.getRuns().level());
      return extended;
    };
  }

  private static boolean canRestart(LocatorSet locators) {
    LocatorMerge merge = locators.getSmallestMerge();
    return locators.getRunCount() >= MIN_RUN_COUNT
        && (merge == null || merge.getOutput().getRuns().level() > RunFilter.LEVEL);
  }
}
