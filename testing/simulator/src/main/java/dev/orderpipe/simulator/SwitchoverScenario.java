package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.site.SiteOperation.Plan;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.site.SimulatedSite;
import dev.orderpipe.simulator.site.SimulatedSite.Template;
import dev.orderpipe.simulator.site.SiteFaults;
import dev.orderpipe.simulator.site.SiteFaults.Target;
import dev.orderpipe.simulator.site.SiteOperator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A standby site follows the checked load, and the sites switch over in both directions. Both sites
 * report to the same checkers, which therefore require one log, one digest per sequence number, and
 * every promise to the gateways and subscribers, none of which restarts.
 */
final class SwitchoverScenario implements Scenario {
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(90);

  /** Keeps the standby's views apart from the primary's, of which each may have one leader. */
  private static final long STANDBY_VIEW_OFFSET = 1L << 32;

  private final boolean hasFaults;
  private ClusterSpec spec = ClusterSpec.createDefault();

  SwitchoverScenario(boolean hasFaults) {
    this.hasFaults = hasFaults;
  }

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    spec = hasFaults ? spec.withTinySettings(simulation.createRandom()) : spec;
    return new SimulatedCluster(
        simulation,
        spec,
        GatewaySettings.DEFAULT,
        Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 200));
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    SiteOperator operator = new SiteOperator(simulation, cluster.getNodeKey());
    SiteFaults faults = new SiteFaults(simulation);
    SimulatedSite standby = startStandby(cluster);
    List<Target> firstTargets = Target.listTargets(cluster, 0);
    List<Target> secondTargets = Target.listTargets(standby);
    List<ClusterConfig> sites = List.of(cluster.getConfig(), standby.config());
    if (!hasFaults) {
      cluster.getProber().getDelayChecker().setLimit(MAX_DELAY);
    }
    // Only the first site has the audit record from before the standby, so it ends as the primary.
    for (int step = 0, stepCount = 2 * random.nextInt(1, 3); step < stepCount; step++) {
      for (int count = hasFaults ? random.nextInt(3) : 0; count > 0; count--) {
        faults.scheduleFault(firstTargets, secondTargets, Duration.ofSeconds(2));
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
      faults.awaitEnd();
      awaitCatchUp(cluster, standby);
      for (int count = hasFaults ? random.nextInt(1, 3) : 0; count > 0; count--) {
        faults.scheduleFault(firstTargets, secondTargets, Duration.ofMillis(300));
      }
      operator.runPlan(sites.get(step % 2), Plan.seal());
      Status status = operator.awaitPrimary(sites.get((step + 1) % 2));
      if (status.map().timeline().getGeneration() != step + 1
          || status.map().admission() != Admission.OPEN) {
        throw new CheckFailure(
            SwitchoverScenario.class, "switchover " + (step + 1) + " led to " + status);
      }
      cluster.getCounts().countEvent("simulator_switchovers_total");
      faults.awaitEnd();
    }
    awaitCatchUp(cluster, standby);
    cluster.getProber().getDelayChecker().clearLimit();
  }

  private SimulatedSite startStandby(SimulatedCluster cluster) {
    Template template =
        new Template(
            cluster.getSimulation(), cluster.getNodeKey(), spec.settingsByPartition().getFirst());
    try {
      SimulatedSite site =
          SimulatedSite.createStandby(
              template,
              cluster.getConfig(),
              SimulatedSite.createConfig(cluster.getConfig(), 1),
              node -> cluster.getCheckers().getFirst().createHooks(node, STANDBY_VIEW_OFFSET));
      site.startAll();
      return site;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void awaitCatchUp(SimulatedCluster cluster, SimulatedSite standby) {
    long sequence = cluster.getCheckers().getFirst().getLogChecker().getLastSequence();
    ProgressChecker progress = new ProgressChecker(cluster);
    try {
      progress.awaitCondition(
          "the second site has applied " + sequence,
          () -> standby.hasApplied(sequence),
          CATCH_UP_TIMEOUT);
      progress.awaitFullMembership();
    } catch (CheckFailure e) {
      throw new CheckFailure(SwitchoverScenario.class, e.getMessage() + standby);
    }
  }
}
