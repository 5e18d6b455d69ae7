package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.NetworkConditions;
import dev.orderpipe.simulatedio.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

final class ApplyLoopTest {
  private final TestPipeline pipeline = new TestPipeline(1);
  private final TestReplica replica = pipeline.getReplica(Role.RISK, 0);

  @Test
  void replicasAgreeUnderLossDuplicationAndReordering() {
    pipeline
        .simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE
                .withLoss(0.2)
                .withDuplication(0.1)
                .withReordering(0.2, Duration.ofMillis(5)));
    pipeline.sendBatches(200);

    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).containsExactly(0L);
  }

  @Test
  void statusDigestsOfALaggingReplicaShareSequenceNumbersWithItsPeers() {
    pipeline.sendBatches(140);
    replica.process.pause();
    pipeline.sendBatches(150);

    SortedMap<Long, Long> lagging = replica.service.getStatus().digests();
    assertThat(pipeline.getReplica(Role.RISK, 1).service.getStatus().digests())
        .containsEntry(128L, lagging.get(128L));
  }

  @Test
  void prefetchesEachLaterBatchOnceWhileWaitingForTheDisk() {
    replica.machine.waitingForDisk = true;
    pipeline.sendBatches(10);
    assertThat(replica.stageDigests).isEmpty();
    assertThat(replica.machine.prefetchCount).isEqualTo(9);

    replica.machine.waitingForDisk = false;
    pipeline.assertConverges();
  }

  @Test
  void histogramsShowTheOneDelayedBatch() {
    replica.process.pause();
    pipeline.sendBatches(1);
    pipeline.simulation.runFor(Duration.ofMillis(48));
    replica.process.resume();
    pipeline.assertConverges();

    pipeline.simulation.runFor(Duration.ofMillis(300));
    for (String step : List.of("receive", "apply", "send")) {
      String name = "replica_" + step + "_latency_microseconds";
      assertThat(replica.getMetric(name + "_bucket{le=\"30000\"}")).isEqualTo(3);
      assertThat(replica.getMetric(name + "_bucket{le=\"100000\"}")).isEqualTo(4);
      assertThat(replica.getMetric(name + "_count")).isEqualTo(4);
    }
  }

  @Test
  void reportsALowDiskUntilSpaceIsFree() {
    replica.disk.setCapacityBytes(TestReplica.MIN_FREE_BYTES - 1);
    pipeline.waitUntil(() -> pipeline.getReport(replica).lowDisk() != 0);

    replica.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    pipeline.waitUntil(() -> pipeline.getReport(replica).lowDisk() == 0);
  }
}
