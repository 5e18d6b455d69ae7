package dev.orderpipe.simulator.split;

import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.node.site.SiteOperation.Plan;
import dev.orderpipe.node.split.SplitClient;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.PartitionCheckers;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.site.SimulatedSite;
import dev.orderpipe.simulator.site.SimulatedSite.Template;
import dev.orderpipe.simulator.site.SiteFaults.Target;
import dev.orderpipe.simulator.site.SiteOperator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster that can be split, its optional standby site, and the children at both. */
public final class SplitSites {
  private static final Logger LOG = LoggerFactory.getLogger(SplitSites.class);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(90);

  /** Keeps the standby's views apart from the primary's, of which each may have one leader. */
  private static final long STANDBY_VIEW_OFFSET = 1L << 32;

  private final List<SimulatedSupervisor> supervisors = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final BiFunction<ClusterConfig, Integer, NodeSettings> settings;
  private final boolean hasFaults;
  private @Nullable SimulatedSite standby;
  private int primaryIndex;

  /** {@code settings} takes a configuration and a partition. */
  public SplitSites(
      SimulatedCluster cluster,
      BiFunction<ClusterConfig, Integer, NodeSettings> settings,
      boolean hasFaults) {
    this.cluster = cluster;
    this.settings = settings;
    this.hasFaults = hasFaults;
    addSupervisor(cluster.getConfig());
  }

  /** The cluster must have one partition. */
  public void startStandby() throws IOException {
    ClusterConfig config = SimulatedSite.createConfig(cluster.getConfig(), 1);
    standby =
        SimulatedSite.createStandby(
            createTemplate(config, 0),
            cluster.getConfig(),
            config,
            node -> cluster.getCheckers().getFirst().createHooks(node, STANDBY_VIEW_OFFSET));
    standby.startAll();
    addSupervisor(config);
  }

  public int getSiteCount() {
    return supervisors.size();
  }

  public boolean isFirstSitePrimary() {
    return primaryIndex == 0;
  }

  /** Returns the primary site's configuration from before any split. */
  ClusterConfig getStaleConfig() {
    return supervisors.get(primaryIndex).getInitialConfig();
  }

  void updateChildren() throws IOException {
    for (SimulatedSupervisor supervisor : supervisors) {
      supervisor.updateChildren();
    }
  }

  /** Lets the supervisors work without a command. */
  public void runFor(Duration duration) throws IOException {
    Simulation simulation = cluster.getSimulation();
    for (long endNs = simulation.getNowNs() + duration.toNanos(); simulation.getNowNs() < endNs; ) {
      updateChildren();
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  /** Like the command, it repeats the steps until no split has added a partition meanwhile. */
  public void switchOver() throws IOException {
    SiteOperator operator = new SiteOperator(cluster.getSimulation(), cluster.getNodeKey());
    ClusterConfig sealed;
    do {
      sealed = supervisors.get(primaryIndex).getConfig();
      operator.runPlan(sealed, Plan.seal());
      int partitionCount = cluster.getConfig().getPartitionCount();
      for (int attempt = 0;
          supervisors.stream()
              .anyMatch(site -> site.getConfig().getPartitionCount() < partitionCount);
          attempt++) {
        if (attempt == CATCH_UP_TIMEOUT.toSeconds()) {
          throw new CheckFailure(
              SplitSites.class, "a site has not learned of partition " + (partitionCount - 1));
        }
        runFor(Duration.ofSeconds(1));
      }
    } while (sealed.getPartitionCount() < cluster.getConfig().getPartitionCount());
    primaryIndex = 1 - primaryIndex;
    operator.awaitPrimary(supervisors.get(primaryIndex).getConfig());
    cluster.getCounts().countEvent("simulator_switchovers_total");
  }

  /** Returns the nodes of a partition at a site; none while a child has yet to start them all. */
  public List<Target> listTargets(int siteIndex, int partition) {
    SimulatedChild child = supervisors.get(siteIndex).getChildren().get(partition);
    if (child != null) {
      return child.hasStarted() ? Target.listTargets(child.getSite()) : List.of();
    } else if (siteIndex == 0) {
      return Target.listTargets(cluster, partition);
    }
    return partition == 0 ? Target.listTargets(Objects.requireNonNull(standby)) : List.of();
  }

  /** Waits until every node of both sites has applied what is committed now. */
  public void awaitCatchUp() throws IOException {
    updateChildren();
    new ProgressChecker(cluster).awaitFullMembership();
    if (standby != null) {
      awaitApplied(standby, 0);
    }
    for (SimulatedSupervisor supervisor : supervisors) {
      supervisor
          .getChildren()
          .forEach((partition, child) -> awaitApplied(child.getSite(), partition));
    }
  }

  private void awaitApplied(SimulatedSite site, int partition) {
    long sequence = cluster.getCheckers().get(partition).getLogChecker().getLastSequence();
    try {
      new ProgressChecker(cluster)
          .awaitCondition(
              "partition " + partition + " has applied " + sequence,
              () -> site.hasApplied(sequence) && (partition == 0 || site.hasCompleteRecords()),
              CATCH_UP_TIMEOUT);
    } catch (CheckFailure e) {
      throw new CheckFailure(SplitSites.class, e.getMessage() + site);
    }
  }

  /**
   * Returns a client in {@code process}, which calls {@code checkInterruption} after every event.
   */
  SplitClient createClient(SimulatedProcess process, Runnable checkInterruption) {
    SplitClient client =
        new SplitClient(
            process,
            cluster.createAccess(Principals.OPERATOR).key(),
            (_, condition) -> {
              while (!cluster
                  .getSimulation()
                  .runUntil(
                      () -> {
                        checkInterruption.run();
                        return condition.getAsBoolean();
                      },
                      Duration.ofSeconds(1))) {
                LOG.info("{} is paused", process.getName());
              }
            });
    process.start(client);
    return client;
  }

  private void addSupervisor(ClusterConfig config) {
    SimulatedProcess process =
        cluster.getSimulation().createProcess("site" + config.site() + "-supervisor");
    supervisors.add(
        new SimulatedSupervisor(config, createClient(process, () -> {}), this::createChild));
  }

  private SimulatedChild createChild(SplitLayout layout) {
    SplitPlan plan = layout.pending();
    PartitionCheckers checkers =
        cluster.getCheckers().get(plan.parent()).getHistory().getChild(plan.attempt());
    long viewOffset = layout.config().site() == 0 ? 0 : STANDBY_VIEW_OFFSET;
    return new SimulatedChild(
        createTemplate(layout.getNodeConfig(), plan.child()),
        layout,
        node -> checkers.createHooks(node, viewOffset),
        hasFaults);
  }

  private Template createTemplate(ClusterConfig config, int partition) {
    return new Template(
        cluster.getSimulation(), cluster.getNodeKey(), settings.apply(config, partition));
  }
}
