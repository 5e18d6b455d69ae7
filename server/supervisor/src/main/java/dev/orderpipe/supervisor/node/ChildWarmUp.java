package dev.orderpipe.supervisor.node;

import dev.orderpipe.io.system.scheduling.Threads;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.tuning.TuningProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles the code with which a split's child receives requests and sends replies. Copying the
 * parent's log does not run it, so the requests that wait at the fork would be interpreted. See
 * journal/split.md.
 */
final class ChildWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(ChildWarmUp.class);

  private static final long REQUEST_COUNT = 20_000;

  /** The child must later replay what its parent decides meanwhile. */
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private ChildWarmUp() {}

  /** Starts it on its own thread, if a node with {@code role} has clients. Never fails. */
  static CompletableFuture<Void> startWarmUp(
      Role role, ClusterConfig config, TuningProfile profile, Path scratchDirectory) {
    return role == Role.SEQUENCER || role == Role.REPLY
        ? CompletableFuture.runAsync(
            () -> runWarmUp(config, profile, scratchDirectory),
            task -> Threads.startDaemon("warm-up", task))
        : CompletableFuture.completedFuture(null);
  }

  private static void runWarmUp(ClusterConfig config, TuningProfile profile, Path directory) {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    try {
      long requestCount =
          NodeWarmUp.runPrivatePipeline(
              config,
              profile,
              directory,
              warmUp ->
                  warmUp.getDecidedCount() < REQUEST_COUNT && System.nanoTime() - deadlineNs < 0);
      LOG.info("The warm-up ended after {} private requests", requestCount);
    } catch (IOException | RuntimeException e) {
      LOG.warn("The warm-up failed, so the split will delay requests longer", e);
    }
  }
}
