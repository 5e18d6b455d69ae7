package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.stages.table.LongTable;
import java.util.Arrays;

/**
 * Finds an account's orders without a list, whose links would cost every order and cancel two cache
 * misses. It has 16 bits of the account's row for each ordinal of the orders' table, which a search
 * reads instead of the rows. It is derived from the rows, and a vacated row keeps its tag.
 */
final class OrderOwners {
  private static final int CHUNK_BITS = 14;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

  private char[][] chunks = {};

  /** {@code ordinal} is at most one more than the highest one so far. */
  void setOwner(int ordinal, int accountRow) {
    int index = ordinal >>> CHUNK_BITS;
    if (index == chunks.length) {
      addChunk();
    }
    chunks[index][ordinal & CHUNK_MASK] = computeTag(accountRow);
  }

  /**
   * Returns the highest ordinal from {@code start} to before {@code end} that may belong to {@code
   * accountRow}, or {@link LongTable#ABSENT}.
   */
  int findPreviousCandidate(int accountRow, int start, int end) {
    char tag = computeTag(accountRow);
    for (int last = end - 1; last >= start; last = (last & ~CHUNK_MASK) - 1) {
      char[] chunk = chunks[last >>> CHUNK_BITS];
      int base = last & ~CHUNK_MASK;
      int firstIndex = Math.max(0, start - base);
      for (int index = last - base; index >= firstIndex; index--) {
        if (chunk[index] == tag) {
          return base + index;
        }
      }
    }
    return ABSENT;
  }

  private void addChunk() {
    chunks = Arrays.copyOf(chunks, chunks.length + 1);
    chunks[chunks.length - 1] = new char[1 << CHUNK_BITS];
  }

  private static char computeTag(int accountRow) {
    return (char) ((accountRow * 0x9E37_79B1) >>> Character.SIZE);
  }
}
