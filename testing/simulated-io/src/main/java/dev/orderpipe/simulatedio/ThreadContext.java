package dev.orderpipe.simulatedio;

import java.util.ArrayList;
import java.util.List;

/**
 * The state of one simulated thread. Its code runs within one event, so a blocking call returns at
 * once and records here how long it would have taken.
 */
final class ThreadContext {
  /** Unwinds a worker job whose process has crashed. */
  static final class ProcessCrashedError extends Error {
    private static final long serialVersionUID = 1;
  }

  private static final int UNLIMITED = -1;

  private final String processName;
  private final List<SimulatedDisk> usedDisks = new ArrayList<>();
  private long blockedNs;
  private int mutationsUntilCrash = UNLIMITED;

  ThreadContext(String processName) {
    this.processName = processName;
  }

  String getProcessName() {
    return processName;
  }

  void addBlockedNs(long durationNs) {
    blockedNs += durationNs;
  }

  long takeBlockedNs() {
    long result = blockedNs;
    blockedNs = 0;
    return result;
  }

  void recordDiskUse(SimulatedDisk disk) {
    if (!usedDisks.contains(disk)) {
      usedDisks.add(disk);
    }
  }

  boolean isDiskStalled() {
    return usedDisks.stream().anyMatch(SimulatedDisk::isStalled);
  }

  long sampleDiskLatencyNs() {
    long latencyNs = 0;
    for (SimulatedDisk disk : usedDisks) {
      latencyNs = Math.max(latencyNs, disk.sampleLatencyNs());
    }
    return latencyNs;
  }

  void crashAfterMutations(int mutationCount) {
    mutationsUntilCrash = mutationCount;
  }

  /** Precedes every change to a disk, so that a crash can fall between any two of them. */
  void passCrashPoint() {
    if (mutationsUntilCrash == 0) {
      throw new ProcessCrashedError();
    }
    if (mutationsUntilCrash != UNLIMITED) {
      mutationsUntilCrash--;
    }
  }
}
