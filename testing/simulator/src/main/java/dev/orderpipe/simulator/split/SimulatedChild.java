package dev.orderpipe.simulator.split;

import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.node.split.ChildSeeder;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.site.SimulatedSite;
import dev.orderpipe.simulator.site.SimulatedSite.Template;
import dev.orderpipe.simulator.site.SiteNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes of one attempt's child at one site. Each slot starts once the production seeder has
 * run.
 */
final class SimulatedChild {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedChild.class);
  private static final int MAX_SEED_DELAY_MS = 400;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SplitLayout layout;
  private final Key nodeKey;
  private final SimulatedSite site;
  private final boolean hasFaults;
  private int startedSlotCount;

  private record Seeding(SimulatedProcess process, ChildSeeder seeder) {}

  /** Interrupts a copy, as a loss of power would. */
  private static final class SeederCrash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  SimulatedChild(
      Template template, SplitLayout layout, Function<NodeId, NodeHooks> hooks, boolean hasFaults) {
    this.layout = layout;
    this.hasFaults = hasFaults;
    simulation = template.simulation();
    random = simulation.createRandom();
    nodeKey = template.nodeKey();
    site =
        template.createPartition(
            "site" + layout.config().site(),
            layout.getNodeConfig(),
            layout.pending().child(),
            hooks);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      scheduleSeed(replicaIndex, null);
    }
  }

  SimulatedSite getSite() {
    return site;
  }

  SplitPlan getPlan() {
    return layout.pending();
  }

  boolean hasStarted() {
    return startedSlotCount == NodeId.GROUP_SIZE;
  }

  void discardNodes() {
    site.nodes().forEach(SiteNode::retire);
  }

  /** {@code running} is null unless the process of the previous attempt is still alive. */
  private void scheduleSeed(int replicaIndex, @Nullable Seeding running) {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(1, MAX_SEED_DELAY_MS)),
        () -> seedNode(replicaIndex, running == null ? startSeeding(replicaIndex) : running));
  }

  private Seeding startSeeding(int replicaIndex) {
    SimulatedProcess process =
        simulation.createProcess(listNodes(replicaIndex).getFirst().getName());
    try {
      return new Seeding(process, new ChildSeeder(process, layout, replicaIndex, nodeKey));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<SiteNode> listNodes(int replicaIndex) {
    return site.nodes().stream()
        .filter(node -> node.getId().replicaIndex() == replicaIndex)
        .toList();
  }

  private void seedNode(int replicaIndex, Seeding seeding) {
    List<SiteNode> nodes = listNodes(replicaIndex);
    if (nodes.getFirst().isRetired()) {
      seeding.process().crash();
      return;
    }
    try {
      seeding
          .seeder()
          .seedNodes(
              role -> nodes.get(role.index()).getDataDisk(),
              _ -> {
                if (hasFaults && random.nextInt(40) == 0) {
                  throw new SeederCrash();
                }
              });
      seeding.process().crash();
      nodes.forEach(SiteNode::startIfDown);
      startedSlotCount++;
    } catch (IOException e) {
      LOG.info(
          "Slot {} of partition {} has no seed: {}",
          replicaIndex,
          layout.pending().child(),
          e.toString());
      scheduleSeed(replicaIndex, seeding);
    } catch (SeederCrash _) {
      seeding.process().crash();
      nodes.forEach(node -> node.getDataDisk().losePower());
      scheduleSeed(replicaIndex, null);
    }
  }
}
