package dev.orderpipe.workload.generator;

/**
 * Once per period, all gateways together send at {@code rateFactor} times the mean rate for {@code
 * durationMs}. The rest of the period is slower, so the mean rate is exact.
 *
 * @param aligned whether a burst starts its period, also in concurrent runs, instead of having a
 *     random offset
 */
public record Bursts(int periodMs, int durationMs, int rateFactor, boolean aligned) {
  public Bursts(int periodMs, int durationMs, int rateFactor) {
    this(periodMs, durationMs, rateFactor, /* aligned= */ false);
  }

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
