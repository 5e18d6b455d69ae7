package dev.orderpipe.migration.order;

/**
 * The bounds of what {@link EarlierRequests} keeps. Decisions depend on them, so only tests change
 * them.
 *
 * @param largeDayEntries a day with so many entries takes the most memory that a day can
 * @param maxEntriesOfAllTypes from this size on, the archive serves only requests that move money.
 *     Up to it the locators fit in memory, so that no order reads a file
 * @param maxArchiveEntries from this size on, a new undated request that needs it is rejected
 */
record RetentionLimits(long largeDayEntries, long maxEntriesOfAllTypes, long maxArchiveEntries) {
  static final RetentionLimits DEFAULT = new RetentionLimits(3L << 20, 1L << 22, 1L << 29);

  /** The days before the previous one. Each has a hash table in memory. */
  static final int MAX_EARLIER_DAYS = 2;

  /** The greatest age in days of a day that is not small. It covers a long weekend. */
  static final int MAX_LARGE_DAY_AGE = 4;

  /** Small days with so many entries in all are kept beside a large one, and at any age. */
  long getSmallDayEntries() {
    return largeDayEntries / 16;
  }
}
