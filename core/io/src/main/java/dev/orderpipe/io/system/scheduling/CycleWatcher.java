package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.LongCycleLog;

/**
 * Finds the delays of a polling thread, and their causes. It reads the kernel's counters at most
 * once per millisecond, between two cycles. See journal/long-cycles.md.
 */
public final class CycleWatcher implements AutoCloseable {
  private final ThreadUsageReader reader = new ThreadUsageReader();
  private final LongCycleLog log;
  private final Clock clock;
  private ThreadUsage previous = new ThreadUsage();
  private ThreadUsage current = new ThreadUsage();
  private long stepStartNs;
  private long longestStepNs;
  private long idleNs;
  private long idleCount;

  public CycleWatcher(LongCycleLog log, Clock clock) {
    this.log = log;
    this.clock = clock;
    reader.readUsage(previous);
    stepStartNs = clock.getMonotonicNs();
    previous.timeNs = stepStartNs;
  }

  /** Ends a period in which the thread did not look at its sockets. */
  public void endStep(long nowNs) {
    longestStepNs = Math.max(longestStepNs, nowNs - stepStartNs);
    stepStartNs = nowNs;
    if (longestStepNs >= LongCycleLog.MIN_DURATION_NS) {
      sampleIfDue();
    }
  }

  /** Ends a blocking wait for work. Only the time after its deadline is a delay. */
  public void endWait(long deadlineNs, long nowNs) {
    long idleEndNs = Math.clamp(deadlineNs, stepStartNs, nowNs);
    idleNs += idleEndNs - stepStartNs;
    idleCount++;
    stepStartNs = idleEndNs;
    endStep(nowNs);
  }

  /** Must follow {@link #endStep}. */
  public void sampleIfDue() {
    if (stepStartNs - previous.timeNs < LongCycleLog.MIN_DURATION_NS) {
      return;
    }
    reader.readUsage(current);
    current.timeNs = stepStartNs;
    current.sleepCount -= idleCount;
    previous.timeNs += idleNs;
    // A wait for a core after a datagram's wake-up looks like idle time, but the kernel counts it.
    long delayNs = Math.max(longestStepNs, current.runQueueNs - previous.runQueueNs);
    if (delayNs >= LongCycleLog.MIN_DURATION_NS) {
      log.recordDelay(clock.getEpochMicros(), current.explainDelay(previous, delayNs), delayNs);
    }
    ThreadUsage recycled = previous;
    previous = current;
    current = recycled;
    longestStepNs = 0;
    idleNs = 0;
  }

  @Override
  public void close() {
    reader.close();
  }
}
