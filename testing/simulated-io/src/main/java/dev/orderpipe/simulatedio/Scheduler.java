package dev.orderpipe.simulatedio;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Simulated time, the event queue and the root of all random generators. */
final class Scheduler {
  private record Event(long timeNs, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNs == other.timeNs
          ? Long.compare(number, other.number)
          : Long.compare(timeNs, other.timeNs);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom rootRandom;
  private ThreadContext currentThread = new ThreadContext("");
  private long nowNs;
  private long wallClockOffsetNs;
  private long eventCount;

  Scheduler(long seed) {
    rootRandom = new SplittableRandom(seed);
  }

  /** Returns the sum of the steps of all wall clocks. */
  long getWallClockOffsetNs() {
    return wallClockOffsetNs;
  }

  void stepWallClocks(long stepNs) {
    wallClockOffsetNs += stepNs;
  }

  long getNowNs() {
    return nowNs;
  }

  RandomGenerator createRandom() {
    return rootRandom.split();
  }

  ThreadContext getCurrentThread() {
    return currentThread;
  }

  /** Returns the previous context, which the caller restores. */
  ThreadContext switchThread(ThreadContext thread) {
    ThreadContext previous = currentThread;
    currentThread = thread;
    return previous;
  }

  /** Events with equal times run in the order in which they were scheduled. */
  void schedule(long delayNs, Runnable action) {
    events.add(new Event(nowNs + Math.max(0, delayNs), eventCount++, action));
  }

  /** Returns false, with the time at {@code deadlineNs}, if no event is due until then. */
  boolean runNextEvent(long deadlineNs) {
    Event event = events.peek();
    if (event == null || event.timeNs > deadlineNs) {
      nowNs = deadlineNs;
      return false;
    }
    events.remove();
    nowNs = event.timeNs;
    event.action.run();
    return true;
  }
}
