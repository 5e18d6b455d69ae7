package dev.orderpipe.chaos;

import static dev.orderpipe.chaos.Promises.checkPromise;

import dev.orderpipe.client.Result;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Scenarios in which nodes have a full, empty, old or corrupt disk. */
final class DiskScenarios {
  /** Twice the interval at which a node measures its free space. */
  private static final Duration DISK_SPACE_REPORT_DELAY = Duration.ofSeconds(2);

  private interface DiskChange {
    void applyTo(NodeConfig killedNode) throws IOException;
  }

  private DiskScenarios() {}

  static void rejoinRiskReplica(ScenarioContext context) throws IOException {
    restartAfterChange(
        context, List.of(context.selectNode(Role.RISK)), context.getFaults()::eraseDisk);
  }

  static void eraseDisk(ScenarioContext context) throws IOException {
    restartAfterChange(context, context.selectMachine(), context.getFaults()::eraseDisk);
  }

  static void restoreOldDisk(ScenarioContext context) throws IOException {
    List<NodeConfig> nodes = context.selectMachine();
    restartAfterChange(context, nodes, context.getFaults()::backUpDisk);
    restartAfterChange(context, nodes, context.getFaults()::restoreDisk);
  }

  static void corruptDisk(ScenarioContext context) throws IOException {
    restartAfterChange(
        context,
        context.selectMachine(),
        node -> context.getFaults().corruptDisk(node, context.getRandom()));
  }

  static void fillOneDisk(ScenarioContext context) throws IOException {
    List<NodeConfig> machine = context.selectMachine();
    try (SpareGateway gateway = new SpareGateway(context.getCluster())) {
      setDisksFull(context, machine, true);
      boolean refused =
          Polling.waitUntil(
              DISK_SPACE_REPORT_DELAY,
              () -> submitDeposit(context, gateway).getReason() == Reason.LOW_DISK);
      checkPromise(!refused, "one full disk per group refuses no deposit");
    }
    context.holdFault();
    setDisksFull(context, machine, false);
    context.measureWait("rejoin", ClusterStatus::isHealthy);
  }

  /** Deposits must be refused while two disks of a group are full, and decided again with one. */
  static void fillTwoDisks(ScenarioContext context) throws IOException {
    List<NodeConfig> machine = context.selectMachine();
    List<NodeConfig> peer = List.of(context.getPeers(machine.getLast()).getFirst());
    try (SpareGateway gateway = new SpareGateway(context.getCluster())) {
      Polling.Source<Result> deposit = () -> submitDeposit(context, gateway);
      setDisksFull(context, machine, true);

      setDisksFull(context, peer, true);
      context.awaitValue("a refusal", deposit, result -> result.getReason() == Reason.LOW_DISK);
      setDisksFull(context, peer, false);
      context.awaitValue("a decision", deposit, result -> result.getOutcome().isDecision());
    }
    setDisksFull(context, machine, false);
    context.measureWait("rejoin", ClusterStatus::isHealthy);
  }

  private static Result submitDeposit(ScenarioContext context, SpareGateway gateway) {
    return gateway.submitDeposit(Long.toHexString(context.getRandom().nextLong())).join();
  }

  private static void setDisksFull(ScenarioContext context, List<NodeConfig> nodes, boolean full)
      throws IOException {
    for (NodeConfig node : nodes) {
      context.getFaults().getSwitches(node).setDiskFull(full);
    }
  }

  private static void restartAfterChange(
      ScenarioContext context, List<NodeConfig> nodes, DiskChange change) throws IOException {
    context.getFaults().killNodes(nodes);
    for (NodeConfig node : nodes) {
      change.applyTo(node);
    }
    context.holdFault();
    context.restartNodes(nodes);
  }
}
