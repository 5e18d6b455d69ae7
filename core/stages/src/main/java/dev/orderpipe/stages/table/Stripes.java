package dev.orderpipe.stages.table;

import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.util.BitSet;

/**
 * A set of stripes, which selects the segments that a snapshot file holds in full, besides the
 * changed rows. Segment {@code s} is in stripe {@code s % COUNT}.
 *
 * <p>Every stripe is due within {@link #COUNT} checkpoints, which bounds the chain without a
 * periodic full snapshot. The selection has no state, so all replicas write the same files.
 */
final class Stripes {
  static final int COUNT = 256;

  /** The most files in the chain of small tables. */
  static final int SMALL_CHAIN_LENGTH = 32;

  /** A chain is longer only if each file's stripes then still have so many longs: about 4 MB. */
  private static final long MIN_LONG_CHAIN_FILE_SIZE = 1 << 20;

  private final BitSet bits = new BitSet(COUNT);

  static Stripes selectAll() {
    Stripes stripes = new Stripes();
    stripes.bits.set(0, COUNT);
    return stripes;
  }

  /**
   * Returns stripes that hold at least {@code changedSize} of {@code totalSize}, and those that
   * were due after {@code previousNumber}. So a chain has about twice the size of the tables,
   * however many rows change.
   */
  static Stripes selectStripes(long previousNumber, long number, long changedSize, long totalSize) {
    int maxStride = Math.clamp(totalSize / MIN_LONG_CHAIN_FILE_SIZE, SMALL_CHAIN_LENGTH, COUNT);
    Stripes stripes = new Stripes();
    stripes.addStripes(number, Math.clamp(totalSize / Math.max(1, changedSize), 1, maxStride));
    for (long skipped = Math.max(previousNumber + 1, number - COUNT); skipped < number; skipped++) {
      stripes.addStripes(skipped, maxStride);
    }
    return stripes;
  }

  static Stripes readStripes(StoredFileReader input) throws IOException {
    long[] words = new long[COUNT / Long.SIZE];
    for (int i = 0; i < words.length; i++) {
      words[i] = input.readLong();
    }
    Stripes stripes = new Stripes();
    stripes.bits.or(BitSet.valueOf(words));
    return stripes;
  }

  void writeStripes(ChunkWriter output) throws IOException {
    long[] words = bits.toLongArray();
    for (int i = 0; i < COUNT / Long.SIZE; i++) {
      output.writeLong(i < words.length ? words[i] : 0);
    }
  }

  boolean containsSegment(int segment) {
    return bits.get(segment % COUNT);
  }

  boolean containsAll() {
    return bits.cardinality() == COUNT;
  }

  void addAll(Stripes other) {
    bits.or(other.bits);
  }

  /** Adds the stripes that equal {@code number} modulo the power of two up to {@code maxStride}. */
  private void addStripes(long number, int maxStride) {
    int stride = Integer.highestOneBit(maxStride);
    for (int stripe = (int) (number % stride); stripe < COUNT; stripe += stride) {
      bits.set(stripe);
    }
  }
}
