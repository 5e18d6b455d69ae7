package dev.orderpipe.chaos;

import dev.orderpipe.chaos.fault.FaultyNodeMain;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.load.LoadResult;
import dev.orderpipe.workload.load.LoadScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Runs scenarios one after another on its own cluster, each under a new checked load. */
public final class ScenarioRunner implements AutoCloseable {
  /** No scenario waits for more reactions, or holds more faults, than this. */
  private static final int MAX_STEP_COUNT = 8;

  private final TemporaryCluster cluster;
  private final ChaosSettings settings;

  /** Starts a cluster like {@code config}, with one more account and one more gateway. */
  public ScenarioRunner(ClusterConfig config, ChaosSettings settings) throws IOException {
    this.settings = settings;
    cluster =
        TemporaryCluster.start(
            config.withCounts(config.accountCount() + 1, config.gatewayCount() + 1),
            FaultyNodeMain.class);
  }

  /**
   * Fails if a promise other than a time bound is violated; the cluster is unusable after that. Its
   * files are kept after any violation.
   *
   * @param seed selects the requests and the nodes. Each call needs another.
   */
  public ScenarioResult runScenario(ChaosScenario scenario, long seed) throws IOException {
    LoadPlan plan = createPlan(scenario, seed);
    ClusterDirectory directory = cluster.getCluster().directory();
    LoadScope scope = SpareGateway.createLoadScope(cluster.getCluster().config(), plan);
    try (BackgroundLoad load = new BackgroundLoad(directory, plan, scope)) {
      return executeScript(
          scenario, new ScenarioContext(cluster, load, settings, new SplittableRandom(seed)));
    } catch (CommandException | IOException | UncheckedIOException e) {
      cluster.keepDirectory();
      throw new IOException(
          "scenario %s failed: %s. The logs and disks are in %s"
              .formatted(scenario, e.getMessage(), directory.path()),
          e);
    }
  }

  public Path getDirectory() {
    return cluster.getCluster().directory().path();
  }

  @Override
  public void close() {
    cluster.close();
  }

  private ScenarioResult executeScript(ChaosScenario scenario, ScenarioContext context)
      throws IOException {
    context.getLoad().awaitWarmUp();
    NodeStatus before = getSequencerStatus(context.awaitHealthy());
    scenario.getScript().execute(context);
    context.awaitHealthy();
    context.awaitProgress();
    LoadResult load = context.getLoad().finishLoad();
    // At equal sequence numbers, the monitor compares the final digests of all replicas.
    NodeStatus after =
        getSequencerStatus(
            context.awaitStatus("all nodes to apply the whole log", ScenarioRunner::hasConverged));

    Map<String, Long> figures = new LinkedHashMap<>(context.getFigures());
    figures.put("view_changes", after.view() - before.view());
    figures.put("rewinds", (long) after.epoch() - before.epoch());
    List<String> ejections =
        context.getMonitor().getEjections().stream().map(Object::toString).toList();
    List<String> timeViolations = scenario.getTimeBound().listViolations(load.latency(), figures);
    if (!timeViolations.isEmpty()) {
      cluster.keepDirectory();
    }
    return new ScenarioResult(scenario.getName(), figures, ejections, load, timeViolations);
  }

  private LoadPlan createPlan(ChaosScenario scenario, long seed) {
    Duration limit =
        ScenarioContext.REACTION_TIMEOUT
            .plus(settings.faultDuration())
            .multipliedBy(MAX_STEP_COUNT);
    Phase phase = new Phase(settings.rate(), Math.toIntExact(limit.toSeconds()));
    return LoadPlan.of(
        seed,
        scenario.getTraffic().getTraffic(phase.getRequestCount()),
        settings.warmUpSeconds(),
        phase);
  }

  private static boolean hasConverged(ClusterStatus status) {
    return status.isHealthy()
        && status.nodes().stream()
                .map(node -> node.findStatus().map(NodeStatus::appliedSequence))
                .distinct()
                .count()
            == 1;
  }

  private static NodeStatus getSequencerStatus(ClusterStatus healthyStatus) {
    return healthyStatus.nodes().getFirst().findStatus().orElseThrow();
  }
}
