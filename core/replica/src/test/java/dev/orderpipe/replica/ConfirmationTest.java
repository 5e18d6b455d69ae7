package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConfirmationTest {
  private final TestPipeline pipeline = new TestPipeline(2);
  private final TestReplica reply = pipeline.getReplica(Role.REPLY, 0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneDeadReplicaPerStageDelaysNoReply(int replicaIndex) {
    Role.STAGES.forEach(stage -> pipeline.getReplica(stage, replicaIndex).crash());
    TestReplica survivor = pipeline.getReplica(Role.REPLY, (replicaIndex + 1) % NodeId.GROUP_SIZE);

    for (long sequence = 1; sequence <= 20; sequence++) {
      pipeline.sendBatches(1);
      assertThat(survivor.machine.releasedSequence).isEqualTo(sequence);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDER", "RISK"})
  void releasesNothingThatOnlyOneReplicaComputed(Role stage) {
    pipeline.sendBatches(5);
    pipeline.getReplica(stage, 0).crash();
    pipeline.getReplica(stage, 1).process.pause();
    pipeline.sendBatches(20);
    assertThat(pipeline.getReplica(stage, 2).stageDigests).hasSize(25);
    assertThat(reply.machine.releasedSequence).isEqualTo(5);

    pipeline.getReplica(stage, 1).process.resume();
    pipeline.assertConverges();
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDER", "RISK"})
  void wrongOutputOfTheFastestReplicaIsNeverApplied(Role stage) {
    TestReplica faulty = pipeline.getReplica(stage, 0);
    List<TestReplica> peers = List.of(pipeline.getReplica(stage, 1), pipeline.getReplica(stage, 2));

    pipeline.sendBatches(5);

    faulty.machine.corruptSum();
    peers.forEach(peer -> peer.process.pause());
    pipeline.sendBatches(5);
    assertThat(reply.stageDigests).hasSize(5);
    peers.forEach(peer -> peer.process.resume());
    pipeline.waitUntil(() -> reply.machine.releasedSequence == 10);

    pipeline.sequencer.declareDiverged(faulty.id);
    pipeline.sendBatches(50);
    pipeline.assertConverges();
    assertThat(faulty.getMetric(DiscardCause.DIVERGED.getMetricName())).isEqualTo(1);
    assertThat(reply.loadedIndexes).containsExactly(0L);
  }

  @Test
  void replicaCountsOnlyAfterItsTransferAndThenItsOutputMatches() {
    TestReplica joiner = pipeline.getReplica(Role.RISK, 0);
    pipeline.sendBatches(300);
    pipeline.createStableCheckpoint();
    joiner.restartWithEmptyDisk();
    pipeline.waitUntil(() -> joiner.getFetchedBytes() > 0);
    joiner.disk.setStalled(true);
    long confirmedSequence = reply.machine.releasedSequence;

    pipeline.getReplica(Role.RISK, 2).crash();
    pipeline.sendBatches(20);
    assertThat(reply.machine.releasedSequence).isEqualTo(confirmedSequence);
    assertThat(pipeline.getReport(joiner).appliedIndex()).isZero();

    joiner.disk.setStalled(false);
    pipeline.assertConverges();
  }
}
