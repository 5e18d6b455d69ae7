package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.ReadMode;

/** Learns which keys of a {@link LookupBatch} cause a file read. */
public interface ReadListener {
  /** {@code mode} is {@code BLOCKING} if the page cache lacked the data. */
  void onReadStarted(int ownerId, ReadMode mode);
}
