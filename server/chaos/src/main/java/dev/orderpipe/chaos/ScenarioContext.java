package dev.orderpipe.chaos;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** What a scenario's script uses to select nodes, wait for reactions and record figures. */
final class ScenarioContext {
  /** Detects a cluster that never reacts. {@link TimeBound} has the promised times. */
  static final Duration REACTION_TIMEOUT = Duration.ofSeconds(60);

  private final Map<String, Long> figures = new LinkedHashMap<>();
  private final TemporaryCluster cluster;
  private final BackgroundLoad load;
  private final ChaosSettings settings;
  private final RandomGenerator random;
  private final StatusMonitor monitor;

  ScenarioContext(
      TemporaryCluster cluster,
      BackgroundLoad load,
      ChaosSettings settings,
      RandomGenerator random) {
    this.cluster = cluster;
    this.load = load;
    this.settings = settings;
    this.random = random;
    monitor = new StatusMonitor(cluster);
  }

  LiveFaultInjector getFaults() {
    return new LiveFaultInjector(cluster);
  }

  Cluster getCluster() {
    return cluster.getCluster();
  }

  StatusMonitor getMonitor() {
    return monitor;
  }

  BackgroundLoad getLoad() {
    return load;
  }

  RandomGenerator getRandom() {
    return random;
  }

  Map<String, Long> getFigures() {
    return Collections.unmodifiableMap(figures);
  }

  NodeConfig selectNode(Role role) {
    return getNode(NodeId.of(role, random.nextInt(NodeId.GROUP_SIZE)));
  }

  NodeConfig selectNonLeader(Role role) throws IOException {
    return role == Role.SEQUENCER
        ? getPeers(awaitLeader()).get(random.nextInt(2))
        : selectNode(role);
  }

  /** Returns one node of each group, as one machine of a three-machine cluster holds them. */
  List<NodeConfig> selectMachine() {
    return getMachine(random.nextInt(NodeId.GROUP_SIZE));
  }

  List<NodeConfig> getMachine(int replicaIndex) {
    return Role.ALL.stream().map(role -> getNode(NodeId.of(role, replicaIndex))).toList();
  }

  List<NodeConfig> getPeers(NodeConfig node) {
    return List.of(getNode(node.id().getPeer(0)), getNode(node.id().getPeer(1)));
  }

  NodeConfig awaitLeader() throws IOException {
    return awaitStatus("a leader", status -> status.findLeader(0).isPresent())
        .findLeader(0)
        .orElseThrow();
  }

  ClusterStatus awaitHealthy() throws IOException {
    return awaitStatus("all nodes to be active", ClusterStatus::isHealthy);
  }

  /** Starts killed nodes, and records the time until all nodes are active. */
  void restartNodes(List<NodeConfig> nodes) throws IOException {
    getFaults().startNodes(nodes);
    measureWait("rejoin", ClusterStatus::isHealthy);
  }

  /** Lets a fault that the cluster must tolerate last for the configured duration. */
  void holdFault() throws IOException {
    holdOutage();
    awaitProgress();
  }

  void awaitProgress() throws IOException {
    awaitDecisions(Math.ceilDiv(settings.rate(), 10));
  }

  /** Lets a fault last for the configured duration, without expecting decisions. */
  void holdOutage() throws IOException {
    Polling.waitUntil(
        settings.faultDuration(),
        () -> {
          sampleStatus();
          return false;
        });
  }

  void awaitDecisions(long count) throws IOException {
    long targetCount = load.getDecidedCount() + count;
    awaitValue(count + " more decisions", load::getDecidedCount, total -> total >= targetCount);
  }

  /** Waits for {@code condition}, and records the time as the figure {@code event_ms}. */
  void measureWait(String event, Predicate<ClusterStatus> condition) throws IOException {
    long startNs = System.nanoTime();
    awaitStatus(event, condition);
    recordDuration(event + "_ms", startNs);
  }

  /** Takes no status samples, each of which would wait for the dead nodes. */
  void measureRefusal(long previousCount) throws IOException {
    long startNs = System.nanoTime();
    awaitValue("a refusal", load::getRefusedCount, count -> count > previousCount);
    recordDuration(TimeBound.REFUSAL_FIGURE, startNs);
  }

  private void recordDuration(String figure, long startNs) {
    figures.put(figure, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
  }

  ClusterStatus awaitStatus(String event, Predicate<ClusterStatus> condition) throws IOException {
    return awaitValue(event, this::sampleStatus, condition);
  }

  /** Returns the first value of {@code source} that meets {@code condition}. */
  <T> T awaitValue(String event, Polling.Source<T> source, Predicate<T> condition)
      throws IOException {
    Optional<T> value = Polling.waitForValue(REACTION_TIMEOUT, source, condition);
    load.checkFailure();
    return value.orElseThrow(
        () ->
            CommandException.forFailure(
                "timed out after " + REACTION_TIMEOUT.toSeconds() + " s waiting for " + event));
  }

  private ClusterStatus sampleStatus() throws IOException {
    load.checkFailure();
    return monitor.sampleStatus();
  }

  private NodeConfig getNode(NodeId id) {
    return getCluster().config().getNode(0, id);
  }
}
