package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.RawMemory;

/** The encoding of an entry, which is the same in memory and in tail files. */
final class IndexEntry {
  private static final int KEY_HIGH_OFFSET = 0;
  private static final int KEY_LOW_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 12;
  private static final int FINGERPRINT_OFFSET = 20;
  private static final int TAGS_OFFSET = 28;
  static final int BYTES = 36;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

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

  static void write(
      long address, long keyHigh, int keyLow, long sequence, long fingerprint, long tags) {
    RawMemory.putLong(address + KEY_HIGH_OFFSET, keyHigh);
    RawMemory.putInt(address + KEY_LOW_OFFSET, keyLow);
    RawMemory.putLong(address + SEQUENCE_OFFSET, sequence);
    RawMemory.putLong(address + FINGERPRINT_OFFSET, fingerprint);
    RawMemory.putLong(address + TAGS_OFFSET, tags);
  }

  static boolean hasKey(long address, long keyHigh, int keyLow) {
    return getKeyHigh(address) == keyHigh && getKeyLow(address) == keyLow;
  }

  static void readValues(long address, FoundEntry target) {
    target.setValues(getSequence(address), getFingerprint(address), getTags(address));
  }

  static long hash(long address) {
    return hash(
        getKeyHigh(address),
        getKeyLow(address),
        getSequence(address),
        getFingerprint(address),
        getTags(address));
  }

  /**
   * Returns the entry's term in the sum that forms the state hash. It is a bijection of each
   * argument, so a change of one field always changes it. It detects faults, not forgery.
   */
  static long hash(long keyHigh, int keyLow, long sequence, long fingerprint, long tags) {
    return mixWord(mixWord(keyHigh + sequence) + mixWord(fingerprint + keyLow) * 3 + tags);
  }

  private static long mixWord(long word) {
    long product = word * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
