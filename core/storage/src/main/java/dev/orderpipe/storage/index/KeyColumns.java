package dev.orderpipe.storage.index;

import java.util.Arrays;

/** The keys that one {@link LookupBatch} searches in one table, as parallel arrays. */
public final class KeyColumns {
  private static final int INITIAL_CAPACITY = 256;

  int tableId;
  long[] keyHighs = new long[INITIAL_CAPACITY];
  int[] keyLows = new int[INITIAL_CAPACITY];
  int[] ownerIds = new int[INITIAL_CAPACITY];
  int count;

  /** The keys before this index are resolved, or have a read in progress. */
  int startedCount;

  KeyColumns() {}

  /**
   * Adds a 96-bit key. Keys must be uniformly distributed, as a keyed hash is.
   *
   * @param ownerId is reported to the {@link ReadListener} if this key causes a file read
   */
  public void addKey(long keyHigh, int keyLow, int ownerId) {
    if (count == keyHighs.length) {
      doubleCapacity();
    }
    keyHighs[count] = keyHigh;
    keyLows[count] = keyLow;
    ownerIds[count++] = ownerId;
  }

  boolean containsKey(long keyHigh, int keyLow) {
    for (int i = 0; i < count; i++) {
      if (keyHighs[i] == keyHigh && keyLows[i] == keyLow) {
        return true;
      }
    }
    return false;
  }

  private void doubleCapacity() {
    keyHighs = Arrays.copyOf(keyHighs, 2 * count);
    keyLows = Arrays.copyOf(keyLows, 2 * count);
    ownerIds = Arrays.copyOf(ownerIds, 2 * count);
  }
}
