package dev.orderpipe.multicast;

import dev.orderpipe.protocol.BatchDigest;

/** The recent digests of the copies that a receiver has accepted, recomputed from their bytes. */
final class DigestChain {
  private final long[] digests;
  private long startIndex;
  private long lastIndex;

  DigestChain(int historyLength) {
    digests = new long[historyLength];
  }

  void reset(long index, long digest) {
    startIndex = index;
    lastIndex = index;
    digests[toSlot(index)] = digest;
  }

  /** Discards the digests after {@code index}, which this chain must contain. */
  void truncateAfter(long index) {
    startIndex = Math.max(startIndex, lastIndex - digests.length + 1);
    lastIndex = index;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Appends the next batch. Returns false if its digest does not continue this chain. */
  boolean tryAppend(ReceivedBatch batch) {
    long digest =
        BatchDigest.chain(
            getDigest(lastIndex),
            lastIndex + 1,
            batch.getInputDigest(),
            batch.getStageDigest(),
            batch.getBuffer(),
            batch.getPayloadOffset(),
            batch.getPayloadLength());
    if (digest != batch.getDigest()) {
      return false;
    }
    digests[toSlot(++lastIndex)] = digest;
    return true;
  }

  boolean contains(long index) {
    return index >= startIndex && index <= lastIndex && lastIndex - index < digests.length;
  }

  long getDigest(long index) {
    return digests[toSlot(index)];
  }

  private int toSlot(long index) {
    return Math.floorMod(index, digests.length);
  }
}
