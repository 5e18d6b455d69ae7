package dev.orderpipe.workload.generator;

/**
 * Once per period, at a random offset, all gateways together send at {@code rateFactor} times the
 * mean rate for {@code durationMs}. The rest of the period is slower, so the mean rate is exact.
 */
public record Bursts(int periodMs, int durationMs, int rateFactor) {
  public Bursts {
    if (durationMs < 1 || rateFactor < 1 || durationMs * rateFactor >= periodMs) {
      throw new IllegalArgumentException(
          "durationMs=%d times rateFactor=%d must be positive and below periodMs=%d"
              .formatted(durationMs, rateFactor, periodMs));
    }
    if (1000 % periodMs != 0) {
      throw new IllegalArgumentException("periodMs=" + periodMs + " must divide one second");
    }
  }
}
