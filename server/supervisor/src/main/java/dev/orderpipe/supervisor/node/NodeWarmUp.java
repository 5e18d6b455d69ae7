package dev.orderpipe.supervisor.node;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.node.Node;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Logging;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.tuning.HostMemory;
import dev.orderpipe.tuning.TuningProfile;
import dev.orderpipe.warmup.WarmUp;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WarmUp} beside a node while that has nothing to do. The node never waits for it. A
 * node that starts under load skips it, because real traffic compiles the same code and needs the
 * cores.
 */
public final class NodeWarmUp implements Agent {
  /** The environment variable with the time limit in seconds; 0 disables the warm-up. */
  public static final String LIMIT_VARIABLE = "ORDERPIPE_WARM_UP_SECONDS";

  private static final Logger LOG = LoggerFactory.getLogger(NodeWarmUp.class);
  private static final Duration STEP = Duration.ofMillis(100);

  /** Heartbeats alone stay below this. */
  private static final long MIN_BUSY_DATAGRAMS_PER_STEP = 80;

  private static final int MIN_LOAD_STEPS = 4;

  /** A node that recovers under load can receive nothing for several steps. */
  private static final int MIN_QUIET_STEPS = 10;

  private static final int MAX_BUSY_STEPS = 50;
  private static final Duration SERVICE_UNTIL_WARM = Duration.ofSeconds(10);

  /** A warm-up takes up to 400 MB. */
  private static final long MIN_BYTES_PER_NODE = 900L << 20;

  /** The private pipeline grows by about 3.5 MiB per second, and a sequencer has only 430 MiB. */
  private static final Duration MAX_SEQUENCER_DURATION = Duration.ofSeconds(14);

  /** Twice the JVM's ZUncommitDelay. */
  private static final Duration UNCOMMIT_DURATION = Duration.ofSeconds(2);

  private final Node node;
  private final AtomicLong runningGauge;
  private final AtomicLong coldGauge;
  private final boolean isNewNode;
  private final Runnable onWarm;
  private long warmDeadlineNs = Long.MAX_VALUE;
  private long nextSampleNs;
  private long datagramCount;
  private int quietStepCount;
  private volatile boolean busy;
  private volatile boolean idle;
  private volatile boolean threadAlive;
  private volatile boolean warmedUp;

  /**
   * A node that is not new first recovers, and only then warms up. {@code onWarm} runs once, on the
   * polling thread, after the warm-up or some time of service.
   */
  NodeWarmUp(Node node, Metrics metrics, boolean isNewNode, Runnable onWarm) {
    this.onWarm = onWarm;
    this.node = node;
    this.isNewNode = isNewNode;
    runningGauge = metrics.register(SummaryMetrics.WARMING_UP);
    coldGauge = metrics.register(SummaryMetrics.COLD);
  }

  /** Returns the time limit that the environment sets, or else that of {@code profile}. */
  public static Duration getLimit(TuningProfile profile) {
    String seconds = System.getenv(LIMIT_VARIABLE);
    if (seconds != null && !seconds.matches("\\d{1,6}")) {
      throw CommandException.forBadInput(
          LIMIT_VARIABLE + " must be a number of seconds, but is \"" + seconds + '"');
    }
    return seconds == null ? profile.warmUpLimit() : Duration.ofSeconds(Long.parseLong(seconds));
  }

  static boolean fitsMemory(HostMemory memory, int nodeCount) {
    return Math.min(memory.maxHeapBytes(), memory.machineBytes() / nodeCount) >= MIN_BYTES_PER_NODE;
  }

  /** Returns whether none of {@code nodes} is warming up after at most {@code timeout}. */
  public static boolean awaitEnd(Cluster cluster, List<NodeConfig> nodes, Duration timeout)
      throws IOException {
    // A node that has just started samples its load before it begins.
    Polling.sleep(STEP.multipliedBy(MIN_LOAD_STEPS + MIN_QUIET_STEPS));
    return Polling.waitUntil(
        timeout,
        () ->
            cluster.queryStatus(nodes, /* includeMetrics= */ false).nodes().stream()
                .noneMatch(NodeSummary::isWarmingUp));
  }

