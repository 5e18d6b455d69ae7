package dev.orderpipe.migration.index;

import dev.orderpipe.protocol.BatchDigest;

/** The encoding of an entry, which is the same in memory and in tail files. */
final class IndexEntry {
  private static final int KEY_HIGH_OFFSET = 0;
  private static final int KEY_LOW_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 12;
  private static final int FINGERPRINT_OFFSET = 20;
  private static final int TAGS_OFFSET = 28;
  static final int BYTES = 36;

  /** In a tail file of format 2, an entry ends before its tags. */
  static final int FORMAT_2_BYTES = TAGS_OFFSET;

  private IndexEntry() {}

  static long getKeyHigh(long address) {
    return RawMemory.getLong(address + KEY_HIGH_OFFSET);
  }

  static int getKeyLow(long address) {
    return RawMemory.getInt(address + KEY_LOW_OFFSET);
  }

  static long getSequence(long address) {
    return RawMemory.getLong(address + SEQUENCE_OFFSET);
  }

  static long getFingerprint(long address) {
    return RawMemory.getLong(address + FINGERPRINT_OFFSET);
  }

  static long getTags(long address) {
    return RawMemory.getLong(address + TAGS_OFFSET);
  }

  static void write(long address, Lookup key, long sequence, long fingerprint, long tags) {
    RawMemory.putLong(address + KEY_HIGH_OFFSET, key.getKeyHigh());
    RawMemory.putInt(address + KEY_LOW_OFFSET, key.getKeyLow());
    RawMemory.putLong(address + SEQUENCE_OFFSET, sequence);
    RawMemory.putLong(address + FINGERPRINT_OFFSET, fingerprint);
    RawMemory.putLong(address + TAGS_OFFSET, tags);
  }

  /** Sets the entry of {@code lookup} if the entry at {@code address} has its key. */
  static boolean readIfEqual(long address, Lookup lookup) {
    if (!lookup.hasKey(getKeyHigh(address), getKeyLow(address))) {
      return false;
    }
    lookup.setEntry(getSequence(address), getFingerprint(address), getTags(address));
    return true;
  }

  /**
   * Returns the entry's term in the sum that forms the state hash. Tags of 0 leave it as in format
   * 2.
   */
  static long hash(long address) {
    return hash(
        getKeyHigh(address) + getKeyLow(address),
        getSequence(address),
        getFingerprint(address),
        getTags(address));
  }

  static long hash(Lookup key, long sequence, long fingerprint, long tags) {
    return hash(key.getKeyHigh() + key.getKeyLow(), sequence, fingerprint, tags);
  }

  private static long hash(long keySum, long sequence, long fingerprint, long tags) {
    return BatchDigest.HASHER.hashLongLongLongToLong(
        keySum, sequence + Long.reverseBytes(tags), fingerprint);
  }
}
