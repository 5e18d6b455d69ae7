package dev.orderpipe.benchmarks.gateway;

import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.latency.LatencyReport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Open-loop load, timed from the intended send times. A request that is not accepted counts as
 * unanswered.
 */
final class LoadRun {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final String runId = Long.toHexString(System.nanoTime());
  private final AtomicInteger acceptedCount = new AtomicInteger();
  private final AtomicLongArray acceptTimesNs;
  private final int rate;
  private int sentCount;
  private long startNs;

  LoadRun(int rate, int seconds) {
    this.rate = rate;
    acceptTimesNs = new AtomicLongArray(rate * seconds);
  }

  /** Thread-safe. */
  void recordAcceptance(int index) {
    acceptTimesNs.set(index, System.nanoTime());
    acceptedCount.incrementAndGet();
  }

  @SuppressWarnings("ThreadPriorityCheck")
  void sendRequests(Driver driver) throws IOException {
    startNs = System.nanoTime();
    while (sentCount < acceptTimesNs.length()) {
      if (System.nanoTime() - startNs >= getSendTimeNs(sentCount)) {
        driver.sendRequest(new TestRequest(runId, sentCount++));
      } else {
        // Kernel threads on this core, such as those of the shared disk, must not wait for a time
        // slice.
        Thread.yield();
      }
      driver.pollAnswers();
    }
  }

  void awaitAnswers(Driver driver) throws IOException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (acceptedCount.get() < sentCount && System.nanoTime() < deadlineNs) {
      driver.pollAnswers();
    }
  }

  LatencyReport createReport(int startSecond, int endSecond) {
    LatencyRecorder recorder = new LatencyRecorder(startSecond, TIMEOUT, _ -> {});
    for (int index = 0; index < rate * endSecond; index++) {
      if (acceptTimesNs.get(index) == 0) {
        recorder.recordUnanswered(getSendTimeNs(index));
      } else {
        recorder.recordDecided(getSendTimeNs(index), acceptTimesNs.get(index) - startNs);
      }
    }
    return recorder.finishReport();
  }

  private long getSendTimeNs(int index) {
    return index * 1_000_000_000L / rate;
  }
}
