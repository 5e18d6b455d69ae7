package dev.orderpipe.chaos;

import static dev.orderpipe.chaos.Promises.checkPromise;

import dev.orderpipe.chaos.fault.FaultSwitches;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.node.status.NodeState;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Scenarios in which the sequencer leader fails. */
final class LeaderFaults {
  private static final int PARTLY_DELIVERED_COUNT = 2000;

  /** A log entry. Its digest is chained, so it also stands for all earlier entries. */
  private record Stamp(long index, long digest) {}

  private LeaderFaults() {}

  static void killLeader(ScenarioContext context) throws IOException {
    NodeConfig leader = context.awaitLeader();
    context.getFaults().killNodes(List.of(leader));
    awaitFailover(context, leader);
    context.restartNodes(List.of(leader));
  }

  static void pauseLeader(ScenarioContext context) throws IOException {
    NodeConfig leader = context.awaitLeader();
    context.getFaults().pauseNodes(List.of(leader));
    awaitFailover(context, leader);
    context.getFaults().resumeNodes(List.of(leader));
  }

  static void isolateLeader(ScenarioContext context) throws IOException {
    NodeConfig leader = context.awaitLeader();
    FaultSwitches switches = context.getFaults().getSwitches(leader);
    switches.setLoss(1, 1);
    awaitFailover(context, leader);
    switches.setLoss(0, 0);
  }

  /** The followers' disks are a majority, so the cluster need not change its leader. */
  static void stallLeaderDisk(ScenarioContext context) throws IOException {
    FaultSwitches switches = context.getFaults().getSwitches(context.awaitLeader());
    switches.setDiskStalled(true);
    context.holdFault();
    switches.setDiskStalled(false);
  }

  /**
   * Kills the leader while a follower and an order replica lack thousands of its requests. After
   * the failover it stops the other sequencers too, and compares the stamps on the three disks.
   */
  static void killLeaderAfterPartialDelivery(ScenarioContext context) throws IOException {
    LiveFaultInjector faults = context.getFaults();
    NodeConfig leader = context.awaitLeader();
    List<NodeConfig> followers = context.getPeers(leader);
    List<FaultSwitches> isolated =
        List.of(
            faults.getSwitches(followers.get(context.getRandom().nextInt(followers.size()))),
            faults.getSwitches(context.selectNode(Role.ORDER)));
    isolated.forEach(switches -> switches.setLoss(1, 0));
    context.awaitDecisions(PARTLY_DELIVERED_COUNT);
    faults.killNodes(List.of(leader));
    isolated.forEach(switches -> switches.setLoss(0, 0));
    awaitFailover(context, leader);
    context.awaitStatus(
        "both followers to catch up",
        status ->
            followers.stream()
                .allMatch(node -> status.getSummary(node).getState() == NodeState.ACTIVE));

    faults.killNodes(followers);
    Stamp lastStamp = readCommittedStamps(context, leader).getLast();
    for (NodeConfig follower : followers) {
      checkPromise(
          readCommittedStamps(context, follower).contains(lastStamp),
          follower.name() + " holds the old leader's " + lastStamp);
    }
    faults.startNodes(followers);
    context.restartNodes(List.of(leader));
  }

  private static void awaitFailover(ScenarioContext context, NodeConfig oldLeader)
      throws IOException {
    context.awaitStatus(
        "another leader",
        status -> status.findLeader(0).filter(leader -> !leader.equals(oldLeader)).isPresent());
    context.holdFault();
  }

  private static List<Stamp> readCommittedStamps(ScenarioContext context, NodeConfig killedNode)
      throws IOException {
    List<Stamp> stamps = new ArrayList<>();
    try (FileDisk disk =
        new FileDisk(context.getCluster().directory().getDataDirectory(killedNode))) {
      LogAudit.readEntries(
          disk, entry -> stamps.add(new Stamp(entry.getIndex(), entry.getDigest())));
    }
    return stamps;
  }
}
