package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.TableSet;
import java.util.Arrays;

/**
 * Finds an account's orders without a list, whose links would cost every order and cancel two cache
 * misses. It has 16 bits of the account's row for each ordinal of the orders' table, which a search
 * reads instead of the rows. It is derived from the rows, and a vacated row keeps its tag.
 */
final class OrderOwners {
  private static final int CHUNK_BITS = 14;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

  /** Spares are a quarter of the chunks, up to this number. */
  private static final int MAX_SPARE_COUNT = 32;

  private char[][] chunks = {};
  private boolean isAllocating;

  /** {@code ordinal} is at most one more than the highest one so far. */
  void setOwner(int ordinal, int accountRow) {
    int index = ordinal >>> CHUNK_BITS;
    if (index == chunks.length) {
      chunks = appendChunks(chunks, 1);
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

  /** Allocates the next chunks before a table of {@code rowCount} rows needs them. */
  void replenishChunks(TableSet tables, int rowCount) {
    char[][] current = chunks;
    int spareCount = Math.clamp(current.length / 4, 1, MAX_SPARE_COUNT);
    if (!isAllocating
        && rowCount > Math.max(1, 2L * current.length - spareCount) << (CHUNK_BITS - 1)) {
      isAllocating = true;
      tables.allocateInBackground(
          () -> appendChunks(current, spareCount),
          extended -> {
            isAllocating = false;
            if (chunks.length == current.length) {
              chunks = extended;
            }
          });
    }
  }

  private static char[][] appendChunks(char[][] chunks, int count) {
    char[][] extended = Arrays.copyOf(chunks, chunks.length + count);
    for (int index = chunks.length; index < extended.length; index++) {
      extended[index] = new char[1 << CHUNK_BITS];
    }
    return extended;
  }

  private static char computeTag(int accountRow) {
    return (char) ((accountRow * 0x9E37_79B1) >>> Character.SIZE);
  }
}
