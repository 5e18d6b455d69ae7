package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.ReadMode;

/** Learns which lookups of a {@link LookupBatch} read a file. */
public interface ReadListener {
  /** Runs on the polling thread when the read has started. */
  void onReadStarted(int lookupIndex, ReadMode mode);
}
