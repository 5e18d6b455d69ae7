package dev.orderpipe.chaos;

import java.time.Duration;

/**
 * The load and the timing of every scenario.
 *
 * @param rate requests per second
 * @param warmUpSeconds load before the fault, which is checked but not measured
 * @param faultDuration how long a fault stays in effect after the cluster has reacted to it
 */
public record ChaosSettings(int rate, int warmUpSeconds, Duration faultDuration) {
  public ChaosSettings {
    if (rate < 1 || warmUpSeconds < 0 || faultDuration.isNegative()) {
      throw new IllegalArgumentException(
          "the rate (%d) must be positive, and the warm-up (%d s) and fault duration (%d s) not negative"
              .formatted(rate, warmUpSeconds, faultDuration.toSeconds()));
    }
  }
}
