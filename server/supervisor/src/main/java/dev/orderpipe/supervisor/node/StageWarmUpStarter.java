package dev.orderpipe.supervisor.node;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.warmup.CheckpointWarmUp;
import dev.orderpipe.warmup.StageWarmUp;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link StageWarmUp} beside an order replica until that applies requests, and a {@link
 * CheckpointWarmUp} beside every replica.
 */
final class StageWarmUpStarter {
  private static final Logger LOG = LoggerFactory.getLogger(StageWarmUpStarter.class);

  /** A new cluster logs a few control records before its first request. */
  private static final int MAX_IDLE_BATCHES = 32;

  private StageWarmUpStarter() {}

  static void startWarmUp(Role role, Metrics metrics) {
    if (role != Role.SEQUENCER) {
      AtomicLong appliedBatches = metrics.register("replica_applied_batches_total");
      Thread.ofPlatform()
          .name("stage-warm-up")
          .daemon()
          .start(() -> runWarmUp(role, appliedBatches));
    }
  }

  private static void runWarmUp(Role role, AtomicLong appliedBatches) {
    try {
      if (role == Role.ORDER) {
        long requestCount =
            StageWarmUp.warmUpOrderStage(() -> appliedBatches.get() > MAX_IDLE_BATCHES);
        LOG.info("The stage's warm-up ended after {} scratch requests", requestCount);
      }
      CheckpointWarmUp.takeScratchCheckpoint(role);
    } catch (IOException | RuntimeException e) {
      LOG.warn("The stage's warm-up failed, so catching up will be slower", e);
    }
  }
}
