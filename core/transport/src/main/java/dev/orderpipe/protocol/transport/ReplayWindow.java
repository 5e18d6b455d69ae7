package dev.orderpipe.protocol.transport;

import java.util.Arrays;

/** The counters received on one stream, among the {@link #SIZE} up to the highest. */
final class ReplayWindow {
  static final int SIZE = 2048;

  private final long[] words = new long[SIZE / Long.SIZE];
  private long highestCounter;

  /** Records {@code counter}. Returns false if it is a duplicate or lies below the window. */
  boolean add(long counter) {
    if (!isNew(counter)) {
      return false;
    }
    if (counter > highestCounter) {
      advanceTo(counter);
    }
    words[getWordIndex(counter)] |= 1L << counter;
    return true;
  }

  boolean isNew(long counter) {
    return counter > highestCounter
        || (counter > 0 && highestCounter - counter < SIZE && !contains(counter));
  }

  /** Returns whether {@code counter}, which must lie in the window, was received. */
  boolean contains(long counter) {
    return (words[getWordIndex(counter)] & (1L << counter)) != 0;
  }

  private void advanceTo(long counter) {
    if (counter - highestCounter >= SIZE) {
      Arrays.fill(words, 0);
    } else {
      for (long skipped = highestCounter + 1; skipped < counter; skipped++) {
        words[getWordIndex(skipped)] &= ~(1L << skipped);
      }
    }
    highestCounter = counter;
  }

  private static int getWordIndex(long counter) {
    return (int) (counter % SIZE) / Long.SIZE;
  }
}
