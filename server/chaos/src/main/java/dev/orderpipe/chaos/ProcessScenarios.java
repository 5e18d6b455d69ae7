package dev.orderpipe.chaos;

import static dev.orderpipe.chaos.Promises.checkPromise;

import dev.orderpipe.chaos.fault.FaultSwitches;
import dev.orderpipe.client.Result;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scenarios in which processes crash, pause or compute a wrong result. */
final class ProcessScenarios {
  private ProcessScenarios() {}

  static void killReplicas(ScenarioContext context) throws IOException {
    List<NodeConfig> replicas = Role.STAGES.stream().map(context::selectNode).toList();
    context.getFaults().killNodes(replicas);
    context.holdFault();
    context.restartNodes(replicas);
  }

  static void pauseReplicas(ScenarioContext context) throws IOException {
    List<NodeConfig> replicas = Role.STAGES.stream().map(context::selectNode).toList();
    context.getFaults().pauseNodes(replicas);
    context.holdFault();
    context.getFaults().resumeNodes(replicas);
    context.measureWait("rejoin", ClusterStatus::isHealthy);
  }

  static void killMajority(ScenarioContext context, Role role) throws IOException {
    List<NodeConfig> majority = context.getPeers(context.selectNode(role));
    BackgroundLoad load = context.getLoad();
    try (SpareGateway gateway = new SpareGateway(context.getCluster())) {
      long refusedCount = load.getRefusedCount();
      context.getFaults().killNodes(majority);
      CompletableFuture<Result> probe =
          gateway.submitDeposit(Long.toHexString(context.getRandom().nextLong()));
      context.measureRefusal(refusedCount);
      context.holdOutage();
      checkPromise(
          !probe.isDone() || !probe.join().getOutcome().isDecision(),
          "no request is decided without a majority");
    }
    resumeService(context, List.of(majority.getFirst()));
    context.restartNodes(List.of(majority.getLast()));
  }

  static void rebootOneMachine(ScenarioContext context) throws IOException {
    List<NodeConfig> nodes = context.selectMachine();
    context.getFaults().cutPower(nodes);
    context.holdFault();
    context.restartNodes(nodes);
  }

  static void rebootAllMachines(ScenarioContext context) throws IOException {
    List<NodeConfig> nodes = context.getCluster().config().getNodes();
    context.getFaults().cutPower(nodes);
    context.holdOutage();
    resumeService(context, nodes);
  }

  /** Pauses the replica's peers meanwhile, so that the wrong result is the first to be sent. */
  static void injectWrongDecision(ScenarioContext context, Role role) throws IOException {
    NodeConfig replica = context.selectNode(role);
    FaultSwitches switches = context.getFaults().getSwitches(replica);
    StatusMonitor monitor = context.getMonitor();
    monitor.setDivergenceExpected(true);
    context.getFaults().pauseNodes(context.getPeers(replica));
    switches.requestWrongDecision();
    // Without its peers the replica soon gets no more input, so this wait may time out.
    Polling.waitUntil(Duration.ofMillis(100), () -> !switches.isWrongDecisionPending());
    context.getFaults().resumeNodes(context.getPeers(replica));
    context.measureWait(
        "ejection", _ -> monitor.hasObserved(replica, EjectionCause.DIGEST_MISMATCH));
    context.measureWait("rejoin", ClusterStatus::isHealthy);
    monitor.setDivergenceExpected(false);
  }

  private static void resumeService(ScenarioContext context, List<NodeConfig> nodes)
      throws IOException {
    long decidedCount = context.getLoad().getDecidedCount();
    context.getFaults().startNodes(nodes);
    context.measureWait(
        "resumption",
        status -> status.isAvailable() && context.getLoad().getDecidedCount() > decidedCount);
  }
}
