package dev.orderpipe.stages.order;

/** SipHash-1-3 with a 128-bit result. Unlike the available libraries, it does not allocate. */
final class SipHash128 {
  private static final int FINALIZATION_ROUNDS = 3;

  private final long keyLow;
  private final long keyHigh;
  private long firstHalf;
  private long secondHalf;

  SipHash128(long keyHigh, long keyLow) {
    this.keyHigh = keyHigh;
    this.keyLow = keyLow;
  }

  /**
   * Hashes the 8 little-endian bytes of {@code prefix}, followed by {@code length} bytes of {@code
   * words}, whose word {@code length / 8} must end with zeros. The round is written twice, because
   * only local variables stay in registers with the C1 compiler.
   */
  void hash(long prefix, long[] words, int length) {
    long v0 = keyLow ^ 0x736f6d6570736575L;
    long v1 = keyHigh ^ 0x646f72616e646f6dL ^ 0xee;
    long v2 = keyLow ^ 0x6c7967656e657261L;
    long v3 = keyHigh ^ 0x7465646279746573L;
    int lastIndex = length >>> 3;
    long lastWord = words[lastIndex] | ((long) (Long.BYTES + length) << (Long.SIZE - Byte.SIZE));
    long word = prefix;
    for (int next = 0; next <= lastIndex + 1; next++) {
      v3 ^= word;
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
      v0 ^= word;
      word = next < lastIndex ? words[next] : lastWord;
    }
    v2 ^= 0xee;
    for (int round = 1; round <= 2 * FINALIZATION_ROUNDS; round++) {
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
      if (round == FINALIZATION_ROUNDS) {
        firstHalf = v0 ^ v1 ^ v2 ^ v3;
        v1 ^= 0xdd;
      }
    }
    secondHalf = v0 ^ v1 ^ v2 ^ v3;
  }

  long getFirstHalf() {
    return firstHalf;
  }

  long getSecondHalf() {
    return secondHalf;
  }
}
