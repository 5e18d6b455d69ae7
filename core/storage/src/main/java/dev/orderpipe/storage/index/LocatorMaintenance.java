package dev.orderpipe.storage.index;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.StoreRuntime;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Evicts and reloads segments, updates the filter and merges locators, one background step at a
 * time. It releases a segment's memory only between steps, so a step never reads a reused buffer.
 */
final class LocatorMaintenance {
  private static final String WORKER_NAME = "merger";
  private static final int MAX_CATCH_UP_LEVEL = 2;
  private static final Comparator<LocatorSet> BY_DESCENDING_USE =
      Comparator.comparingDouble(LocatorSet::getSearchesPerSegment).reversed();

  private final StoreRuntime runtime;
  private final IndexLayout layout;
  private final SegmentPool pool;
  private final WorkSlicer slicer;

  private final ArrayDeque<RunFilter> freeFilters = new ArrayDeque<>();

  /**
   * Each step sorts them: the first gets memory and merges first, and the last is evicted first.
   */
  private final List<LocatorSet> sets = new ArrayList<>();

  private final List<LocatorSet> droppedSets = new ArrayList<>();
  private final AtomicLong mergeStepCount;
  private final AtomicLong evictionCount;
  private boolean isStepRunning;

  LocatorMaintenance(StoreRuntime runtime, IndexLayout layout, SegmentPool pool) {
    this.runtime = runtime;
    this.layout = layout;
    this.pool = pool;
    slicer = new WorkSlicer(runtime.getScheduler());
    mergeStepCount = runtime.registerMetric("merge_steps_total");
    evictionCount = runtime.registerMetric("evictions_total");
  }

  LocatorSet addTable() {
    RunFilter filter =
        freeFilters.isEmpty()
            ? new RunFilter(runtime.getMemory(), layout, slicer)
            : freeFilters.pop();
    LocatorSet locators = new LocatorSet(layout, new FilterCoverage(filter));
    sets.add(locators);
    return locators;
  }

  void decaySearchCounts() {
    for (LocatorSet locators : sets) {
      locators.decaySearchCount();
    }
  }

  void dropTable(LocatorSet locators) {
    sets.remove(locators);
    droppedSets.add(locators);
    startNextStep();
  }

  /** Has no effect while a step runs. Each step starts the next one. */
  void startNextStep() {
    if (isStepRunning) {
      return;
    }
    if (!droppedSets.isEmpty()) {
      releaseSet(droppedSets.removeLast());
      return;
    }
    sets.sort(BY_DESCENDING_USE);
    if (pool.getAvailableCount() < 0) {
      startEviction();
      return;
    }
    if (!tryStartFilterStep() && (pool.getAvailableCount() == 0 || !tryStartReload())) {
      startMergeStep();
    }
  }

  private boolean tryStartFilterStep() {
    for (LocatorSet locators : sets) {
      FilterCoverage coverage = locators.getFilterCoverage();
      Worker.Task<FilterCoverage.Range> step = coverage.createStep(locators);
      if (step != null) {
        startStep(step, coverage::completeStep);
        return true;
      }
    }
    return false;
  }

  private void releaseSet(LocatorSet locators) {
    locators.getLocators().forEach(locator -> pool.releaseSegments(locator.listSegments()));
    runtime.closeLater(locators.listSnapshotFiles());
    RunFilter filter = locators.getFilterCoverage().getFilter();
    startStep(
        () -> {
          filter.discardPages();
          return filter;
        },
        freeFilters::push);
  }

  /** Uses the memory of a dropped table for an evicted segment, whose keys each read a file. */
  private boolean tryStartReload() {
    for (LocatorSet locators : sets) {
      for (Locator locator : locators.getLocators()) {
        int segmentIndex = locator.findSegmentIndex(/* isResident= */ false);
        if (segmentIndex >= 0) {
          BlockFile file = locator.getSegment(segmentIndex).getFile();
          ByteBuffer memory = pool.takeBuffer();
          startStep(
              () -> Segment.load(layout, file, memory),
              segment -> locator.setSegment(segmentIndex, segment));
          return true;
        }
      }
    }
    return false;
  }

  /** Evicts a segment that the fewest lookups read: one of the last table's highest level. */
  private void startEviction() {
    for (LocatorSet locators : sets.reversed()) {
      for (Locator locator : locators.getLocators().reversed()) {
        int segmentIndex = locator.findSegmentIndex(/* isResident= */ true);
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
    for (LocatorSet locators : sets) {
      LocatorMerge merge = locators.getSmallestMerge();
      if (merge != null && !isDeferred(merge)) {
        Worker.Task<List<Segment>> step = merge.createStep(runtime.getFiles(), pool, slicer);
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

  /** The first flush after the catch-up resumes it. The filter covers its inputs meanwhile. */
  private boolean isDeferred(LocatorMerge merge) {
    return runtime.getScheduler().isCatchingUp()
        && merge.getOutput().getRuns().level() > MAX_CATCH_UP_LEVEL;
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
