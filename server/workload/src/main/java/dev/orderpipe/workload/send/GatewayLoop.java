package dev.orderpipe.workload.send;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.io.LongCycle;
import dev.orderpipe.io.LongCycleLog;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.ThreadAffinity;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.tuning.HostInspector;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** A {@link GatewayGroup} on real sockets, polled by the caller's thread or by its own. */
public final class GatewayLoop implements AutoCloseable {
  private static final long ANSWER_POLL_INTERVAL_NS = 10_000_000;
  private static final long THREAD_START_DELAY_NS = 50_000_000;

  private final SystemEnvironment environment;
  private final GatewayGroup gateways;
  private final boolean sharesHostWithNodes;
  private CompletableFuture<?> backgroundRun = CompletableFuture.completedFuture(null);
  private volatile boolean isClosing;

  public GatewayLoop(ClusterDirectory directory, int[] gatewayIds, Duration timeout, Duration tick)
      throws IOException {
    this(
        directory,
        gatewayIds,
        GatewaySettings.DEFAULT.withRequestTimeout(timeout),
        tick,
        /* sharesSockets= */ true);
  }

  public GatewayLoop(
      ClusterDirectory directory,
      int[] gatewayIds,
      GatewaySettings settings,
      Duration tick,
      boolean sharesSockets)
      throws IOException {
    ClusterConfig config = directory.readConfig();
    List<ClusterAccess> accesses = new ArrayList<>();
    for (int id : gatewayIds) {
      accesses.add(new ClusterAccess(config, id, directory.getKeyFiles().readClientKey(id)));
    }
    long localNodeCount = HostInspector.countNodesOnThisHost(config);
    sharesHostWithNodes = localNodeCount > 0;
    environment = new SystemEnvironment(HostInspector.THIS_HOST.selectPolling(localNodeCount + 1));
    try {
      gateways = new GatewayGroup(environment, accesses, settings, tick, sharesSockets);
    } catch (IOException e) {
      environment.close();
      throw e;
    }
  }

  public GatewayGroup getGateways() {
    return gateways;
  }

  /** Call it before the first cycle. */
  public void recordLongCycles() {
    environment.recordLongCycles();
  }

  /** Requires that no source runs in the background. */
  public List<LongCycle> listLongCycles() {
    LongCycleLog log = environment.getLongCycleLog();
    return log == null ? List.of() : log.listLongest(/* startMicros= */ 0, Integer.MAX_VALUE);
  }

  public void awaitConnection() throws ConnectException {
    while (!gateways.finishConnect()) {
      runCycle();
    }
  }

  /** Polls once on the caller's thread, which requires that no source runs in the background. */
  public void runCycle() {
    environment.runCycle(gateways);
  }

  /** Returns a monotonic time by which background threads that start now are running. */
  public long selectStartTimeNs() {
    return environment.getClock().getMonotonicNs() + THREAD_START_DELAY_NS;
  }

  public void startInBackground(RequestSource source) {
    startInBackground(source, /* threadIndex= */ 0, /* threadCount= */ 1);
  }

  /**
   * Starts one of {@code threadCount} senders. On a machine without nodes they get disjoint
   * processors, because the kernel wakes several on one, and separates them only at its next tick.
   */
  public void startInBackground(RequestSource source, int threadIndex, int threadCount) {
    gateways.setSource(source);
    Runnable loop =
        () -> {
          if (!sharesHostWithNodes && threadCount > 1) {
            ThreadAffinity.restrictToShare(threadIndex, threadCount);
          }
          while (!source.isFinished() && !isClosing) {
            runCycle();
          }
        };
    backgroundRun =
        CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon().name("sender")::start);
  }

  /** Sleeps briefly. Rethrows the exception that ended the background thread, if one did. */
  public void awaitMoreAnswers() {
    if (backgroundRun.isDone()) {
      awaitBackgroundRun();
    }
    LockSupport.parkNanos(ANSWER_POLL_INTERVAL_NS);
  }

  public void awaitBackgroundRun() {
    backgroundRun.join();
  }

  @Override
  public void close() {
    isClosing = true;
    environment.stop();
    try (environment;
        gateways) {
      backgroundRun.handle((_, _) -> this).join();
    }
  }
}
