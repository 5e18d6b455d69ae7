package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.SplitHistory;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.split.SimulatedSplitCommand;
import dev.orderpipe.simulator.split.SplitFaults;
import dev.orderpipe.simulator.split.SplitSites;
import dev.orderpipe.simulator.trading.BrokerClient;
import dev.orderpipe.workload.latency.LatencyReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Splits partitions under the checked load, whose gateways keep their first configuration. The
 * checkers of a child continue its parent's, so every key, balance and control has one history.
 */
final class SplitScenario implements Scenario {
  private static final Duration MAX_DELAY = Duration.ofMillis(100);

  private final boolean hasFaults;
  private final boolean hasStandby;
  private boolean hasBroker;
  private long settingsSeed;
  private SplitHistory.Listener recordListener = (_, _) -> {};

  SplitScenario(boolean hasFaults, boolean hasStandby) {
    this.hasFaults = hasFaults;
    this.hasStandby = hasStandby;
  }

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    RandomGenerator random = simulation.createRandom();
    settingsSeed = random.nextLong();
    hasBroker = hasFaults && random.nextInt(3) == 0;
    ClusterConfig config =
        ClusterSpec.createDefault(hasStandby ? 1 : random.nextInt(1, 3), NodeId.GROUP_SIZE)
            .withSpares(/* spareCount= */ 1, /* replacementDelay= */ Duration.ofHours(1))
            .config()
            .withEndOfDay(DateChangeScenario.SCHEDULE);
    List<NodeSettings> settings =
        IntStream.range(0, config.getPartitionCount())
            .mapToObj(partition -> createSettings(config, partition))
            .toList();
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            new ClusterSpec(config, settings),
            GatewaySettings.DEFAULT,
            Scenario.drawLoadPlan(random, /* rate= */ 200));
    cluster.followSplits((record, sequence) -> recordListener.onSplitRecord(record, sequence));
    if (hasBroker) {
      cluster.getLoad().disableModel();
    }
    return cluster;
  }

  /** A child must store its state as its parent does, so all partitions draw the same sizes. */
  private NodeSettings createSettings(ClusterConfig config, int partition) {
    ClusterSpec spec =
        new ClusterSpec(
            config,
            List.of(ClusterSpec.createDefault(config).settingsByPartition().get(partition)));
    return (hasFaults ? spec.withTinySettings(new SplittableRandom(settingsSeed)) : spec)
        .settingsByPartition()
        .getFirst();
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    try {
      runSplits(cluster);
    } catch (IOException e) {
      throw new CheckFailure(SplitScenario.class, e.toString());
    }
  }

  @Override
  public void checkLatency(LatencyReport latency) {
    long delayMicros = latency.decidedLatency().maxMicros();
    if (!hasFaults && delayMicros > MAX_DELAY.toNanos() / 1000) {
      throw new CheckFailure(SplitScenario.class, "a request took " + delayMicros + " µs");
    }
  }

  private void runSplits(SimulatedCluster cluster) throws IOException {
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.createRandom();
    SplitSites sites = new SplitSites(cluster, this::createSettings, hasFaults);
    SplitFaults faults = new SplitFaults(cluster, sites);
    if (hasStandby) {
      sites.startStandby();
    }
    BrokerClient broker = hasBroker ? startBroker(cluster) : null;
    if (hasFaults) {
      recordListener = faults;
    } else {
      cluster.getProber().getDelayChecker().setLimit(MAX_DELAY);
    }
    int expectedCount = cluster.getConfig().getPartitionCount();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      if (hasFaults && random.nextInt(3) == 0) {
        simulation.stepWallClocks(Duration.ofDays(1)); // The date changes a few seconds later.
      }
      sites.runFor(Duration.ofMillis(random.nextInt(1500)));
      if (hasFaults && random.nextBoolean()) {
        cluster.getProber().expireOrders(random.nextInt(expectedCount));
      }
      expectedCount +=
          splitPartition(cluster, sites, faults, random.nextInt(expectedCount), random);
      faults.awaitEnd();
      sites.awaitCatchUp();
    }
    if (!sites.isFirstSitePrimary()) {
      sites.switchOver(); // Only the first site has the audit record from before the standby.
    }
    sites.runFor(Duration.ofSeconds(1));
    Optional.ofNullable(broker).ifPresent(BrokerClient::stopRequests);
    sites.awaitCatchUp();
    cluster.getProber().getDelayChecker().clearLimit();
    if (cluster.getConfig().getPartitionCount() != expectedCount
        || (!hasFaults && cluster.getLoad().getRefusedCount() > 0)) {
      throw new CheckFailure(
          SplitScenario.class,
          "%s with %d refusals, expected %d partitions"
              .formatted(
                  cluster.getConfig().getPartitionMap(),
                  cluster.getLoad().getRefusedCount(),
                  expectedCount));
    }
  }

  /** Repeats the command until it returns, and returns the number of commands that have. */
  private int splitPartition(
      SimulatedCluster cluster,
      SplitSites sites,
      SplitFaults faults,
      int parent,
      RandomGenerator random)
      throws IOException {
    int partitionCount = cluster.getConfig().getPartitionCount();
    SimulatedSplitCommand command =
        new SimulatedSplitCommand(cluster.getSimulation(), sites, parent);
    int returnedCount = 1;
    faults.setCommand(command);
    if (hasFaults && random.nextBoolean()) {
      cluster
          .getSimulation()
          .schedule(
              Duration.ofMillis(Draws.drawLogUniform(random, 1, 3000)),
              () -> Optional.ofNullable(command.findProcess()).ifPresent(SimulatedProcess::crash));
    }
    while (!command.trySplit()) {
      cluster.getCounts().countEvent("simulator_crashed_split_commands_total");
      sites.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(3000)));
      int action = random.nextInt(3);
      if (action == 0 && command.tryCancel()) {
        cluster.getCounts().countEvent("simulator_cancelled_splits_total");
      } else if (action != 0 && hasStandby) {
        sites.switchOver();
      } else if (action != 0 && returnedCount == 1 && partitionCount > 1) {
        SimulatedSplitCommand other =
            new SimulatedSplitCommand(
                cluster.getSimulation(), sites, (parent + 1) % partitionCount);
        returnedCount += other.trySplit() ? 1 : 0;
        cluster.getCounts().countEvent("simulator_overlapping_splits_total");
      }
    }
    return returnedCount;
  }

  private static BrokerClient startBroker(SimulatedCluster cluster) {
    SimulatedProcess process = cluster.getSimulation().createProcess("broker");
    BrokerClient client = new BrokerClient(process, cluster);
    process.start(client);
    return client;
  }
}
