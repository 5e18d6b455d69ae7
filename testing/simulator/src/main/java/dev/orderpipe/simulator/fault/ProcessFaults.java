package dev.orderpipe.simulator.fault;

import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Faults of processes and machines. */
record ProcessFaults(TargetSelector targets, RandomGenerator random) {
  Fault crashNodes() {
    return stopNodes(SimulatedNode::crash);
  }

  Fault cutPower() {
    return stopNodes(SimulatedNode::losePower);
  }

  Fault pauseProcess() {
    SimulatedProcess process = targets.drawProcess();
    process.pause();
    return new Fault(process.getName(), process::resume);
  }

  Fault skewClock() {
    SimulatedProcess process = targets.drawProcess();
    double rate = StrictMath.pow(2, random.nextDouble(-1, 1));
    process.setClockSkew(Duration.ofSeconds(random.nextInt(-100_000, 100_000)), rate);
    return new Fault(
        process.getName() + " at rate " + rate, () -> process.setClockSkew(Duration.ZERO, 1));
  }

  Fault injectWrongDecision() {
    SimulatedNode replica = targets.drawReplica();
    replica.getObserver().setWrongDecisionArmed(true);
    return new Fault(replica, () -> replica.getObserver().setWrongDecisionArmed(false));
  }

  private Fault stopNodes(Consumer<SimulatedNode> action) {
    List<SimulatedNode> nodes = targets.drawNodes();
    nodes.forEach(action);
    return new Fault(nodes, () -> nodes.forEach(SimulatedNode::startIfDown));
  }
}
