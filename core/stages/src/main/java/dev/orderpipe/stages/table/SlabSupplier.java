package dev.orderpipe.stages.table;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Lets another thread take the page faults of the rows that a load fills. Neither waits. */
final class SlabSupplier {
  private final Queue<long[]> spareSlabs = new ConcurrentLinkedQueue<>();
  private final AtomicInteger allocatedCount = new AtomicInteger();
  private final Rows rows;
  private int addedCount;

  SlabSupplier(Rows rows) {
    this.rows = rows;
  }

  /** Allocates the slabs that {@code segmentCount} segments fill. Thread-safe. */
  void allocateAhead(int segmentCount) {
    while (allocatedCount.get() < Rows.getSlabIndex(segmentCount)) {
      spareSlabs.add(allocateSlab());
    }
  }

  /** Like {@link Rows#requireSegment}, which is left to allocate only the first slab. */
  void requireSegment(int segment) {
    for (; addedCount < Rows.getSlabIndex(segment); addedCount++) {
      long[] spare = spareSlabs.poll();
      rows.getSlabs().addSlab(spare == null ? allocateSlab() : spare);
    }
    rows.requireSegment(segment);
  }

  private long[] allocateSlab() {
    allocatedCount.incrementAndGet();
    return rows.getSlabs().allocateSlabs(1)[0];
  }
}
