package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.Slabs;
import dev.orderpipe.storage.block.RawMemory;

/**
 * Finds an account's orders without a list, whose links would cost every order and cancel two cache
 * misses. It has 16 bits of the account's row for each ordinal of the orders' table, which a search
 * reads instead of the rows. It is derived from the rows, and a vacated row keeps its tag.
 */
final class OrderOwners {
  private static final int TAGS_PER_WORD = Long.BYTES / Character.BYTES;
  private static final long LOWEST_TAG_BITS = 0x0001_0001_0001_0001L;

  private final Slabs words;

  OrderOwners(Slabs words) {
    this.words = words;
  }

  void setOwner(int ordinal, int accountRow) {
    long wordAddress = words.requireUnit(ordinal / TAGS_PER_WORD);
    RawMemory.putChar(toTagAddress(wordAddress, ordinal), computeTag(accountRow));
  }

  /**
   * Returns the highest ordinal from {@code start} to before {@code end} that may belong to {@code
   * accountRow}, or {@link LongTable#ABSENT}.
   */
  int findPreviousCandidate(int accountRow, int start, int end) {
    char tag = computeTag(accountRow);
    for (int ordinal = end - 1; ordinal >= start; ordinal--) {
      long wordAddress = words.getUnitAddress(ordinal / TAGS_PER_WORD);
      long differences = RawMemory.getLong(wordAddress) ^ (tag * LOWEST_TAG_BITS);
      long equalTags = (differences - LOWEST_TAG_BITS) & ~differences;
      if ((equalTags & (LOWEST_TAG_BITS << (Character.SIZE - 1))) == 0) {
        ordinal &= -TAGS_PER_WORD;
      } else if (RawMemory.getChar(toTagAddress(wordAddress, ordinal)) == tag) {
        return ordinal;
      }
    }
    return ABSENT;
  }

  private static long toTagAddress(long wordAddress, int ordinal) {
    return wordAddress + (ordinal & (TAGS_PER_WORD - 1L)) * Character.BYTES;
  }

  private static char computeTag(int accountRow) {
    return (char) ((accountRow * 0x9E37_79B1) >>> Character.SIZE);
  }
}
