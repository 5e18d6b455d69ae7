package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.slot.ReplaceClient;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.cluster.SimulatedReplaceCommand;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A sequencer loses its slot table with its disk, and then reaches only a deposed leader and a
 * replaced instance. If it recovered from those two, it would overwrite the entries of a later
 * view.
 */
record ForgottenFenceScenario() implements Scenario {
  /** Long enough for a view change, but the deposed leader does not give up its view yet. */
  private static final Duration PARTITION_DURATION = Duration.ofMillis(250);

  private static final Duration RECOVERY_DURATION = Duration.ofMillis(700);
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    LoadPlan plan = Scenario.drawLoadPlan(simulation.createRandom(), 200);
    ClusterSpec spec = ClusterSpec.createDefault().withSpares(1, Duration.ofHours(1));
    return new SimulatedCluster(simulation, spec, GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    SimulatedNetwork network = simulation.getNetwork();
    new ProgressChecker(cluster).awaitFullMembership();
    SimulatedNode leader = cluster.findLeader(0).orElseThrow();
    List<SimulatedNode> followers = new ArrayList<>(cluster.getGroup(leader));
    followers.remove(leader);
    Collections.shuffle(followers, simulation.createRandom());
    SimulatedNode replaced = followers.getFirst();
    SimulatedNode restored = followers.getLast();
    SimulatedDisk backup =
        simulation.createRandom().nextBoolean()
            ? restored.getDataDisk().createCopy()
            : simulation.createDisk();

    String successor = replaceWhilePaused(cluster, replaced).getName();
    network.partition(leader.getName(), successor);
    network.partition(leader.getName(), restored.getName());
    simulation.runFor(PARTITION_DURATION);

    restored.losePower();
    restored.getDataDisk().restore(backup);
    network.heal();
    network.isolate(successor);
    network.setFilter((_, _, data) -> data[0] != SlotDatagram.FORMAT);
    simulation.runFor(Duration.ofMillis(10));
    restored.startIfDown();
    replaced.getProcess().resume();
    simulation.runFor(RECOVERY_DURATION);
    network.heal();
    network.setFilter((_, _, _) -> true);
  }

  private static SimulatedNode replaceWhilePaused(SimulatedCluster cluster, SimulatedNode node) {
    ProgressChecker progress = new ProgressChecker(cluster);
    node.getProcess().pause();
    cluster.getSimulation().getNetwork().isolate(node.getName());
    ReplaceClient client =
        SimulatedReplaceCommand.start(cluster, node, cluster.getSpares().getFirst()).client();
    progress.awaitCondition(node + " is replaced", client::isFinished, MOVE_TIMEOUT);
    progress.awaitFullMembership();
    return cluster.getGroup(node).get(node.getConfig().id().replicaIndex());
  }
}
