package dev.orderpipe.client;

import static dev.orderpipe.client.SimulatedGatewayFixture.PROCESS_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.simulatedio.NetworkConditions;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests reach the log once and in order. All times are simulated. */
class GatewayDeliveryTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final FakePartition partition;
  private final SimulatedGatewayFixture client;

  GatewayDeliveryTest() throws IOException {
    partition = SimulatedGatewayFixture.startPartition(simulation, 0);
    client =
        new SimulatedGatewayFixture(
            simulation, FakePartition.createAccess(1, partition), GatewaySettings.DEFAULT);
  }

  @Test
  void closedLoopWaitsForNoTimer() {
    for (int count = 1; count <= 20; count++) {
      client.submitDeposit();
      assertThat(client.gateway.getNextDeadlineNs())
          .isLessThanOrEqualTo(client.process.getClock().getMonotonicNs());
      assertDeliveredInOrder(count);
    }
  }

  @Test
  void steadyLoadSharesDatagrams() {
    network.setConditions(
        NetworkConditions.RELIABLE.withLatency(ofNanos(500_000), ofNanos(500_000)));
    for (int i = 0; i < 1000; i++) {
      client.submitDeposit();
      simulation.runFor(ofNanos(50_000));
    }
    assertDeliveredInOrder(1000);
    // 50 round trips of 1 ms, with at most 8 datagrams each.
    assertThat(partition.requestMessageCount).isLessThan(400);
  }

  @Test
  void allQueuedBatchesLeaveAfterOneCoalescingDelay() {
    Arrays.fill(partition.replyReasons, null);
    client.submitDeposit();
    simulation.runFor(ofNanos(10_000));
    client.submitDeposits(FakePartition.CREDIT - 1);
    simulation.runUntil(() -> partition.records.size() > 1, ofMillis(5));
    simulation.runFor(ofNanos(200_000));
    assertThat(partition.records).hasSize(FakePartition.CREDIT);
  }

  @Test
  void shortBatchesFillTheirDatagramsWhileTheLeaderIsSlow() throws IOException {
    SimulatedGatewayFixture busy =
        new SimulatedGatewayFixture(
            simulation,
            FakePartition.createAccess(1, /* gatewayCount= */ 200, List.of(partition)),
            GatewaySettings.DEFAULT);
    Arrays.fill(partition.replyReasons, null);
    int transmissionCount = 0;
    for (int i = 0; i < 100; i++) {
      int recordCount = partition.records.size();
      busy.submitDeposits(3);
      simulation.runFor(ofMillis(6));
      transmissionCount += partition.records.size() > recordCount ? 1 : 0;
    }
    assertThat(partition.records).hasSizeGreaterThan(250);
    assertThat(transmissionCount).isLessThan(50);
  }

  @Test
  void zeroCoalescingDelaySendsEachRequestAlone() throws IOException {
    SimulatedGatewayFixture eager =
        new SimulatedGatewayFixture(
            simulation,
            FakePartition.createAccess(1, partition),
            GatewaySettings.DEFAULT.withMaxCoalescingDelay(Duration.ZERO));
    for (int i = 0; i < 100; i++) {
      eager.submitDeposit();
      simulation.runFor(ofNanos(50_000));
    }
    simulation.runFor(ofMillis(1));
    assertThat(partition.requestMessageCount).isEqualTo(100);
  }

  @Test
  void survivesLossDuplicationAndReordering() {
    network.setConditions(
        NetworkConditions.RELIABLE
            .withLoss(0.2)
            .withDuplication(0.2)
            .withReordering(0.2, ofMillis(20)));
    client.submitDeposits(2000);
    assertDeliveredInOrder(2000);
  }

  @Test
  void sendsAtMostOneWindowBeyondTheOldestUnansweredRequest() {
    Arrays.fill(partition.replyReasons, null);
    client.submitDeposits(Limits.SESSION_WINDOW + 10);
    simulation.runFor(ofMillis(500));
    assertThat(partition.records)
        .hasSizeBetween(
            WindowController.MIN_ALLOWANCE - RequestBatch.MAX_REQUESTS,
            WindowController.MIN_ALLOWANCE);

    Arrays.fill(partition.replyReasons, Reason.OK);
    assertDeliveredInOrder(Limits.SESSION_WINDOW + 10);
  }

  @Test
  void repeatsALostLastRequest() {
    network.setOutboundLoss(PROCESS_NAME, 1);
    client.submitDeposit();
    simulation.runFor(ofMillis(1));
    network.heal();
    assertDeliveredInOrder(1);
  }

  @Test
  void leavesARouteThatPassesOnlyShortDatagrams() {
    network.setFilter((_, target, data) -> !target.equals("p0-sequencer-1") || data.length < 600);
    client.submitDeposits(200);
    simulation.runFor(ofMillis(500));

    assertThat(client.countResults(Reason.OK)).isEqualTo(200);
    assertDeliveredInOrder(200);
  }

  @Test
  void resendsToANewLeader() {
    network.isolate("p0-sequencer-1");
    client.submitDeposits(100);
    partition.electNextLeader();
    assertDeliveredInOrder(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"p0-sequencer-2", "p0-sequencer-3"})
  void sendsThroughTheOnlyReachableFollower(String unreachableFollower) {
    network.partition(PROCESS_NAME, "p0-sequencer-1");
    network.partition(PROCESS_NAME, unreachableFollower);
    client.submitDeposits(500);
    assertDeliveredInOrder(500);
  }

  @Test
  void needsEqualRepliesFromTwoReplicas() {
    partition.replyReasons[0] = Reason.OVERFLOW;
    partition.replyReasons[2] = null;
    client.submitDeposit();
    simulation.runFor(ofMillis(200));
    assertThat(client.results).isEmpty();

    partition.replyReasons[0] = Reason.OK;
    assertDeliveredInOrder(1);
  }

  @Test
  void combinesNoRepliesOfDifferentEpochs() {
    partition.replyEpochs[0] = 2;
    partition.replyReasons[2] = null;
    client.submitDeposit();
    simulation.runFor(ofMillis(200));
    assertThat(client.results).isEmpty();

    partition.replyEpochs[1] = 2;
    assertDeliveredInOrder(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void silentReplyReplicaDelaysNoAnswer(int replicaIndex) {
    partition.replyReasons[replicaIndex] = null;
    client.submitDeposit();
    simulation.runFor(ofMillis(2));
    assertThat(client.countResults(Reason.OK)).isEqualTo(1);
  }

  @Test
  void sparseRequestsCauseNoMoreProbesThanSilence() {
    partition.probeCount = 0;
    simulation.runFor(Duration.ofSeconds(4));
    int idleProbeCount = partition.probeCount;
    partition.probeCount = 0;
    for (int i = 0; i < 40; i++) {
      client.submitDeposit();
      simulation.runFor(ofMillis(100));
    }
    assertThat(partition.probeCount).isLessThanOrEqualTo(idleProbeCount + NodeId.GROUP_SIZE);
  }

  @Test
  void stalledPartitionDelaysNoOther() throws IOException {
    FakePartition second = SimulatedGatewayFixture.startPartition(simulation, 1);
    SimulatedGatewayFixture both =
        new SimulatedGatewayFixture(
            simulation, FakePartition.createAccess(1, partition, second), GatewaySettings.DEFAULT);
    Arrays.fill(partition.replyReasons, null);
    LongStream.rangeClosed(1, 100)
        .forEach(account -> both.submit(new Request().setAccountQuery(account)));
    simulation.runFor(ofMillis(10));

    assertThat(partition.records).isNotEmpty();
    assertThat(both.results)
        .hasSize(100 - partition.records.size())
        .extracting(Result::getPartition)
        .containsOnly(1);
  }

  private void assertDeliveredInOrder(int count) {
    simulation.runUntil(() -> client.results.size() == count, Duration.ofSeconds(10));
    List<Long> numbers = LongStream.rangeClosed(1, count).boxed().toList();
    assertThat(client.resultTags).isEqualTo(numbers);
    assertThat(client.countResults(Reason.OK)).isEqualTo(count);
    assertThat(client.results).map(Result::getSequence).isEqualTo(numbers);
    assertThat(partition.records)
        .map(record -> new RequestReader().wrap(record, 0).getAmount())
        .isEqualTo(numbers);
  }
}
