package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.Block;

/**
 * The sizes that follow from the number of entries per run, and the division of a key's leading
 * bits. In a locator of level {@code n}, those are the segment index ({@code n} bits), the block
 * index, the slot, and the part of the remainder that the {@code n}-bit run offset leaves free.
 */
record IndexLayout(int runBits) {
  /** Keys are uniform, so this is over 40 standard deviations above any block's mean. */
  static final int MAX_BLOCK_ENTRIES = 1024;

  /** The ring holds so many full runs beside the one that takes the inserts. */
  private static final int RING_FULL_RUNS = 2;

  /** The most inserts between two resolved batches; more than fit in a datagram. */
  static final int MAX_BATCH_INSERTS = 8192;

  private static final int RUN_BLOCK_ENTRY_BITS = 7;
  private static final int MAX_SLOT_BITS = 8;

  /** A run adds four entries to each bucket on average, so two runs rarely overflow one. */
  private static final int BUCKET_LOAD_BITS = 2;

  /** A segment overflows its buffer with a probability below 10^-22. */
  private static final int SEGMENT_SLACK_DEVIATIONS = 10;

  /** Returns the first {@code bitCount} bits of {@code key}; {@code bitCount} may be 0. */
  static int getLeadingBits(long key, int bitCount) {
    return (int) (key >>> 1 >>> (Long.SIZE - 1 - bitCount));
  }

  int getRunEntryCount() {
    return 1 << runBits;
  }

  /** Returns the number of the table's entries that precede the run. */
  long getFirstPosition(int runNumber) {
    return (long) runNumber << runBits;
  }

  int getBucketBits() {
    return runBits - BUCKET_LOAD_BITS;
  }

  /** Returns the most entries whose retries need no file read. */
  int getCachedEntryCount() {
    return (RING_FULL_RUNS + 1) << runBits;
  }

  /** Returns whole runs, enough that no batch overwrites an entry that has no file yet. */
  int getRingCapacity() {
    int batchRunCount = Math.ceilDiv(MAX_BATCH_INSERTS, getRunEntryCount());
    return (RING_FULL_RUNS + batchRunCount) << runBits;
  }

  int getRunBlockIndex(long keyHigh) {
    return getLeadingBits(keyHigh, getRunBlockBits());
  }

  int getRunBlockBits() {
    return Math.max(0, runBits - RUN_BLOCK_ENTRY_BITS);
  }

  int getRunBlockCount() {
    return 1 << getRunBlockBits();
  }

  /** Returns the base-2 logarithm of a locator block's slot count, and of its mean entry count. */
  int getSlotBits() {
    return Math.min(runBits, MAX_SLOT_BITS);
  }

  /** Returns the leading bits of the key that a locator of any level stores. */
  long getPrefix(long keyHigh) {
    return keyHigh >>> (Long.SIZE - runBits - LocatorBlock.REMAINDER_BITS);
  }

  int getValueBits() {
    return getSlotBits() + LocatorBlock.REMAINDER_BITS;
  }

  int getSegmentBlockBits() {
    return runBits - getSlotBits();
  }

  int getSegmentBlockCount() {
    return 1 << getSegmentBlockBits();
  }

  int getSegmentBlockIndex(long keyHigh, int level) {
    return getLeadingBits(keyHigh << level, getSegmentBlockBits());
  }

  /** Returns the key's value in a locator block, with a run offset of 0. */
  int getValue(long keyHigh, int level) {
    return getLeadingBits(keyHigh << (level + getSegmentBlockBits()), getValueBits() - level)
        << level;
  }

  int getSegmentCapacityBytes() {
    int slackEntries = SEGMENT_SLACK_DEVIATIONS * (int) Math.sqrt(getRunEntryCount());
    int meanBlockBytes =
        LocatorBlock.getLength(getSlotBits(), 1 << getSlotBits())
            + Block.CHECKSUM_BYTES
            + Integer.BYTES;
    // One more byte per block covers rounding; one more block covers reads beyond the last value.
    return (getSegmentBlockCount() + 1) * (meanBlockBytes + 1)
        + LocatorBlock.getLength(getSlotBits(), slackEntries);
  }
}
