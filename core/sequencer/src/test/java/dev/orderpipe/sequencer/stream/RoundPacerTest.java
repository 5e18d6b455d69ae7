package dev.orderpipe.sequencer.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** At two nodes per core, the interval equals the delay. */
class RoundPacerTest {
  private static final Duration DELAY = Duration.ofMillis(2);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(10);
  private static final int SETTLING_ROUND_COUNT = 300;

  private final Simulation simulation = new Simulation(1);
  private final Clock clock = simulation.createProcess("leader").getClock();
  private RoundPacer pacer = createPacer(Duration.ZERO, MAX_INTERVAL);
  private long lastIndex;

  @Test
  void followsDelayUpAndDown() {
    runRounds(SETTLING_ROUND_COUNT, DELAY, 2);
    assertThat(measureIntervalNs()).isCloseTo(DELAY.toNanos(), withinPercentage(1));

    runRounds(SETTLING_ROUND_COUNT, DELAY, 0);
    assertThat(measureIntervalNs()).isZero();
  }

  @Test
  void ignoresSlowestReplica() {
    runRounds(SETTLING_ROUND_COUNT, DELAY, 1);

    assertThat(measureIntervalNs()).isZero();
  }

  @Test
  void limitsEffectOfOneStall() {
    runRounds(1, Duration.ofSeconds(1), 3);

    assertThat(measureIntervalNs()).isLessThan(100_000);
  }

  @Test
  void boundsIntervalAndForgetsItInNextView() {
    runRounds(SETTLING_ROUND_COUNT, Duration.ofSeconds(1), 3);
    assertThat(measureIntervalNs()).isEqualTo(MAX_INTERVAL.toNanos());

    pacer.restartAfter(lastIndex);
    assertThat(measureIntervalNs()).isZero();
  }

  @Test
  void slowMachineStartsViewWithLongIntervalAndHasHigherBound() {
    pacer = createPacer(MAX_INTERVAL.multipliedBy(3), MAX_INTERVAL.multipliedBy(4));
    pacer.restartAfter(lastIndex);
    assertThat(measureIntervalNs()).isEqualTo(3 * MAX_INTERVAL.toNanos());

    runRounds(SETTLING_ROUND_COUNT, Duration.ofSeconds(1), 3);
    assertThat(measureIntervalNs()).isEqualTo(4 * MAX_INTERVAL.toNanos());
  }

  private RoundPacer createPacer(Duration firstInterval, Duration maxInterval) {
    return new RoundPacer(
        new RoundPacing(1, firstInterval, maxInterval), new WindowSize(1, 4), clock, new Metrics());
  }

  /** {@code delay} after each round, {@code laggingCount} replicas report that they lack it. */
  private void runRounds(int roundCount, Duration delay, int laggingCount) {
    for (int round = 0; round < roundCount; round++) {
      pacer.recordRound(++lastIndex, clock.getMonotonicNs());
      simulation.runFor(delay);
      for (int slot = 0; slot < NodeId.GROUP_SIZE; slot++) {
        pacer.recordProgress(slot, slot < laggingCount ? lastIndex - 1 : lastIndex);
      }
    }
  }

  private long measureIntervalNs() {
    pacer.recordRound(++lastIndex, clock.getMonotonicNs());
    return pacer.getNextRoundNs() - clock.getMonotonicNs();
  }
}
