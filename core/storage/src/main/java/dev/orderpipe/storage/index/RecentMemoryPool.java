package dev.orderpipe.storage.index;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.storage.block.StoreRuntime;
import dev.orderpipe.storage.index.RecentEntries.Buckets;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;

/** Reuses the memory of dropped tables, and takes the page faults of new memory on a worker. */
final class RecentMemoryPool {
  /** A ring becomes resident in steps of about 1 MiB, at least two steps ahead of its inserts. */
  private static final int POPULATION_STEP_ENTRIES = 1 << 15;

  private static final int POPULATION_LEAD_ENTRIES = 2 * POPULATION_STEP_ENTRIES;

  /** For the permanent table, two kept dates and the next date. */
  private static final int MAX_PREPARED_BUCKETS = 4;

  private final StoreRuntime runtime;
  private final IndexLayout layout;
  private final ArrayDeque<Buckets> freeBuckets = new ArrayDeque<>();
  private final ArrayDeque<EntryRing> freeRings = new ArrayDeque<>();
  private int allocationCount;

  /** Blocks while it makes the first buckets resident. */
  RecentMemoryPool(StoreRuntime runtime, IndexLayout layout) {
    this.runtime = runtime;
    this.layout = layout;
    MemoryPages.populatePages(addBuckets());
  }

  /** Does not block, and clears nothing. */
  RecentEntries createEntries(long firstPosition) {
    if (freeBuckets.isEmpty()) {
      addBuckets();
    }
    EntryRing ring =
        freeRings.isEmpty()
            ? new EntryRing(runtime.getMemory(), layout.getRingCapacity())
            : freeRings.pop();
    return new RecentEntries(layout, freeBuckets.pop(), ring, firstPosition);
  }

  /** Takes back the buckets at once, and the ring after the writer's queued jobs have read it. */
  void releaseEntries(RecentEntries entries) {
    freeBuckets.push(entries.getBuckets());
    EntryRing ring = entries.getRing();
    runtime.closeLater(List.<Closeable>of(ring::discardPages), () -> freeRings.push(ring));
  }

  /** Like {@link #prepareFreeBuckets}, only once: a node without load spends no further memory. */
  void prepareSecondBuckets() {
    if (allocationCount == 1) {
      prepareFreeBuckets();
    }
  }

  /** Ensures resident buckets for the next table, whose first inserts would take page faults. */
  void prepareFreeBuckets() {
    if (freeBuckets.isEmpty() && allocationCount < MAX_PREPARED_BUCKETS) {
      ByteBuffer memory = addBuckets();
      runInBackground(() -> MemoryPages.populatePages(memory));
    }
  }

  /**
   * Starts the next step of making a ring resident, if one is due. Returns the position before
   * which steps have been started, which was {@code populatedPosition} and stops at {@code
   * endPosition}.
   */
  long populateAhead(RecentEntries entries, long populatedPosition, long endPosition) {
    long nextPosition = entries.getNextPosition();
    int count = Math.min(POPULATION_STEP_ENTRIES, layout.getRunEntryCount());
    long position = Math.max(populatedPosition, nextPosition & -count);
    if (position >= Math.min(endPosition, nextPosition + POPULATION_LEAD_ENTRIES)) {
      return position;
    }
    runInBackground(() -> entries.getRing().populatePages(position, count));
    return position + count;
  }

  private ByteBuffer addBuckets() {
    allocationCount++;
    ByteBuffer memory =
        runtime.getMemory().allocateHugePages(Bucket.BYTES << layout.getBucketBits());
    freeBuckets.push(new Buckets(memory, /* lastReference= */ 0));
    return memory;
  }

  private void runInBackground(Runnable action) {
    runtime.submit(
        runtime.getWorker("allocator", Priority.BACKGROUND),
        () -> {
          action.run();
          return action;
        },
        _ -> {});
  }
}
