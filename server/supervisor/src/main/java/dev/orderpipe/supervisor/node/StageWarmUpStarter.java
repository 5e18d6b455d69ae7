package dev.orderpipe.supervisor.node;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.system.scheduling.Threads;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.warmup.CheckpointWarmUp;
import dev.orderpipe.warmup.StageWarmUp;
import dev.orderpipe.warmup.SweepWarmUp;
import java.io.IOException;
import java.time.Duration;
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

  /** Is shorter than the start of the child. */
  private static final Duration SPLIT_POLL_INTERVAL = Duration.ofSeconds(1);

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

  /** Runs a {@link SweepWarmUp} beside a risk replica at its first split; in a child, at once. */
  static void startSweepWarmUp(Metrics metrics, boolean isPendingChild) {
    AtomicLong splitCount = metrics.register(RiskStateMachine.PREPARED_SPLITS_METRIC);
    Threads.startDaemon(
        "sweep-warm-up",
        () -> {
          try {
            while (!isPendingChild && splitCount.get() == 0) {
              Polling.sleep(SPLIT_POLL_INTERVAL);
            }
            SweepWarmUp.splitScratchState();
          } catch (IOException | RuntimeException e) {
            LOG.warn("The sweep's warm-up failed, so the split will delay requests longer", e);
          }
        });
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