  void start(ClusterConfig config, TuningProfile profile, Path scratchDirectory) {
    Runnable task =
        () -> {
          try {
            long requestCount = runWarmUp(config, profile, scratchDirectory);
            LOG.info("The warm-up ended after {} private requests", requestCount);
            if (requestCount > 0) {
              releaseMemory();
              warmedUp = true;
            }
          } catch (IOException | RuntimeException e) {
            LOG.warn("The warm-up failed, so the first requests will be slower", e);
          } finally {
            threadAlive = false;
            runningGauge.set(0);
          }
        };
    threadAlive = true;
    coldGauge.set(1);
    Thread.ofPlatform().name("warm-up").daemon().start(task);
  }

  /** Runs the real node, and samples its load for the warm-up's thread. */
  @Override
  public int doWork(long nowNs) {
    if (nowNs >= nextSampleNs) {
      sampleNode(nowNs);
    }
    return node.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return node.getNextDeadlineNs();
  }

  private void sampleNode(long nowNs) {
    nextSampleNs = nowNs + STEP.toNanos();
    busy = node.getDatagramCount() - datagramCount >= MIN_BUSY_DATAGRAMS_PER_STEP;
    datagramCount = node.getDatagramCount();
    NodeStatus status = node.getStatus();
    boolean serving = status.caughtUp() && status.available();
    // An ejected node may be recovering on this machine, and needs its cores.
    quietStepCount = busy || !status.ejections().isEmpty() ? 0 : quietStepCount + 1;
    idle = serving && (isNewNode || quietStepCount >= MIN_QUIET_STEPS);
    warmDeadlineNs =
        serving ? Math.min(warmDeadlineNs, nowNs + SERVICE_UNTIL_WARM.toNanos()) : Long.MAX_VALUE;
    if (!threadAlive && ((warmedUp && serving) || nowNs >= warmDeadlineNs)) {
      nextSampleNs = Long.MAX_VALUE;
      coldGauge.set(0);
      onWarm.run();
    }
  }

  private long runWarmUp(ClusterConfig config, TuningProfile profile, Path scratchDirectory)
      throws IOException {
    // An empty disk in a loaded cluster also makes a new node, so the load must be sampled first.
    Polling.sleep(STEP.multipliedBy(MIN_LOAD_STEPS));
    if (!awaitIdleNode()) {
      return 0;
    }
    long limitNs = getLimit(profile).toNanos();
    if (node.getRole() == Role.SEQUENCER) {
      limitNs = Math.min(limitNs, MAX_SEQUENCER_DURATION.toNanos());
    }
    long deadlineNs = System.nanoTime() + limitNs;
    return runPrivatePipeline(
        config,
        profile,
        scratchDirectory,
        _ -> System.nanoTime() - deadlineNs < 0 && awaitIdleNode());
  }

  /** Decides before each step whether a warm-up continues. It may block. */
  interface StepCondition {
    boolean permitsStep(WarmUp warmUp) throws IOException;
  }

  /** Returns the number of private requests. Blocking. */
  static long runPrivatePipeline(
      ClusterConfig config, TuningProfile profile, Path scratchDirectory, StepCondition condition)
      throws IOException {
    FileTrees.deleteTree(scratchDirectory);
    try (Closeable _ = Logging.muteThread();
        WarmUp warmUp = new WarmUp(config, profile, scratchDirectory)) {
      while (!warmUp.isComplete() && condition.permitsStep(warmUp)) {
        warmUp.runFor(STEP);
      }
      return warmUp.getDecidedCount();
    } finally {
      FileTrees.deleteTree(scratchDirectory);
    }
  }

  /** The first collection only lets cleaners run. The compilers finish their queues meanwhile. */
  private static void releaseMemory() throws IOException {
    System.gc();
    Polling.sleep(STEP);
    System.gc();
    Polling.sleep(UNCOMMIT_DURATION);
  }

  /** Returns false if the node has been busy for so long that it is warm. */
  private boolean awaitIdleNode() throws IOException {
    int busyStepCount = 0;
    while (busy || !(idle || (isNewNode && busyStepCount < MIN_LOAD_STEPS))) {
      if (busy && ++busyStepCount == MAX_BUSY_STEPS) {
        return false;
      }
      Polling.sleep(STEP);
    }
    runningGauge.set(1);
    return true;
  }
}
