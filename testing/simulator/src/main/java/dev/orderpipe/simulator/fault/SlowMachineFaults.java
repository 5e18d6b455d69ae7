package dev.orderpipe.simulator.fault;

import dev.orderpipe.simulatedio.SimulatedCore;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults under which a machine stays alive, so that handovers overlap the other faults. */
record SlowMachineFaults(SimulatedCluster cluster, TargetSelector targets, RandomGenerator random) {
  /** Adds either a constant delay or jitter. */
  Fault delayDatagrams() {
    List<SimulatedNode> machine =
        cluster.getMachine(targets.drawNode().getConfig().id().replicaIndex());
    Duration maxDelay = Duration.ofMillis(Draws.drawLogUniform(random, 2, 100));
    Duration minDelay = random.nextBoolean() ? maxDelay : Duration.ZERO;
    setOutboundDelay(machine, minDelay, maxDelay);
    return new Fault(
        "%s by %s to %s".formatted(machine, minDelay, maxDelay),
        () -> setOutboundDelay(machine, Duration.ZERO, Duration.ZERO));
  }

  Fault slowProcessor() {
    SimulatedNode node = targets.drawNode();
    SimulatedCore core = cluster.getHost(node).getCore();
    long costNs = Draws.drawLogUniform(random, 50_000, 1_000_000);
    core.setDatagramCostNs(costNs);
    return new Fault(
        "the machine of %s, %d ns per datagram".formatted(node, costNs),
        () -> core.setDatagramCostNs(0));
  }

  private void setOutboundDelay(List<SimulatedNode> nodes, Duration minDelay, Duration maxDelay) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    nodes.forEach(node -> network.setOutboundDelay(node.getName(), minDelay, maxDelay));
  }
}
