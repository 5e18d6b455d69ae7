package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.nextbuild.NextBuild;
import dev.orderpipe.nextbuild.NextVersionMachine;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.cluster.SimulatedOperator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A rolling upgrade to {@link NextBuild} with a rollback, under load from gateways and subscribers
 * of the old build. The digest checkers compare the two builds while they are mixed.
 */
final class UpgradeScenario implements Scenario {
  /** What fails during the activation. Each but {@code NONE} also adds a crash to every restart. */
  enum Fault {
    NONE,
    LEADER_CRASH,
    REPLICA_CRASH,
    STAGE_CRASH,
    /** Two risk replicas disagree before version 2 has a stable checkpoint. */
    REWIND,
    POWER_LOSS
  }

  private static final Duration MAX_DELAY = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_ACTIVATION_ATTEMPTS = 3;
  private static final NodeHooks OLD_BUILD = NodeHooks.NONE;
  private static final NodeHooks NEW_BUILD = new NextBuild();

  private final Fault fault;

  UpgradeScenario(Fault fault) {
    this.fault = fault;
  }

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    ClusterSpec spec = ClusterSpec.createDefault();
    return new SimulatedCluster(
        simulation,
        fault == Fault.NONE ? spec : spec.withTinySettings(simulation.createRandom()),
        GatewaySettings.DEFAULT,
        Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 200));
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    new Procedure(cluster).runSteps();
  }

  private final class Procedure {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final ProgressChecker progress;
    private final SimulatedOperator operator;

    Procedure(SimulatedCluster cluster) {
      this.cluster = cluster;
      random = cluster.getSimulation().createRandom();
      progress = new ProgressChecker(cluster);
      operator = new SimulatedOperator(cluster);
    }

    void runSteps() {
      progress.awaitFullMembership();
      if (fault == Fault.NONE) {
        cluster.getProber().getDelayChecker().setLimit(MAX_DELAY);
      }
      for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
        restartMachine(replicaIndex, NEW_BUILD);
      }
      int rollbackSlot = random.nextInt(NodeId.GROUP_SIZE);
      restartMachine(rollbackSlot, OLD_BUILD);
      requestActivation(() -> {});
      expectReason("before", NextVersionMachine.OLD_REASON);
      restartMachine(rollbackSlot, NEW_BUILD);
      expectReason("upgraded", NextVersionMachine.OLD_REASON);

      activateVersion();
      expectReason("before", NextVersionMachine.OLD_REASON);
      expectReason("after", NextVersionMachine.NEW_REASON);
      cluster.getProber().getDelayChecker().clearLimit();
      expectOldBuildToStop(/* erasesDisk= */ false);
      expectOldBuildToStop(/* erasesDisk= */ true);
      expectReason("after", NextVersionMachine.NEW_REASON);
    }

    private void restartMachine(int replicaIndex, NodeHooks build) {
      List<SimulatedNode> nodes = cluster.getMachine(replicaIndex);
      operator.handOverLeadership(cluster.getGroup(0, Role.SEQUENCER).get(replicaIndex));
      for (SimulatedNode node : nodes) {
        node.crash();
        node.installBuild(build);
      }
      runRandomTime(Duration.ofSeconds(1));
      nodes.forEach(SimulatedNode::startIfDown);
      if (fault != Fault.NONE) {
        runRandomTime(Duration.ofMillis(500));
        restartAfterCrash(List.of(Draws.drawElement(random, cluster.getNodes())));
      }
      progress.awaitFullMembership();
    }

    private void activateVersion() {
      requestActivation(fault == Fault.REWIND ? this::forceRewind : this::injectFault);
      for (int attempt = 1; !isActivated(); attempt++) {
        if (attempt == MAX_ACTIVATION_ATTEMPTS) {
          throw new CheckFailure(UpgradeScenario.class, "the version was not activated");
        }
        requestActivation(() -> {});
      }
    }

    private void requestActivation(Runnable onSent) {
      operator.submitRequest(
          new Request()
              .setActivateVersion(NextBuild.VERSION, "simulator", "upgrade")
              .setPartition(0),
          onSent);
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
      progress.awaitFullMembership();
    }

    /** The range covers the command, the leader's answer and the checkpoint. */
    private void injectFault() {
      cluster
          .getSimulation()
          .runFor(Duration.ofNanos(1000L * Draws.drawLogUniform(random, 200, 200_000)));
      switch (fault) {
        case NONE, REWIND -> {}
        case LEADER_CRASH -> restartAfterCrash(cluster.findLeader(0).stream().toList());
        case REPLICA_CRASH -> restartAfterCrash(List.of(Draws.drawElement(random, drawStage())));
        case STAGE_CRASH -> restartAfterCrash(drawStage());
        case POWER_LOSS -> {
          cluster.getNodes().forEach(SimulatedNode::losePower);
          restartAfterCrash(cluster.getNodes());
        }
      }
    }

    private void forceRewind() {
      List<SimulatedNode> replicas = cluster.getGroup(0, Role.RISK);
      int epoch = replicas.getFirst().getStatus().orElseThrow().epoch();
      replicas.forEach(node -> node.getDataDisk().setStalled(true));
      progress.awaitCondition("the version is activated", this::isActivated, TIMEOUT);
      replicas.getFirst().crash();
      replicas.getLast().getObserver().setWrongDecisionArmed(true);
      progress.awaitCondition(
          "the partition rewinds",
          () ->
              cluster
                  .findLeader(0)
                  .flatMap(SimulatedNode::getStatus)
                  .filter(status -> status.epoch() > epoch)
                  .isPresent(),
          TIMEOUT);
      replicas.forEach(node -> node.getDataDisk().setStalled(false));
      replicas.getFirst().startIfDown();
    }

    private void expectOldBuildToStop(boolean erasesDisk) {
      SimulatedNode node = Draws.drawElement(random, cluster.getNodes());
      node.crash();
      if (erasesDisk) {
        node.losePower();
        node.getDataDisk().erase();
      }
      node.installBuild(OLD_BUILD);
      node.startIfDown();
      progress.awaitCondition(
          node + " stops, because it supports only " + VersionRange.THIS_BUILD,
          () -> !node.getProcess().isAlive(),
          erasesDisk ? TIMEOUT : Duration.ZERO);
      node.installBuild(NEW_BUILD);
      node.startIfDown();
      progress.awaitFullMembership();
    }

    /** A repeated {@code id} is a retry, which keeps the decision of its version. */
    private void expectReason(String id, Reason expected) {
      long unknownAccount = cluster.getConfig().accountCount() + 1;
      Reason actual =
          operator.submitRequest(new Request().setDeposit(unknownAccount, id, 1), () -> {});
      if (actual != expected) {
        throw new CheckFailure(
            UpgradeScenario.class,
            "request %s got %s; expected %s".formatted(id, actual, expected));
      }
    }

    private boolean isActivated() {
      return cluster.getNodes().stream()
          .allMatch(node -> node.getActiveVersion() == NextBuild.VERSION);
    }

    private List<SimulatedNode> drawStage() {
      return cluster.getGroup(0, Draws.drawElement(random, Role.STAGES));
    }

    private void restartAfterCrash(List<SimulatedNode> nodes) {
      nodes.forEach(SimulatedNode::crash);
      runRandomTime(Duration.ofSeconds(1));
      nodes.forEach(SimulatedNode::startIfDown);
    }

    private void runRandomTime(Duration max) {
      cluster.getSimulation().runFor(Duration.ofNanos(random.nextLong(max.toNanos())));
    }
  }
}
