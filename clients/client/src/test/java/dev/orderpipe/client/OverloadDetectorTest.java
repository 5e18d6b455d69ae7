package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of 20 equal sessions, in steps of 1 ms. Rates are the session's requests per step. */
class OverloadDetectorTest {
  private static final long STEP_NS = 1_000_000;
  private static final int NEVER = -1;
  private static final int PEAK = 20;
  private static final int CAPACITY = 60;

  private final OverloadDetector detector = new OverloadDetector(Duration.ofSeconds(1));
  private final ArrayDeque<Long> queueTimesNs = new ArrayDeque<>();
  private long nowNs;
  private long sequence = 1;
  private int sessionCount = 20;

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 10})
  void slowdownWithinTheDelayLimitRefusesNothing(int slowCapacity) {
    warmUp();
    assertThat(findOverloadStart(950, PEAK, slowCapacity)).isEqualTo(NEVER);
    assertThat(findOverloadStart(2000, PEAK, CAPACITY)).isEqualTo(NEVER);
  }

  @Test
  void lastingSlowdownIsAnOverloadAtTheDelayLimit() {
    warmUp();
    assertThat(findOverloadStart(5000, PEAK, PEAK / 2)).isBetween(2000, 2010);
    assertThat(detector.isSaturated()).isFalse();
  }

  @Test
  void everySurgeIsAnOverloadWithinATenthOfTheDelayLimit() {
    for (int round = 0; round < 3; round++) {
      warmUp();
      assertThat(detector.isOverloaded()).isFalse();
      assertThat(findOverloadStart(3000, 3 * CAPACITY, CAPACITY)).isBetween(60, 90);
      assertThat(detector.isOverloaded()).isTrue();
      assertThat(detector.isSaturated()).isTrue();
    }
  }

  @Test
  void aStallDuringASurgeDoesNotRestartItsDetection() {
    warmUp();
    assertThat(findOverloadStart(50, 3 * CAPACITY, CAPACITY)).isEqualTo(NEVER);
    assertThat(findOverloadStart(15, 3 * CAPACITY, 0)).isEqualTo(NEVER);

    assertThat(findOverloadStart(1000, 3 * CAPACITY, CAPACITY)).isBetween(0, 55);
  }

  @Test
  void overloadOutlastsAFastMomentOfThePartition() {
    warmUp();
    findOverloadStart(200, 3 * CAPACITY, CAPACITY);

    findOverloadStart(300, 3 * CAPACITY, 3 * CAPACITY);
    assertThat(detector.isOverloaded()).isTrue();
    findOverloadStart(20, PEAK, CAPACITY);
    assertThat(detector.isOverloaded()).isFalse();
  }

  @Test
  void anEarlierBulkLoadHidesNoSurge() {
    assertThat(findOverloadStart(1000, 3 * CAPACITY, 3 * CAPACITY)).isEqualTo(NEVER);
    sessionCount = 60;
    warmUp();
    warmUp();
    assertThat(findOverloadStart(1000, 3 * CAPACITY, CAPACITY)).isBetween(60, 90);
  }

  @Test
  void surgingEndsWithTheLoadOrThePartitionsSpeed() {
    warmUp();
    findOverloadStart(200, 3 * CAPACITY, CAPACITY);
    assertThat(detector.isSurging()).isTrue();

    findOverloadStart(100, 3 * CAPACITY, CAPACITY / 2);
    assertThat(detector.isSurging()).isFalse();
    findOverloadStart(100, 3 * CAPACITY, CAPACITY);
    assertThat(detector.isSurging()).isTrue();
    findOverloadStart(30, PEAK, CAPACITY);
    assertThat(detector.isSurging()).isFalse();
  }

  @Test
  void surgeIsDetectedAlthoughTheRepliesArriveInBursts() {
    warmUp();

    for (int roundTrip = 0; roundTrip < 10; roundTrip++) {
      findOverloadStart(1, 3 * CAPACITY, 30 * CAPACITY);
      findOverloadStart(29, 3 * CAPACITY, 0);
    }

    assertThat(detector.isOverloaded()).isTrue();
  }

  @Test
  void aSlowdownInTheSecondSecondOfAHighLoadIsNoSurge() {
    assertThat(findOverloadStart(700, 1, CAPACITY)).isEqualTo(NEVER);
    assertThat(findOverloadStart(1000, CAPACITY, CAPACITY)).isEqualTo(NEVER);
    assertThat(findOverloadStart(250, CAPACITY, CAPACITY / 2)).isEqualTo(NEVER);
  }

  @Test
  void riseOfTheLoadWithinTheCapacityIsNoSurge() {
    warmUp();

    assertThat(findOverloadStart(2000, 20 * PEAK, 20 * PEAK)).isEqualTo(NEVER);
  }

  @Test
  void shortBurstIsNoSurge() {
    warmUp();
    assertThat(findOverloadStart(50, 10 * CAPACITY, CAPACITY)).isEqualTo(NEVER);
    assertThat(findOverloadStart(2000, PEAK, CAPACITY)).isEqualTo(NEVER);
  }

  @Test
  void newPeakDuringASlowdownIsNoSurge() {
    warmUp();
    assertThat(findOverloadStart(500, 2 * PEAK, PEAK / 2)).isEqualTo(NEVER);
  }

  @Test
  void slowStartIsNoSurge() {
    assertThat(findOverloadStart(900, PEAK, PEAK / 4)).isEqualTo(NEVER);
  }

  /** After a failover all sessions get equal rates, which the busiest one's load exceeds. */
  @Test
  void otherSessionsBacklogsAreNoSurge() {
    warmUp();
    sessionCount = 100;
    assertThat(findOverloadStart(500, PEAK, PEAK / 2)).isEqualTo(NEVER);
  }

  private void warmUp() {
    assertThat(findOverloadStart(5000, PEAK, CAPACITY)).isEqualTo(NEVER);
  }

  /** Runs all steps, and returns the first one in which the backlog was to be refused. */
  private int findOverloadStart(int stepCount, int offeredRate, int capacity) {
    int startStep = NEVER;
    for (int step = 0; step < stepCount; step++, nowNs += STEP_NS) {
      for (int i = 0; i < offeredRate; i++) {
        detector.recordOffer();
        long delayNs = queueTimesNs.isEmpty() ? 0 : nowNs - queueTimesNs.getFirst();
        if (detector.pollOverloadStart(delayNs, nowNs)) {
          queueTimesNs.clear();
          startStep = startStep == NEVER ? step : startStep;
        }
        if (detector.isOverloaded() && queueTimesNs.size() >= 10 * CAPACITY) {
          detector.recordRefusal();
        } else {
          queueTimesNs.add(nowNs);
        }
      }
      for (int i = 0; i < capacity && queueTimesNs.poll() != null; i++) {
        detector.recordTransmission(1);
        sequence += sessionCount;
        detector.recordSequence(sequence);
      }
    }
    return startStep;
  }
}
