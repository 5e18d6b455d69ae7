package dev.orderpipe.storage.index;

import dev.orderpipe.protocol.BatchDigest;

/** The encoding of an entry, which is the same in memory and in tail files. */
final class IndexEntry {
  private static final int KEY_HIGH_OFFSET = 0;
  private static final int KEY_LOW_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 12;
  private static final int FINGERPRINT_OFFSET = 20;
  static final int BYTES = 28;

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

  static void write(long address, Lookup key, long sequence, long fingerprint) {
    RawMemory.putLong(address + KEY_HIGH_OFFSET, key.getKeyHigh());
    RawMemory.putInt(address + KEY_LOW_OFFSET, key.getKeyLow());
    RawMemory.putLong(address + SEQUENCE_OFFSET, sequence);
    RawMemory.putLong(address + FINGERPRINT_OFFSET, fingerprint);
  }

  /** Sets the entry of {@code lookup} if the entry at {@code address} has its key. */
  static boolean readIfEqual(long address, Lookup lookup) {
    if (!lookup.hasKey(getKeyHigh(address), getKeyLow(address))) {
      return false;
    }
    lookup.setEntry(getSequence(address), getFingerprint(address));
    return true;
  }

  /** Returns the entry's term in the sum that forms the state hash. */
  static long hash(long address) {
    return BatchDigest.HASHER.hashLongLongLongToLong(
        getKeyHigh(address) + getKeyLow(address), getSequence(address), getFingerprint(address));
  }
}
