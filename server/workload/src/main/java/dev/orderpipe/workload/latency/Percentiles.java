package dev.orderpipe.workload.latency;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A latency distribution. All values are 0 if it is empty. */
public record Percentiles(long p50Micros, long p99Micros, long p999Micros, long maxMicros) {
  static Percentiles of(Histogram latenciesMicros) {
    return new Percentiles(
        latenciesMicros.getValueAtPercentile(50),
        latenciesMicros.getValueAtPercentile(99),
        latenciesMicros.getValueAtPercentile(99.9),
        latenciesMicros.getMaxValue());
  }

  public String formatText() {
    return String.format(
        Locale.ROOT,
        "p50 %6.2f ms   p99 %6.2f ms   p99.9 %6.2f ms   max %6.2f ms",
        p50Micros / 1e3,
        p99Micros / 1e3,
        p999Micros / 1e3,
        maxMicros / 1e3);
  }
}
