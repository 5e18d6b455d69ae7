package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class CheckpointTest {
  private final TestPipeline pipeline = new TestPipeline(3);
  private final TestReplica replica = pipeline.getReplica(Role.ORDER, 0);

  @Test
  void replicasWriteIdenticalSnapshotsAndKeepTheLastTwo() {
    for (int i = 0; i < 5; i++) {
      pipeline.createStableCheckpoint();
    }

    assertThat(replica.listFiles(".manifest")).hasSize(2);
    assertThat(replica.listFiles(".data")).hasSize(2);
    assertThat(replica.disk.listFiles())
        .isEqualTo(pipeline.getReplica(Role.ORDER, 1).disk.listFiles());
  }

  @Test
  void fullDiskFailsTheCheckpointButNotTheStream() {
    replica.disk.setCapacityBytes(0);
    pipeline.createStableCheckpoint();
    pipeline.assertConverges();
    assertThat(replica.getMetric("replica_failed_checkpoints_total")).isEqualTo(1);
    assertThat(pipeline.getReport(replica).checkpointIndex()).isZero();

    replica.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    long index = pipeline.createStableCheckpoint();
    assertThat(pipeline.getReport(replica).checkpointIndex()).isEqualTo(index);
  }

  @Test
  void stalledDiskSkipsCheckpointsButDoesNotPauseTheStream() {
    pipeline.createStableCheckpoint();
    replica.disk.setStalled(true);
    pipeline.createStableCheckpoint();
    pipeline.createStableCheckpoint();

    pipeline.assertConverges();
    assertThat(replica.getMetric("replica_skipped_checkpoints_total")).isEqualTo(1);
  }

  @Test
  void stateThatDriftedFromItsHashIsRebuilt() {
    replica.machine.drifted = true;
    pipeline.createStableCheckpoint();

    pipeline.assertConverges();
    assertThat(replica.getMetric(DiscardCause.CORRUPT_STATE.getMetricName())).isEqualTo(1);
  }

  @Test
  void powerLossDuringACheckpointLeavesTheStableOneLoadable() {
    pipeline.sendBatches(100);
    long stableIndex = pipeline.createStableCheckpoint();
    for (int delayMicros = 0; delayMicros < 4000; delayMicros += 200) {
      pipeline.sequencer.appendCheckpoint();
      pipeline.simulation.runFor(Duration.ofNanos(delayMicros * 1000L));
      replica.crash();
      replica.disk.losePower();
      replica.start();

      pipeline.assertConverges();
      assertThat(replica.loadedIndexes).containsExactly(stableIndex);
      assertThat(replica.getFetchedBytes()).isZero();
    }
  }
}
