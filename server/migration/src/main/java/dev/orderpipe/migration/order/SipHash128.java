package dev.orderpipe.migration.order;

import dev.orderpipe.protocol.Buffer;

/** SipHash-1-3 with a 128-bit result. Unlike the available libraries, it does not allocate. */
final class SipHash128 {

  private final long keyLow;
  private final long keyHigh;
  private long v0;
  private long v1;
  private long v2;
  private long v3;
  private long firstHalf;
  private long secondHalf;

  SipHash128(long keyHigh, long keyLow) {
    this.keyHigh = keyHigh;
    this.keyLow = keyLow;
  }

  /**
   * Hashes the 8 little-endian bytes of {@code prefix}, followed by a range of {@code buffer} that
   * ends at index 8 or later.
   */
  void hash(long prefix, Buffer buffer, int offset, int length) {
    v0 = keyLow ^ 0x736f6d6570736575L;
    v1 = keyHigh ^ 0x646f72616e646f6dL ^ 0xee;
    v2 = keyLow ^ 0x6c7967656e657261L;
    v3 = keyHigh ^ 0x7465646279746573L;
    compressWord(prefix);
    int end = offset + length;
    int position = offset;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      compressWord(buffer.getLong(position));
    }
    int remainingBits = (end - position) * Byte.SIZE;
    long remainingBytes =
        buffer.getLong(end - Long.BYTES) >>> 1 >>> (Long.SIZE - 1 - remainingBits);
    compressWord(((long) (Long.BYTES + length) << (Long.SIZE - Byte.SIZE)) | remainingBytes);
    v2 ^= 0xee;
    firstHalf = finalizeHalf();
    v1 ^= 0xdd;
    secondHalf = finalizeHalf();
  }

  long getFirstHalf() {
    return firstHalf;
  }

  long getSecondHalf() {
    return secondHalf;
  }

  private void compressWord(long word) {
    v3 ^= word;
    runRound();
    v0 ^= word;
  }

  private long finalizeHalf() {
    runRound();
    runRound();
    runRound();
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void runRound() {
    runHalfRound(13, 16);
    runHalfRound(17, 21);
  }

  /** Swaps v0 and v2. Unlike a whole round it is short enough to be inlined on a node. */
  private void runHalfRound(int firstDistance, int secondDistance) {
    long firstSum = v0 + v1;
    long secondSum = v2 + v3;
    v1 = Long.rotateLeft(v1, firstDistance) ^ firstSum;
    v3 = Long.rotateLeft(v3, secondDistance) ^ secondSum;
    v0 = secondSum;
    v2 = Long.rotateLeft(firstSum, 32);
  }
}
