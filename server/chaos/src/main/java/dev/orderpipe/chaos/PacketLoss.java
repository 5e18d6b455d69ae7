package dev.orderpipe.chaos;

import static dev.orderpipe.chaos.Promises.checkPromise;

import dev.orderpipe.chaos.fault.FaultSwitches;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.record.EjectionCause;
import java.io.IOException;
import java.util.stream.Stream;

/** Scenarios in which one node loses 1% of its datagrams in one direction. */
enum PacketLoss {
  INBOUND("loss-into", 0.01, 0, EjectionCause.INBOUND_LOSS),
  OUTBOUND("loss-from", 0, 0.01, EjectionCause.OUTBOUND_LOSS);

  private final String scenarioPrefix;
  private final double inbound;
  private final double outbound;
  private final EjectionCause expectedCause;

  PacketLoss(String scenarioPrefix, double inbound, double outbound, EjectionCause expectedCause) {
    this.scenarioPrefix = scenarioPrefix;
    this.inbound = inbound;
    this.outbound = outbound;
    this.expectedCause = expectedCause;
  }

  void injectLoss(ScenarioContext context, NodeConfig node) throws IOException {
    StatusMonitor monitor = context.getMonitor();
    FaultSwitches switches = context.getFaults().getSwitches(node);
    switches.setLoss(inbound, outbound);
    context.measureWait("ejection", _ -> monitor.hasObserved(node, expectedCause));
    context.holdFault();
    switches.setLoss(0, 0);
    context.measureWait("readmission", ClusterStatus::isHealthy);
    for (NodeConfig other : context.getCluster().config().getNodes()) {
      boolean ejectedForLoss =
          Stream.of(values()).anyMatch(loss -> monitor.hasObserved(other, loss.expectedCause));
      checkPromise(
          other.equals(node) || !ejectedForLoss,
          other.name() + " is not ejected for the loss of " + node.name());
    }
  }

  @Override
  public String toString() {
    return scenarioPrefix;
  }
}
