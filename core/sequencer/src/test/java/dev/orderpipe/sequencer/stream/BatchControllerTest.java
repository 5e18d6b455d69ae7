package dev.orderpipe.sequencer.stream;

import static dev.orderpipe.sequencer.stream.BatchController.MIN_INTERVAL_NS;
import static dev.orderpipe.sequencer.stream.BatchController.UNLOADED_DELAY_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchControllerTest {
  private static final Duration DELAY = Duration.ofMillis(2);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(10);
  private static final int SETTLING_ROUND_COUNT = 300;

  private final Simulation simulation = new Simulation(1);
  private final Clock clock = simulation.createProcess("leader").getClock();
  private BatchController controller = createController(Duration.ZERO, MAX_INTERVAL);
  private long commitIndex;

  @Test
  void followsDelayUpAndDown() {
    runRounds(SETTLING_ROUND_COUNT, DELAY, 2);
    assertThat(measureIntervalNs())
        .isCloseTo(2 * (DELAY.toNanos() - UNLOADED_DELAY_NS), withinPercentage(1));

    runRounds(SETTLING_ROUND_COUNT, DELAY, 0);
    assertThat(measureIntervalNs()).isEqualTo(MIN_INTERVAL_NS);
  }

  @Test
  void ignoresSlowestReplica() {
    runRounds(SETTLING_ROUND_COUNT, DELAY, 1);

    assertThat(measureIntervalNs()).isEqualTo(MIN_INTERVAL_NS);
  }

  @Test
  void limitsEffectOfOneStall() {
    runRounds(1, Duration.ofSeconds(1), 3);

    assertThat(measureIntervalNs()).isEqualTo(MIN_INTERVAL_NS);
  }

  @Test
  void boundsIntervalAndForgetsItInNextView() {
    runRounds(SETTLING_ROUND_COUNT, Duration.ofSeconds(1), 3);
    assertThat(measureIntervalNs()).isEqualTo(MAX_INTERVAL.toNanos());

    controller.startView();
    assertThat(measureIntervalNs()).isEqualTo(MIN_INTERVAL_NS);
  }

  @Test
  void slowMachineStartsViewWithLongIntervalAndHasHigherBound() {
    controller = createController(MAX_INTERVAL.multipliedBy(3), MAX_INTERVAL.multipliedBy(4));
    assertThat(measureIntervalNs()).isEqualTo(3 * MAX_INTERVAL.toNanos());

    runRounds(SETTLING_ROUND_COUNT, Duration.ofSeconds(1), 3);
    assertThat(measureIntervalNs()).isEqualTo(4 * MAX_INTERVAL.toNanos());
  }

  @Test
  void startsAFullOrCompletedRoundAfterTheMinimumInterval() {
    controller = createController(MAX_INTERVAL, MAX_INTERVAL);
    addRequests(BatchController.FULL_ROUND_BYTES - 1, 0);
    assertThat(measureIntervalNs()).isEqualTo(MAX_INTERVAL.toNanos());
    addRequests(1, 0);
    assertThat(measureIntervalNs()).isEqualTo(MIN_INTERVAL_NS);

    controller.recordEmptyQueues();
    assertThat(measureIntervalNs()).isEqualTo(MAX_INTERVAL.toNanos());
    controller.completeRound();
    assertThat(measureIntervalNs()).isEqualTo(MIN_INTERVAL_NS);
  }

  @Test
  void delaysEvenAFullRoundByTheMinimumInterval() {
    controller =
        new BatchController(
            new BatchController.Intervals(Duration.ZERO, DELAY, MAX_INTERVAL),
            new WindowSize(1, 4),
            clock,
            new Metrics());
    controller.startView();
    addRequests(BatchController.FULL_ROUND_BYTES, 0);
    assertThat(measureIntervalNs()).isEqualTo(DELAY.toNanos());
    assertThat(controller.getQueueingEndNs()).isEqualTo(controller.getNextRoundNs());

    controller.completeRound();
    assertThat(measureIntervalNs()).isEqualTo(MIN_INTERVAL_NS);
    assertThat(controller.getQueueingEndNs()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, false, true", "2, false, false", "1, true, false"})
  void skipsPacingOnlyForTheLoneRequestOfASoleClient(
      int sessionId, boolean hasRequestsInPipeline, boolean expected) {
    controller = createController(MAX_INTERVAL, MAX_INTERVAL);
    addRequests(1, 0);
    controller.recordEmptyQueues();

    controller.recordRequests(sessionId, 1, hasRequestsInPipeline, 0);

    assertThat(measureIntervalNs() == MIN_INTERVAL_NS).isEqualTo(expected);
  }

  @Test
  void signalsCongestionWhileABatchStaysInThePipeline() {
    assertThat(pollCongestion(10, 5, 1000)).isFalse();
    assertThat(pollCongestion(20, 9, 1020)).isFalse();
    assertThat(pollCongestion(30, 9, 1040)).isTrue();
    assertThat(pollCongestion(40, 35, 1060)).isFalse();
  }

  @Test
  void signalsCongestionWhileRequestsWaitAtTheLeader() {
    addRequests(1, 1000);
    assertThat(pollCongestion(10, 10, 1020)).isFalse();
    addRequests(1, 1030);
    assertThat(pollCongestion(20, 20, 1040)).isTrue();
    controller.recordEmptyQueues();
    assertThat(pollCongestion(30, 30, 1060)).isFalse();
  }

  private BatchController createController(Duration firstInterval, Duration maxInterval) {
    BatchController created =
        new BatchController(
            new BatchController.Intervals(firstInterval, /* min= */ Duration.ZERO, maxInterval),
            new WindowSize(1, 4),
            clock,
            new Metrics());
    created.startView();
    return created;
  }

  /** {@code delay} after each commit, {@code laggingCount} replicas report that they lack it. */
  private void runRounds(int roundCount, Duration delay, int laggingCount) {
    for (int round = 0; round < roundCount; round++) {
      controller.recordRound(clock.getMonotonicNs());
      simulation.runFor(Duration.ofMillis(30)); // The log's own delay must not count.
      controller.recordCommit(++commitIndex);
      simulation.runFor(delay);
      for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
        controller.recordProgress(
            replicaIndex, replicaIndex < laggingCount ? commitIndex - 1 : commitIndex);
      }
    }
  }

  private void addRequests(int recordBytes, long nowMillis) {
    controller.recordRequests(
        /* sessionId= */ 1,
        recordBytes,
        /* hasRequestsInPipeline= */ true,
        TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }

  private long measureIntervalNs() {
    controller.recordRound(clock.getMonotonicNs());
    return controller.getNextRoundNs() - clock.getMonotonicNs();
  }

  private boolean pollCongestion(long lastIndex, long appliedIndex, long nowMillis) {
    return controller.pollCongestion(
        lastIndex, appliedIndex, TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }
}
