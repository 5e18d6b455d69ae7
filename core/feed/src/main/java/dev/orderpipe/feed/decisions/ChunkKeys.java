package dev.orderpipe.feed.decisions;

import dev.orderpipe.feed.message.ChunkHeaderDecoder;

/**
 * A batch's decisions travel in chunks, which all reply replicas cut alike. A chunk's key is the
 * batch index followed by the chunk's number within the batch, so keys ascend along the stream.
 */
final class ChunkKeys {
  private static final int NUMBER_BITS = 12;

  private ChunkKeys() {}

  static long getFirstKey(long index) {
    return index << NUMBER_BITS;
  }

  static long getIndex(long key) {
    return key >> NUMBER_BITS;
  }

  /** Returns the key that follows that of {@code chunk}. */
  static long getNextKey(long key, ChunkHeaderDecoder chunk) {
    return chunk.endsBatch() == 0 ? key + 1 : getFirstKey(getIndex(key) + 1);
  }
}
