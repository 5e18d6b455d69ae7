package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SmallMtuTest {
  private static final int MTU_BYTES = 1300;
  private static final int BURST_SIZE = 200;

  private final Simulation simulation = new Simulation(1);
  private final AtomicInteger decisionCount = new AtomicInteger();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          ClusterSpec.createDefault(),
          GatewaySettings.DEFAULT,
          Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 1));
  private final SimulatedProcess process = simulation.createProcess("burst");
  private final Gateway gateway =
      new Gateway(
          process,
          cluster.createAccess(Principals.OPERATOR),
          GatewaySettings.DEFAULT,
          (_, result) -> decisionCount.addAndGet(result.getReason() == Reason.OK ? 1 : 0));

  SmallMtuTest() throws IOException {
    process.start(gateway);
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
  }

  /** With {@code inboundOnly}, the leader can still replicate, and keeps its view. */
  @ParameterizedTest
  @CsvSource({"1300, false", "1300, true", "548, false", "548, true", "375, true", "350, true"})
  void decidesABurstAlthoughTheLeaderReceivesNoFullDatagram(int mtuBytes, boolean inboundOnly) {
    limitMtu(cluster.findLeader(0).orElseThrow().getName(), mtuBytes, inboundOnly);
    assertBurstIsDecided();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidesABurstAlthoughTheGatewayReceivesNoFullDatagram(boolean inboundOnly) {
    limitMtu("burst", MTU_BYTES, inboundOnly);
    assertBurstIsDecided();
  }

  private void limitMtu(String processName, int mtuBytes, boolean inboundOnly) {
    simulation
        .getNetwork()
        .setFilter(
            (source, target, data) ->
                data.length <= mtuBytes
                    || !(target.equals(processName)
                        || (!inboundOnly && source.equals(processName))));
  }

  private void assertBurstIsDecided() {
    for (int tag = 0; tag < BURST_SIZE; tag++) {
      assertThat(gateway.submit(new Request().setAccountQuery(1), tag)).isNull();
    }
    process.wakeUp();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(decisionCount).hasValue(BURST_SIZE);
  }
}
