package dev.orderpipe.storage.index;

import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.block.ReadPool;
import dev.orderpipe.storage.block.StoreRuntime;

/** What the tables of one {@link RequestIndex} share. */
record IndexContext(
    StoreRuntime runtime,
    IndexLayout layout,
    RecentMemoryPool recentPool,
    RunWriter runWriter,
    SegmentPool segmentPool,
    SegmentLoader segmentLoader,
    LocatorMaintenance maintenance,
    LookupResolver stampedResolver,
    LookupResolver unstampedResolver) {

  LookupResolver getResolver(ReadPool.Purpose purpose) {
    return purpose == ReadPool.Purpose.STAMPED ? stampedResolver : unstampedResolver;
  }

  static IndexContext create(StoreRuntime runtime, StorageSettings settings) {
    IndexLayout layout = new IndexLayout(settings.runBits());
    SegmentPool segmentPool = new SegmentPool(runtime, layout, settings.indexMemoryCapBytes());
    return new IndexContext(
        runtime,
        layout,
        new RecentMemoryPool(runtime, layout),
        new RunWriter(runtime, layout),
        segmentPool,
        new SegmentLoader(runtime.getFiles(), layout, segmentPool),
        new LocatorMaintenance(runtime, layout, segmentPool),
        new LookupResolver(runtime, layout, ReadPool.Purpose.STAMPED),
        new LookupResolver(runtime, layout, ReadPool.Purpose.UNSTAMPED));
  }
}
