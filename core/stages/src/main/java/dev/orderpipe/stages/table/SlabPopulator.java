package dev.orderpipe.stages.table;

import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the page faults of growing {@link Slabs} on a worker, one short job at a time. */
final class SlabPopulator implements Worker.Job {
  private record Target(Slabs slabs, IntSupplier expectedUnitCount) {}

  private final Worker worker;
  private final LongSupplier memoryLimit;
  private final List<Target> targets = new ArrayList<>();
  private int nextIndex;
  private boolean isClosed;

  // The running job.
  private @Nullable Slabs jobSlabs;
  private int jobUnitCount;

  /** It populates nothing while the slabs together have {@code memoryLimit} bytes. */
  SlabPopulator(Worker worker, LongSupplier memoryLimit) {
    this.worker = worker;
    this.memoryLimit = memoryLimit;
  }

  void addSlabs(Slabs slabs) {
    addSlabs(slabs, () -> 0);
  }

  /** {@code expectedUnitCount} may exceed the number of units that have been required so far. */
  void addSlabs(Slabs slabs, IntSupplier expectedUnitCount) {
    targets.add(new Target(slabs, expectedUnitCount));
  }

  /** Starts on the next slabs that lack spare units, unless a job is running. */
  void populateSpareUnits() {
    for (int i = 0; i < targets.size() && jobSlabs == null && !isClosed; i++) {
      Target target = targets.get(nextIndex);
      nextIndex = nextIndex + 1 == targets.size() ? 0 : nextIndex + 1;
      jobUnitCount = target.slabs().planPopulation(target.expectedUnitCount().getAsInt());
      if (jobUnitCount > 0) {
        if (computeResidentBytes() >= memoryLimit.getAsLong()) {
          return;
        }
        jobSlabs = target.slabs();
        worker.submit(this);
      }
    }
  }

  @Override
  public void run() {
    Objects.requireNonNull(jobSlabs).populateUnits(jobUnitCount);
  }

  @Override
  public void complete(@Nullable IOException failure) {
    jobSlabs = null;
    populateSpareUnits();
  }

  void close() {
    isClosed = true;
    worker.close();
  }

  private long computeResidentBytes() {
    long bytes = 0;
    for (int i = 0; i < targets.size(); i++) {
      bytes += targets.get(i).slabs().getResidentBytes();
    }
    return bytes;
  }
}
