package dev.orderpipe.supervisor;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.warmup.StageWarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link StageWarmUp} beside a restarted replica, until that applies its first batch. */
final class StageWarmUpStarter {
  private static final Logger LOG = LoggerFactory.getLogger(StageWarmUpStarter.class);

  private StageWarmUpStarter() {}

  static void startWarmUp(Role role, Metrics metrics, Path scratchDirectory) {
    if (role == Role.ORDER || role == Role.RISK) {
      AtomicLong appliedBatches = metrics.register("replica_applied_batches_total");
      Thread.ofPlatform()
          .name("stage-warm-up")
          .daemon()
          .start(() -> runWarmUp(role, appliedBatches, scratchDirectory));
    }
  }

  private static void runWarmUp(Role role, AtomicLong appliedBatches, Path scratchDirectory) {
    try {
      FileTrees.deleteTree(scratchDirectory);
      long requestCount =
          StageWarmUp.warmUpStage(role, scratchDirectory, () -> appliedBatches.get() > 0);
      LOG.info("The stage's warm-up ended after {} scratch requests", requestCount);
      FileTrees.deleteTree(scratchDirectory);
    } catch (IOException | RuntimeException e) {
      LOG.warn("The stage's warm-up failed, so catching up will be slower", e);
    }
  }
}
