package dev.orderpipe.simulator.cluster;

import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.workload.load.LoadAgent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Runs a cluster that has no faults any more, and checks that it recovers without an operator. */
public final class ProgressChecker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SERVICE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(20);

  /** Exceeds the longest probation of a node that was ejected repeatedly. */
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(90);

  private final SimulatedCluster cluster;

  public ProgressChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public void awaitLoadStart() {
    awaitCondition("the accounts are funded", cluster.getLoad()::hasStarted, SERVICE_TIMEOUT);
  }

  /** Waits until every node is a member and has correctly applied all that is committed now. */
  public void awaitFullMembership() {
    long[] sequences =
        cluster.getCheckers().stream()
            .mapToLong(checkers -> checkers.getLogChecker().getLastSequence())
            .toArray();
    awaitCondition(
        "every node is active",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> isActive(node, sequences[node.getConfig().partition()])),
        MEMBERSHIP_TIMEOUT);
  }

  /**
   * Ends the load once the cluster serves again, and waits for the final audit and for all nodes.
   */
  public void finishRun() {
    LoadAgent load = cluster.getLoad();
    long decidedCount = load.getDecidedCount();
    awaitCondition(
        "requests are decided again",
        () -> cluster.getProber().isAvailable() && load.getDecidedCount() > decidedCount,
        SERVICE_TIMEOUT);
    load.stop();
    cluster.getLoadProcess().wakeUp();
    awaitCondition(
        "every request is resolved", () -> load.getResult().isPresent(), SERVICE_TIMEOUT);
    cluster.stopOtherClients();
    awaitFullMembership();
    awaitCondition(
        "every replaced instance has stopped",
        () -> cluster.getOldInstances().stream().allMatch(SimulatedNode::isFenced),
        SERVICE_TIMEOUT);
    if (cluster.getCheckers().stream()
        .anyMatch(
            checkers ->
                checkers.getDigestComparisonCount()
                    < checkers.getLogChecker().getLastSequence()
                        - checkers.getHistory().getFirstOwnSequence())) {
      throw new CheckFailure(
          ProgressChecker.class, "fewer digests were compared than records logged");
    }
  }

  /** Waits until no sequencer's record has a gap, and old and new subscribers have read the log. */
  public void awaitCompleteRecords(List<SimulatedSubscriber> subscribers) {
    awaitCondition(
        "every audit record is complete",
        () ->
            cluster.getNodes().stream()
                .filter(node -> node.getRole() == Role.SEQUENCER)
                .allMatch(this::hasCompleteRecord),
        RECORD_TIMEOUT);
    List<SimulatedSubscriber> all = new ArrayList<>(subscribers);
    all.addAll(SimulatedSubscriber.startSubscribers(cluster));
    awaitCondition(
        "every subscriber has read the whole log",
        () -> all.stream().allMatch(SimulatedSubscriber::hasReadWholeLog),
        RECORD_TIMEOUT);
  }

  public void awaitCondition(String description, BooleanSupplier condition, Duration timeout) {
    Simulation simulation = cluster.getSimulation();
    long deadlineNs = simulation.getNowNs() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNowNs() >= deadlineNs) {
        throw new CheckFailure(
            ProgressChecker.class,
            "expected within " + timeout.toMillis() + " ms: " + description + formatStatuses());
      }
      simulation.runFor(POLL_INTERVAL);
    }
  }

  private boolean hasCompleteRecord(SimulatedNode sequencer) {
    return sequencer.getProcess().getMetrics().register("audit_complete").get() == 1;
  }

  private static boolean isActive(SimulatedNode node, long sequence) {
    return !node.getObserver().isTainted()
        && !node.isReplaced()
        && node.getStatus()
            .filter(status -> status.caughtUp() && status.available())
            .filter(status -> status.ejections().isEmpty() && status.appliedSequence() >= sequence)
            .isPresent();
  }

  private String formatStatuses() {
    return cluster.getNodes().stream()
        .map(
            node ->
                "\n  %s%s: %s"
                    .formatted(
                        node,
                        node.getObserver().isTainted() ? " (tainted)" : "",
                        node.getStatus().map(NodeStatus::toString).orElse("down")))
        .collect(Collectors.joining());
  }
}
