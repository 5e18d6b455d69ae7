package dev.orderpipe.migration.index;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.migration.block.StoreRuntime;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;

/** Reuses the memory of dropped days, and takes the page faults of new memory on a worker. */
final class RecentMemoryPool {
  /** A ring becomes resident in steps of about 1 MiB, at least two steps ahead of its inserts. */
  private static final int POPULATION_STEP_ENTRIES = 1 << 15;

  private static final int POPULATION_LEAD_ENTRIES = 2 * POPULATION_STEP_ENTRIES;

  /** One for the current day, and one for the previous or the next day. */
  private static final int STEADY_TABLE_COUNT = 2;

  private final StoreRuntime runtime;
  private final IndexLayout layout;
  private final ArrayDeque<ByteBuffer> freeTables = new ArrayDeque<>();
  private final ArrayDeque<EntryRing> freeRings = new ArrayDeque<>();
  private int tableCount;

  /** Blocks while it makes the first table resident. */
  RecentMemoryPool(StoreRuntime runtime, IndexLayout layout) {
    this.runtime = runtime;
    this.layout = layout;
    MemoryPages.populatePages(addTable());
  }

  /** Does not block, and clears nothing. */
  RecentEntries createEntries(long firstPosition) {
    if (freeTables.isEmpty()) {
      addTable();
    }
    EntryRing ring =
        freeRings.isEmpty()
            ? new EntryRing(runtime.getMemory(), layout.getRingCapacity())
            : freeRings.pop();
    return new RecentEntries(layout, freeTables.pop(), ring, firstPosition);
  }

  /** Takes back the table at once, and the ring after the writer's queued jobs have read it. */
  void releaseEntries(RecentEntries entries) {
    freeTables.push(entries.getTable());
    EntryRing ring = entries.getRing();
    runtime.closeLater(List.<Closeable>of(ring::discardPages), () -> freeRings.push(ring));
  }

  /** Keeps only the last run of {@code entries} in memory, which starts at {@code position}. */
  void releaseOtherRuns(RecentEntries entries, long position) {
    entries.expireEntriesBefore(position);
    runtime.closeLater(
        List.<Closeable>of(
            () -> entries.getRing().discardOtherPages(position, layout.getRunEntryCount())));
  }

  /**
   * Releases the oldest run of {@code entries}. No insert may reuse its part of the ring before
   * {@code onReleased} has run.
   */
  void releaseRun(RecentEntries entries, int runNumber, Runnable onReleased) {
    long position = layout.getFirstPosition(runNumber);
    entries.expireEntriesBefore(position + layout.getRunEntryCount());
    runInBackground(
        () -> entries.getRing().discardRunPages(position, layout.getRunEntryCount()), onReleased);
  }

  /** Ensures a resident table for the next day. A node without load does not spend that memory. */
  void prepareNextDay() {
    if (tableCount < STEADY_TABLE_COUNT) {
      prepareFreeTable();
    }
  }

  /** Ensures a resident table for a day that is about to begin. */
  void prepareFreeTable() {
    if (freeTables.isEmpty()) {
      ByteBuffer table = addTable();
      runInBackground(() -> MemoryPages.populatePages(table));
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

  private ByteBuffer addTable() {
    tableCount++;
    freeTables.push(runtime.getMemory().allocateHugePages(Bucket.BYTES << layout.getBucketBits()));
    return freeTables.getFirst();
  }

  private void runInBackground(Runnable action) {
    runInBackground(action, () -> {});
  }

  private void runInBackground(Runnable action, Runnable onCompleted) {
    runtime.submit(
        runtime.getWorker("allocator", Priority.BACKGROUND),
        () -> {
          action.run();
          return action;
        },
        _ -> onCompleted.run());
  }
}
