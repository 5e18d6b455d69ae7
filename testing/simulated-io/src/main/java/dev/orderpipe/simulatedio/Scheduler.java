package dev.orderpipe.simulatedio;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Simulated time, the event queue and the root of all random generators. */
final class Scheduler {
  private final EventQueue events = new EventQueue();
  private final SplittableRandom rootRandom;
  private ThreadContext currentThread = new ThreadContext("");
  private long nowNs;
  private long wallClockOffsetNs;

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
    events.addEvent(nowNs + Math.max(0, delayNs), action);
  }

  /** Returns false, with the time at {@code deadlineNs}, if no event is due until then. */
  boolean runNextEvent(long deadlineNs) {
    if (events.isEmpty() || events.getFirstTimeNs() > deadlineNs) {
      nowNs = deadlineNs;
      return false;
    }
    nowNs = events.getFirstTimeNs();
    events.removeFirstAction().run();
    return true;
  }
}
