package dev.orderpipe.stages.table;

import dev.orderpipe.io.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** Allocates slabs on a worker before the polling thread needs them, one job at a time. */
final class SpareSlabs {
  /** {@code expectedUnitCount} may exceed the number of units that have been required so far. */
  record Consumer(Slabs slabs, IntSupplier expectedUnitCount) {}

  private final Worker worker;
  private final List<Consumer> consumers = new ArrayList<>();
  private int nextIndex;
  private boolean isAllocating;
  private boolean isClosed;

  SpareSlabs(Worker worker) {
    this.worker = worker;
  }

  void addConsumers(List<Consumer> added) {
    consumers.addAll(added);
  }

  /** Starts allocating for the next consumer that lacks spares, unless a job is running. */
  void replenishSlabs() {
    for (int i = 0; i < consumers.size() && !isAllocating && !isClosed; i++) {
      Consumer consumer = consumers.get(nextIndex);
      nextIndex = nextIndex + 1 == consumers.size() ? 0 : nextIndex + 1;
      int count = consumer.slabs().countMissingSpares(consumer.expectedUnitCount().getAsInt());
      if (count > 0) {
        allocateSlabs(consumer.slabs(), count);
      }
    }
  }

  <T> void allocateOther(Worker.Task<T> allocation, java.util.function.Consumer<T> onSuccess) {
    if (!isClosed) {
      worker.submit(allocation, onSuccess, _ -> {});
    }
  }

  void close() {
    isClosed = true;
    worker.close();
  }

  private void allocateSlabs(Slabs slabs, int count) {
    isAllocating = true;
    int firstIndex = slabs.getSlabCount();
    worker.submit(
        () -> slabs.allocateSlabs(firstIndex, count),
        spares -> {
          for (int i = 0; i < count; i++) {
            slabs.addSlab(firstIndex + i, spares.get(i));
          }
          isAllocating = false;
          replenishSlabs();
        },
        _ -> isAllocating = false);
  }
}
