package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.workload.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A sequencer's disk and proof are reverted together, and the only other holder of its newest
 * entries crashes. The remaining two members must not serve until that holder returns.
 *
 * @param absence how the third member misses those entries
 */
record RevertedSequencerScenario(Absence absence) implements Scenario {
  enum Absence {
    /** It restarts, and forms a new view with the reverted member. */
    CRASHED,
    /**
     * It still leads the view that the reverted member remembers, and extends the log of that view.
     */
    PAUSED_LEADER,

    /** Like {@link #CRASHED}, and every stage replica restarts too. */
    CRASHED_WITH_REPLICAS
  }

  private static final Duration SERVICE_DURATION = Duration.ofMillis(600);
  private static final Duration RESTART_DURATION = Duration.ofMillis(100);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(2);

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    LoadPlan plan = Scenario.drawLoadPlan(simulation.createRandom(), 200);
    return new SimulatedCluster(
        simulation, ClusterSpec.createDefault(), GatewaySettings.DEFAULT, plan);
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    new ProgressChecker(cluster).awaitFullMembership();
    List<SimulatedNode> members = new ArrayList<>(cluster.getGroup(0, Role.SEQUENCER));
    Collections.shuffle(members, simulation.createRandom());
    SimulatedNode absent =
        absence == Absence.PAUSED_LEADER ? cluster.findLeader(0).orElseThrow() : members.getFirst();
    members.remove(absent);
    SimulatedNode reverted = members.getFirst();
    SimulatedNode holder = members.getLast();

    SimulatedDisk dataCopy = reverted.getDataDisk().createCopy();
    SimulatedDisk proofCopy = reverted.getProofDisk().createCopy();
    if (absence == Absence.PAUSED_LEADER) {
      absent.getProcess().pause();
    } else {
      absent.crash();
    }
    simulation.runFor(SERVICE_DURATION);

    holder.crash();
    reverted.crash();
    reverted.getDataDisk().restore(dataCopy);
    reverted.getProofDisk().restore(proofCopy);
    if (absence == Absence.CRASHED_WITH_REPLICAS) {
      restartReplicas(cluster);
    }
    reverted.startIfDown();
    absent.getProcess().resume();
    absent.startIfDown();
    simulation.runFor(OUTAGE_DURATION);
    if (cluster.getProber().isAvailable() && cluster.findLeader(0).isPresent()) {
      throw new CheckFailure(
          RevertedSequencerScenario.class, "the partition serves without " + holder);
    }
    holder.startIfDown();
  }

  /** They stay down until the batches in flight, which would be evidence too, have been lost. */
  private static void restartReplicas(SimulatedCluster cluster) {
    List<SimulatedNode> replicas =
        cluster.getNodes().stream().filter(node -> node.getRole() != Role.SEQUENCER).toList();

    replicas.forEach(SimulatedNode::crash);
    cluster.getSimulation().runFor(RESTART_DURATION);
    replicas.forEach(SimulatedNode::startIfDown);
  }
}
