package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.LongCycle;

/** A reading of the cumulative counters that explain where a thread's time went. */
public final class ThreadUsage {
  /** A fault costs 0.25 us, and 20 us if the hypervisor has not backed the page. */
  private static final long PAGE_FAULT_NS = 10_000;

  public long timeNs;
  public long cpuNs;
  public long runQueueNs;
  public long pageFaultCount;
  public long diskReadCount;

  /** The number of times that the thread blocked, apart from waiting for work. */
  public long sleepCount;

  public long collectionCount;
  public long compilationMs;

  /** Returns the main cause of a delay of {@code delayNs} between {@code start} and this. */
  public LongCycle.Cause explainDelay(ThreadUsage start, long delayNs) {
    long queuedNs = runQueueNs - start.runQueueNs;
    // The thread may have run during all of the interval's other time.
    long runningNs =
        Math.max(0, cpuNs - start.cpuNs - Math.max(0, timeNs - start.timeNs - delayNs));
    long otherNs = delayNs - queuedNs - (cpuNs - start.cpuNs);
    if (collectionCount != start.collectionCount) {
      return LongCycle.Cause.COLLECTOR;
    } else if (queuedNs > Math.max(runningNs, otherNs)) {
      return LongCycle.Cause.RUN_QUEUE;
    } else if (runningNs >= otherNs) {
      return explainRunningTime(start, delayNs);
    } else if (sleepCount <= start.sleepCount) {
      return LongCycle.Cause.STEAL;
    }
    return diskReadCount != start.diskReadCount ? LongCycle.Cause.DISK : LongCycle.Cause.BLOCKED;
  }

  private LongCycle.Cause explainRunningTime(ThreadUsage start, long delayNs) {
    if ((pageFaultCount - start.pageFaultCount) * PAGE_FAULT_NS >= delayNs / 4) {
      return LongCycle.Cause.PAGE_FAULTS;
    }
    return compilationMs != start.compilationMs
        ? LongCycle.Cause.COMPILER
        : LongCycle.Cause.COMPUTATION;
  }
}
