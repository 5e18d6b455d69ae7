package dev.orderpipe.migration.index;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.Worker;
import dev.orderpipe.migration.block.StoreRuntime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Evicts segments, updates the filter and merges locators, one background step at a time. It
 * releases a segment's memory only between steps, so a step never reads a reused buffer.
 */
final class LocatorMaintenance {
  private static final String WORKER_NAME = "merger";

  private final StoreRuntime runtime;
  private final IndexLayout layout;
  private final SegmentPool pool;

  /** By the parity of the day, because an undated request probes the previous day too. */
  private final FilterCoverage[] coverages = new FilterCoverage[2];

  private final SortedMap<Integer, LocatorSet> setsByDay = new TreeMap<>();
  private final List<LocatorSet> droppedSets = new ArrayList<>();
  private final AtomicLong mergeStepCount;
  private final AtomicLong evictionCount;
  private boolean isStepRunning;

  LocatorMaintenance(StoreRuntime runtime, IndexLayout layout, SegmentPool pool) {
    this.runtime = runtime;
    this.layout = layout;
    this.pool = pool;
    Arrays.setAll(coverages, _ -> new FilterCoverage(new RunFilter(runtime.getMemory(), layout)));
    mergeStepCount = runtime.registerMetric("merge_steps_total");
    evictionCount = runtime.registerMetric("evictions_total");
  }

  LocatorSet addDay(int day) {
    LocatorSet locators = new LocatorSet(layout, coverages[day % coverages.length]);
    setsByDay.put(day, locators);
    return locators;
  }

  void dropDay(int day) {
    droppedSets.add(setsByDay.remove(day));
    startNextStep();
  }

  /** Has no effect while a step runs. Each step starts the next one. */
  void startNextStep() {
    if (isStepRunning) {
      return;
    }
    releaseDroppedSets();
    if (pool.getAvailableCount() < 0) {
      startEviction();
      return;
    }
    if (!tryStartFilterStep()) {
      startMergeStep();
    }
  }

  private boolean tryStartFilterStep() {
    for (var entry : setsByDay.reversed().entrySet()) {
      FilterCoverage coverage = entry.getValue().getFilterCoverage();
      boolean ownsFilter = entry.getKey() > setsByDay.lastKey() - coverages.length;
      Worker.Task<FilterCoverage.Range> step =
          ownsFilter ? coverage.createStep(entry.getValue()) : null;
      if (step != null) {
        startStep(step, coverage::completeStep);
        return true;
      }
    }
    return false;
  }

  private void releaseDroppedSets() {
    for (LocatorSet locators : droppedSets) {
      locators.getLocators().forEach(locator -> pool.releaseSegments(locator.listSegments()));
      runtime.closeLater(locators.listSnapshotFiles());
    }
    droppedSets.clear();
  }

  /** Evicts a segment that the fewest lookups read: one of the oldest day's highest level. */
  private void startEviction() {
    for (LocatorSet locators : setsByDay.values()) {
      for (Locator locator : locators.getLocators().reversed()) {
        int segmentIndex = locator.findResidentSegment();
        if (segmentIndex >= 0) {
          evictSegment(locator, segmentIndex);
          return;
        }
      }
    }
  }

  private void evictSegment(Locator locator, int segmentIndex) {
    Segment segment = locator.getSegment(segmentIndex);
    startStep(
        () -> segment.persist(runtime.getFiles(), layout, locator.getSegmentName(segmentIndex)),
        persisted -> {
          locator.setSegment(segmentIndex, persisted.withoutMemory());
          pool.releaseMemory(persisted);
          evictionCount.incrementAndGet();
        });
  }

  private void startMergeStep() {
    for (LocatorSet locators : setsByDay.reversed().values()) {
      LocatorMerge merge = locators.getSmallestMerge();
      if (merge != null) {
        Worker.Task<List<Segment>> step = merge.createStep(runtime.getFiles(), pool);
        startStep(
            () -> {
              runtime.getScheduler().waitForTimeSlice();
              return step.call();
            },
            merged -> completeMergeStep(locators, merge, merged));
        return;
      }
    }
  }

  private void completeMergeStep(LocatorSet locators, LocatorMerge merge, List<Segment> merged) {
    pool.releaseSegments(merge.completeStep(merged));
    mergeStepCount.incrementAndGet();
    if (merge.isComplete()) {
      runtime.closeLater(locators.finishMerge(merge));
    }
  }

  private <T> void startStep(Worker.Task<T> step, Consumer<T> onSuccess) {
    isStepRunning = true;
    runtime.submit(
        runtime.getWorker(WORKER_NAME, Priority.BACKGROUND),
        step,
        result -> {
          isStepRunning = false;
          onSuccess.accept(result);
          startNextStep();
        });
  }
}
