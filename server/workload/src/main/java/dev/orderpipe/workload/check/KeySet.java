package dev.orderpipe.workload.check;

import java.util.ArrayList;
import java.util.List;

/**
 * A set of keys with one bit per request. Orders and cancels move through it sequentially, whereas
 * a hash table would cost a cache miss for each.
 */
final class KeySet {
  private static final int WORDS_PER_PAGE = 1024;
  private static final long KEYS_PER_PAGE = WORDS_PER_PAGE * Long.SIZE;

  private final List<long[]> pages = new ArrayList<>();

  void add(long key) {
    while (key >= pages.size() * KEYS_PER_PAGE) {
      pages.add(new long[WORDS_PER_PAGE]);
    }
    getPage(key)[getWordIndex(key)] |= 1L << key;
  }

  /** {@code key} may be negative. */
  boolean contains(long key) {
    return key >= 0
        && key < pages.size() * KEYS_PER_PAGE
        && (getPage(key)[getWordIndex(key)] & (1L << key)) != 0;
  }

  private long[] getPage(long key) {
    return pages.get((int) (key / KEYS_PER_PAGE));
  }

  private static int getWordIndex(long key) {
    return (int) (key % KEYS_PER_PAGE) / Long.SIZE;
  }
}
