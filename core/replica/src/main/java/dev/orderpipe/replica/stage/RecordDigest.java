package dev.orderpipe.replica.stage;

import dev.orderpipe.protocol.Buffer;

/**
 * The hash chain over a stage's records. Each step is a bijection of the digest and of one word, so
 * a difference in a single word always remains. A general-purpose hash function costs several times
 * as much on records of a few bytes. It detects faults, not forgery.
 */
final class RecordDigest {
  /** The buffer must extend this far beyond a record. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private RecordDigest() {}

  /** Returns the digest after the output record from {@code start}, which includes its length. */
  static long chain(long previousDigest, long stateHash, Buffer output, int start, int end) {
    long digest = mixWord(previousDigest, stateHash);
    int position = start;
    for (; end - position > Long.BYTES; position += Long.BYTES) {
      digest = mixWord(digest, output.getLong(position));
    }
    long mask = -1L >>> (Long.SIZE - (end - position) * Byte.SIZE);
    return mixWord(digest, output.getLong(position) & mask);
  }

  private static long mixWord(long digest, long word) {
    long product = (digest ^ word) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
