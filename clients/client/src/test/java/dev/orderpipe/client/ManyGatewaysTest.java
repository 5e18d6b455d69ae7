package dev.orderpipe.client;

import static dev.orderpipe.client.SimulatedGatewayFixture.PROCESS_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The repair traffic of one of 200 gateways. All times are simulated. */
class ManyGatewaysTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final FakePartition partition = SimulatedGatewayFixture.startPartition(simulation, 0);
  private final SimulatedGatewayFixture client =
      new SimulatedGatewayFixture(
          simulation,
          FakePartition.createAccess(1, /* gatewayCount= */ 200, List.of(partition)),
          GatewaySettings.DEFAULT);

  ManyGatewaysTest() throws IOException {
    partition.probeCount = 0;
  }

  @Test
  void limitsItsTrafficToAStalledPartition() {
    Arrays.fill(partition.replyReasons, null);
    for (int i = 0; i < 90; i++) {
      client.submitDeposit();
      simulation.runFor(ofMillis(10));
    }

    assertThat(partition.probeCount).isEqualTo(4 * NodeId.GROUP_SIZE);
    assertThat(partition.nakCount).isEqualTo(5 * NodeId.GROUP_SIZE);
    assertThat(partition.records).hasSizeBetween(80, 89);
  }

  @Test
  void anIdleSessionProbesOnlyTheLeader() {
    simulation.runFor(ofSeconds(10));
    assertThat(partition.probeCount).isBetween(9, 10);
    assertThat(client.gateway.isAvailable()).isTrue();
  }

  @Test
  void sendsThroughAFollower() {
    network.partition(PROCESS_NAME, "p0-sequencer-1");
    client.submitDeposit();
    simulation.runFor(ofMillis(600));

    assertThat(client.countResults(Reason.OK)).isOne();
  }

  @Test
  void repairsALostRequestAfterALostRetryWithoutNaks() {
    network.setOutboundLoss(PROCESS_NAME, 1);
    client.submitDeposit();
    simulation.runFor(ofMillis(50));
    network.heal();
    simulation.runFor(ofMillis(80));

    assertThat(client.countResults(Reason.OK)).isOne();
    assertThat(partition.nakCount).isZero();
  }

  @Test
  void repeatsItsNakForASecondCopyWithoutContactingTheSequencers() {
    Arrays.fill(partition.replyReasons, 1, NodeId.GROUP_SIZE, null);
    client.submitDeposit();
    simulation.runFor(ofMillis(150));
    partition.replyReasons[1] = Reason.OK;
    simulation.runFor(ofMillis(60));

    assertThat(client.countResults(Reason.OK)).isOne();
    assertThat(partition.probeCount).isZero();
    assertThat(partition.requestMessageCount).isOne();
  }
}
