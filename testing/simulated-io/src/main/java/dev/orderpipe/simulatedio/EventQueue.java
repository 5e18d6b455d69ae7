package dev.orderpipe.simulatedio;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Actions by ascending time, and then in the order of their addition. Most events are due before
 * nearly all others, so a sorted array, whose earliest event is last, is faster than a heap.
 */
final class EventQueue {
  private static final int INITIAL_CAPACITY = 256;

  private long[] timesNs = new long[INITIAL_CAPACITY];
  private @Nullable Runnable[] actions = new Runnable[INITIAL_CAPACITY];
  private int size;

  void addEvent(long timeNs, Runnable action) {
    if (size == timesNs.length) {
      timesNs = Arrays.copyOf(timesNs, 2 * size);
      actions = Arrays.copyOf(actions, 2 * size);
    }
    int index = size;
    while (index > 0 && timesNs[index - 1] <= timeNs) {
      index--;
    }
    System.arraycopy(timesNs, index, timesNs, index + 1, size - index);
    System.arraycopy(actions, index, actions, index + 1, size - index);
    timesNs[index] = timeNs;
    actions[index] = action;
    size++;
  }

  boolean isEmpty() {
    return size == 0;
  }

  long getFirstTimeNs() {
    return timesNs[size - 1];
  }

  Runnable removeFirstAction() {
    Runnable action = Objects.requireNonNull(actions[--size]);
    actions[size] = null;
    return action;
  }
}
