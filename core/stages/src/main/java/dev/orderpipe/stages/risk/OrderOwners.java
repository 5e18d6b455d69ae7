package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.stages.table.LongTable;
import java.util.Arrays;

/**
 * Finds an account's orders without a list, whose links would cost every order and cancel two cache
 * misses. It has 16 bits of the account's row for each ordinal of the orders' table, and a search
 * compares four at a time. It is derived from the rows, and a vacated row keeps its tag.
 */
final class OrderOwners {
  private static final int CHUNK_BITS = 14;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;
  private static final int TAGS_PER_WORD = Long.BYTES / Short.BYTES;
  private static final long LOWEST_BITS = 0x0001_0001_0001_0001L;
  private static final long HIGHEST_BITS = LOWEST_BITS << (Short.SIZE - 1);

  private byte[][] chunks = {};

  /** {@code ordinal} is at most one more than the highest one so far. */
  void setOwner(int ordinal, int accountRow) {
    int index = ordinal >>> CHUNK_BITS;
    if (index == chunks.length) {
      addChunk();
    }
    ByteArrays.putShort(chunks[index], toOffset(ordinal), (short) computeTag(accountRow));
  }

  /**
   * Returns the highest ordinal from {@code start} to before {@code end} that may belong to {@code
   * accountRow}, or {@link LongTable#ABSENT}.
   */
  int findPreviousCandidate(int accountRow, int start, int end) {
    int tag = computeTag(accountRow);
    int ordinal = end - 1;
    while (ordinal >= start) {
      byte[] chunk = chunks[ordinal >>> CHUNK_BITS];
      int firstOrdinal = Math.max(start, ordinal & ~CHUNK_MASK);
      while (ordinal - TAGS_PER_WORD >= firstOrdinal
          && !containsTag(ByteArrays.getLong(chunk, toOffset(ordinal - TAGS_PER_WORD + 1)), tag)) {
        ordinal -= TAGS_PER_WORD;
      }
      if ((char) ByteArrays.getShort(chunk, toOffset(ordinal)) == tag) {
        return ordinal;
      }
      ordinal--;
    }
    return ABSENT;
  }

  private void addChunk() {
    chunks = Arrays.copyOf(chunks, chunks.length + 1);
    chunks[chunks.length - 1] = new byte[Short.BYTES << CHUNK_BITS];
  }

  private static boolean containsTag(long word, int tag) {
    long differences = word ^ (tag * LOWEST_BITS);
    return ((differences - LOWEST_BITS) & ~differences & HIGHEST_BITS) != 0;
  }

  private static int toOffset(int ordinal) {
    return (ordinal & CHUNK_MASK) * Short.BYTES;
  }

  private static int computeTag(int accountRow) {
    return (accountRow * 0x9E37_79B1) >>> Short.SIZE;
  }
}
