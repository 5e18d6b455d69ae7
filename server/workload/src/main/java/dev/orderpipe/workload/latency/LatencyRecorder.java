package dev.orderpipe.workload.latency;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Collects latencies, measured from the intended send time. Requests must be recorded in the order
 * of that time, so that one histogram serves every second. Times count from the start of the run.
 */
public final class LatencyRecorder {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int SECONDS_PER_MINUTE = 60;
  private static final long MAX_LATENCY_MICROS = 3_600_000_000L;

  private final int warmUpSeconds;
  private final long timeoutNs;
  private final Consumer<SecondReport> listener;
  private final List<SecondReport> seconds = new ArrayList<>();
  private final List<Percentiles> minutes = new ArrayList<>();
  private final Histogram secondLatencies = createHistogram();
  private final Histogram minuteLatencies = createHistogram();
  private final Histogram runLatencies = createHistogram();
  private final Histogram runDecidedLatencies = createHistogram();

  private @Nullable Consumer<SecondHistogram> histogramListener;
  private int secondIndex;
  private long refusedCount;
  private long unansweredCount;
  private long lastDecisionTimeNs;
  private long slowestSendOffsetNs;

  /**
   * Creates a recorder.
   *
   * @param timeout the latency attributed to a refused or unanswered request
   * @param listener receives each second when it is complete, those of the warm-up too
   */
  public LatencyRecorder(int warmUpSeconds, Duration timeout, Consumer<SecondReport> listener) {
    this.warmUpSeconds = warmUpSeconds;
    this.timeoutNs = timeout.toNanos();
    this.listener = listener;
  }

  /** Returns a recorder with the same warm-up and timeout, and no listener. */
  public LatencyRecorder createEmptyCopy() {
    return new LatencyRecorder(warmUpSeconds, Duration.ofNanos(timeoutNs), _ -> {});
  }

  public PartitionSeries createPartitionSeries() {
    return new PartitionSeries(warmUpSeconds);
  }

  /** The listener receives each measured second when it is complete. */
  public void setHistogramListener(Consumer<SecondHistogram> newListener) {
    histogramListener = newListener;
  }

  /** Adds a second of another recorder. Its number counts from the start of this run. */
  public void recordHistogram(SecondHistogram histogram) {
    completeSecondsBefore(histogram.second() * SECOND_NS);
    secondLatencies.add(histogram.decodeLatencies());
    refusedCount += histogram.refusedCount();
    unansweredCount += histogram.unansweredCount();
  }

  /** A decision that arrives after the timeout counts as unanswered. */
  public void recordDecided(long sendTimeNs, long decisionTimeNs) {
    if (decisionTimeNs - sendTimeNs > timeoutNs) {
      recordUnanswered(sendTimeNs);
      return;
    }
    completeSecondsBefore(sendTimeNs);
    long latencyMicros = toRecordedMicros(decisionTimeNs - sendTimeNs);
    if (latencyMicros > secondLatencies.getMaxValue()) {
      slowestSendOffsetNs = sendTimeNs % SECOND_NS;
    }
    secondLatencies.recordValue(latencyMicros);
    lastDecisionTimeNs = Math.max(lastDecisionTimeNs, decisionTimeNs);
  }

  public void recordRefused(long sendTimeNs) {
    completeSecondsBefore(sendTimeNs);
    refusedCount++;
  }

  public void recordUnanswered(long sendTimeNs) {
    completeSecondsBefore(sendTimeNs);
    unansweredCount++;
  }

  /** Completes the last second. Nothing may be recorded afterwards. */
  public LatencyReport finishReport() {
    completeSecond();
    long endTimeNs = Math.max(lastDecisionTimeNs, secondIndex * SECOND_NS);
    double measuredSeconds = Math.max(1, endTimeNs / 1e9 - warmUpSeconds);
    return new LatencyReport(
        seconds,
        minutes,
        Percentiles.of(runLatencies),
        Percentiles.of(runDecidedLatencies),
        Math.round(runDecidedLatencies.getTotalCount() / measuredSeconds));
  }

  private void completeSecondsBefore(long sendTimeNs) {
    while (sendTimeNs >= (secondIndex + 1) * SECOND_NS) {
      completeSecond();
    }
  }

  private void completeSecond() {
    int second = secondIndex++ - warmUpSeconds;
    long decidedCount = secondLatencies.getTotalCount();
    if (second >= 0) {
      runDecidedLatencies.add(secondLatencies);
      publishHistogram(second);
    }
    long lateCount = refusedCount + unansweredCount;
    if (lateCount > 0) {
      secondLatencies.recordValueWithCount(toRecordedMicros(timeoutNs), lateCount);
    }
    SecondReport report =
        new SecondReport(
            second,
            decidedCount,
            refusedCount,
            unansweredCount,
            Percentiles.of(secondLatencies),
            slowestSendOffsetNs);
    if (second >= 0) {
      runLatencies.add(secondLatencies);
      seconds.add(report);
      addSecondToMinute();
    }
    secondLatencies.reset();
    refusedCount = 0;
    unansweredCount = 0;
    listener.accept(report);
  }

  private void addSecondToMinute() {
    minuteLatencies.add(secondLatencies);
    if (seconds.size() % SECONDS_PER_MINUTE == 0) {
      minutes.add(Percentiles.of(minuteLatencies));
      minuteLatencies.reset();
    }
  }

  private void publishHistogram(int second) {
    if (histogramListener != null) {
      String latencies = SecondHistogram.encodeLatencies(secondLatencies);
      histogramListener.accept(
          new SecondHistogram(second, refusedCount, unansweredCount, latencies));
    }
  }

  private static long toRecordedMicros(long latencyNs) {
    return Math.min(latencyNs / 1000, MAX_LATENCY_MICROS);
  }

  private static Histogram createHistogram() {
    return new Histogram(MAX_LATENCY_MICROS, 3);
  }
}
