package dev.orderpipe.client;

import static dev.orderpipe.client.OverloadDetector.MIN_REFUSING_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.KnownIssue;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadDetectorTest {
  private final OverloadDetector detector = new OverloadDetector(Duration.ofNanos(1000));

  @Test
  void shrinkingBacklogMayReachTheFullDelay() {
    assertThat(findFirstRefusedDelay(timeNs -> 5000 - timeNs)).isEqualTo(1001);
  }

  @Test
  void growingBacklogGetsAShorterLimit() {
    assertThat(findFirstRefusedDelay(timeNs -> timeNs)).isEqualTo(301);
  }

  @Test
  void secondStallIsNotContinuedGrowth() {
    assertThat(findFirstRefusedDelay(timeNs -> (timeNs < 600 ? 5000 : 9000) - timeNs))
        .isEqualTo(1001);
  }

  @Test
  void shortestLimitAppliesUntilRefusalsEnd() {
    assertThat(detector.checkOverload(2000, 1001, MIN_REFUSING_SIZE)).isTrue();
    assertThat(detector.checkOverload(2500, 51, MIN_REFUSING_SIZE)).isTrue();
    assertThat(detector.checkOverload(2600, 50, MIN_REFUSING_SIZE)).isFalse();
    assertThat(detector.checkOverload(3500, 1000, MIN_REFUSING_SIZE)).isFalse();
  }

  @Test
  void coalescingDelayDoesNotSustainRefusals() {
    assertThat(detector.checkOverload(2000, 1001, 1)).isTrue();
    assertThat(detector.checkOverload(2500, 100, MIN_REFUSING_SIZE - 1)).isFalse();
  }

  /** The cluster serves half of the load for 80% of the delay limit, and then recovers. */
  @Test
  void slowdownWithinTheDelayLimitRefusesNothing() {
    for (int timeNs = 0; timeNs < 800; timeNs++) {
      assertThat(detector.checkOverload(timeNs, timeNs / 2, timeNs / 2)).isFalse();
    }
  }

  /** The cluster serves a tenth of the load for half of the delay limit, and then recovers. */
  @Test
  @KnownIssue(
      cause = "until it ends, it equals an overload in which a new request would wait too long",
      failure = "refuses during the slowdown")
  void severeSlowdownWithinTheDelayLimitRefusesNothing() {
    for (int timeNs = 0; timeNs < 500; timeNs++) {
      assertThat(detector.checkOverload(timeNs, timeNs * 9L / 10, timeNs * 9 / 10))
          .as("refuses during the slowdown")
          .isFalse();
    }
  }

  /** A request that arrives at time t is served at t / servedFraction. */
  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.5, 0.7, 0.9})
  void lastingOverloadIsRefusedOnceANewRequestWouldExceedTheDelayLimit(double servedFraction) {
    int timeNs = 0;
    while (!detector.checkOverload(timeNs, Math.round(timeNs * (1 - servedFraction)), timeNs)) {
      timeNs++;
    }
    assertThat(timeNs / servedFraction - timeNs).isBetween(990.0, 1050.0);
  }

  /** The oldest request was queued at time 0. */
  private int findFirstRefusedDelay(IntUnaryOperator sizesByTime) {
    int timeNs = 0;
    while (!detector.checkOverload(timeNs, timeNs, sizesByTime.applyAsInt(timeNs))) {
      timeNs++;
    }
    return timeNs;
  }
}
