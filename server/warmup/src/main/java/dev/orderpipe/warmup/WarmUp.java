package dev.orderpipe.warmup;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.tuning.TuningProfile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JVM load and compile the request path, by sending traffic through a pipeline that
 * exists only in this process. Nothing of it reaches a real log. One thread must create, run and
 * close it. See journal/warm-up.md.
 */
public final class WarmUp implements Closeable {
  /** Three replicas then pass the optimizing compiler's threshold for per-round code. */
  private static final long REQUEST_COUNT = 300_000;

  private static final long REQUESTS_PER_FAILOVER = 40_000;
  private static final long LEADER_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(150);

  private record AgentPair(Agent first, Agent second) implements Agent {
    @Override
    public int doWork(long nowNs) {
      return first.doWork(nowNs) + second.doWork(nowNs);
    }

    @Override
    public long getNextDeadlineNs() {
      return Math.min(first.getNextDeadlineNs(), second.getNextDeadlineNs());
    }
  }

  private final SystemEnvironment environment = new SystemEnvironment();
  private final AgentPair agent;
  private final SyntheticTraffic traffic;
  private @Nullable PrivatePipeline pipeline;
  private long nextFailoverCount = REQUESTS_PER_FAILOVER / 10;

  /**
   * Makes {@code scratchDirectory} a cluster directory, which the caller deletes after {@link
   * #close}.
   */
  public WarmUp(ClusterConfig model, TuningProfile profile, Path scratchDirectory)
      throws IOException {
    try {
      environment.recordLongCycles();
      pipeline = new PrivatePipeline(environment, model, new ClusterDirectory(scratchDirectory));
      pipeline.startNodes(scratchDirectory, profile);
      traffic = new SyntheticTraffic(environment, pipeline);
      agent = new AgentPair(traffic, pipeline);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Sends traffic for about {@code duration}, or until the warm-up is complete. */
  public void runFor(Duration duration) {
    PrivatePipeline nodes = Objects.requireNonNull(pipeline);

    Clock clock = environment.getClock();
    long endNs = clock.getMonotonicNs() + duration.toNanos();
    while (!isComplete() && clock.getMonotonicNs() < endNs) {
      environment.runCycle(agent);
      if (getDecidedCount() >= nextFailoverCount) {
        nextFailoverCount += REQUESTS_PER_FAILOVER;
        nodes.pauseLeader(clock.getMonotonicNs() + LEADER_PAUSE_NS);
      }
    }
  }

  /** Sends no traffic, but serves the clients of the scratch directory until {@code isFinished}. */
  public void serveUntil(BooleanSupplier isFinished) {
    while (!isFinished.getAsBoolean()) {
      environment.runCycle(Objects.requireNonNull(pipeline));
    }
  }

  public long getDecidedCount() {
    return traffic.getDecidedCount();
  }

  public boolean isComplete() {
    return getDecidedCount() >= REQUEST_COUNT;
  }

  @Override
  public void close() throws IOException {
    try (PrivatePipeline _ = pipeline) {
      environment.close();
    }
  }
}
