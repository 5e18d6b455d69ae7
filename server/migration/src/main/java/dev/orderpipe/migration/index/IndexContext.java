package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.StoreRuntime;
import dev.orderpipe.storage.StorageSettings;

/** What the days of one {@link RequestIndex} share. Its archive has a context of its own. */
record IndexContext(
    StoreRuntime runtime,
    IndexLayout layout,
    RecentMemoryPool recentPool,
    RunWriter runWriter,
    SegmentPool segmentPool,
    LocatorMaintenance maintenance,
    LookupResolver resolver) {

  static IndexContext createForDays(StoreRuntime runtime, StorageSettings settings) {
    long memoryCapBytes = settings.indexMemoryCapBytes() - getArchiveMemoryCapBytes(settings);
    return create(runtime, new IndexLayout(settings.runBits()), memoryCapBytes, "");
  }

  static IndexContext createForArchive(StoreRuntime runtime, StorageSettings settings) {
    IndexLayout layout =
        new IndexLayout(Math.max(4, settings.runBits() - 3), /* maxPendingFlushes= */ 9);
    return create(runtime, layout, getArchiveMemoryCapBytes(settings), "archive_");
  }

  /** Returns from a sixteenth to a quarter of the index's memory, and 16 MiB if that is between. */
  private static long getArchiveMemoryCapBytes(StorageSettings settings) {
    long capBytes = settings.indexMemoryCapBytes();
    return Math.clamp(16 << 20, capBytes / 16, capBytes / 4);
  }

  private static IndexContext create(
      StoreRuntime runtime, IndexLayout layout, long memoryCapBytes, String metricPrefix) {
    SegmentPool segmentPool = new SegmentPool(runtime, layout, memoryCapBytes, metricPrefix);

    return new IndexContext(
        runtime,
        layout,
        new RecentMemoryPool(runtime, layout),
        new RunWriter(runtime, layout),
        segmentPool,
        new LocatorMaintenance(runtime, layout, segmentPool),
        new LookupResolver(runtime, layout));
  }
}
