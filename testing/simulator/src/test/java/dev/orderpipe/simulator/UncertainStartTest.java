package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Follows the mark of an uncertain start from real sequencers to a gateway's calendar. */
class UncertainStartTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          ClusterSpec.createDefault(),
          GatewaySettings.DEFAULT,
          Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 1));
  private final SimulatedProcess process = simulation.createProcess("closer");
  private final Gateway gateway =
      new Gateway(
          process,
          cluster.createAccess(Principals.OPERATOR),
          GatewaySettings.DEFAULT,
          (_, _) -> {});

  UncertainStartTest() throws IOException {}

  @Test
  void aGatewayLearnsThatNoClocksAgreedAtTheClose() {
    process.start(gateway);
    ProgressChecker progress = new ProgressChecker(cluster);
    progress.awaitLoadStart();
    progress.awaitFullMembership();
    setClockSpread(Duration.ofSeconds(20));
    closeDay(1);
    assertCalendar(2, /* isConfirmed= */ false, /* isUncertain= */ true);

    setClockSpread(Duration.ZERO);
    assertCalendar(2, /* isConfirmed= */ true, /* isUncertain= */ true);

    closeDay(2);
    assertCalendar(3, /* isConfirmed= */ true, /* isUncertain= */ false);
  }

  private void setClockSpread(Duration spread) {
    int multiplier = 0;
    for (SimulatedNode member : cluster.getGroup(0, Role.SEQUENCER)) {
      member.getProcess().setClockSkew(spread.multipliedBy(multiplier++), /* rate= */ 1);
    }
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void closeDay(int day) {
    assertThat(
            gateway.submit(new Request().setEndOfDay("operator", "test").setTradingDay(day), day))
        .isNull();
    process.wakeUp();
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void assertCalendar(int day, boolean isConfirmed, boolean isUncertain) {
    assertThat(gateway.getCalendar(0))
        .extracting(
            TradingCalendar::currentDay,
            TradingCalendar::isStartConfirmed,
            TradingCalendar::isStartUncertain)
        .containsExactly(day, isConfirmed, isUncertain);
  }
}
