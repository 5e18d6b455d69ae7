package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RewindTest {
  private final TestPipeline pipeline = new TestPipeline(5);
  private final TestReplica replica = pipeline.getReplica(Role.RISK, 0);
  private long stableIndex;

  @BeforeEach
  void createCheckpointAndALogLongerThanTheRing() {
    pipeline.sendBatches(300);
    stableIndex = pipeline.createStableCheckpoint();
    pipeline.sendBatches(TestPipeline.RING_BATCHES);
  }

  @Test
  void newEpochReplaysToTheSameDigests() {
    Map<Long, Long> expectedDigests = Map.copyOf(replica.stageDigests);
    pipeline.sequencer.openEpoch();

    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).containsExactly(0L, stableIndex);
    assertThat(replica.stageDigests).containsAllEntriesOf(expectedDigests);
  }

  @Test
  void powerLossEverywhereRecoversFromTheLocalDisks() {
    for (TestReplica member : pipeline.replicas) {
      member.crash();
      member.disk.losePower();
      member.start();
    }
    pipeline.waitForState(pipeline.getReplica(Role.ORDER, 0), ReplicaState.EMPTY);
    assertThat(pipeline.replicas).noneMatch(member -> member.service.getStatus().caughtUp());
    pipeline.sequencer.openEpoch();

    pipeline.assertConverges();
    assertThat(pipeline.replicas).allMatch(member -> member.getFetchedBytes() == 0);
  }

  @Test
  void transferSurvivesTwoNewEpochs() {
    // Otherwise a replay that is faster than the transfer overflows the replica's window.
    stableIndex = pipeline.createStableCheckpoint();
    replica.restartWithEmptyDisk();
    pipeline.waitUntil(() -> replica.getFetchedBytes() > 0);
    pipeline.sequencer.openEpoch();
    pipeline.waitUntil(() -> replica.getFetchedBytes() > SummingMachine.SEGMENT_BYTES);
    pipeline.sequencer.openEpoch();

    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).containsExactly(stableIndex);
    assertThat(replica.getMetric("replica_snapshot_transfers_total")).isEqualTo(1);
  }

  @Test
  void fallbackCheckpointIsUsedIfNobodyHoldsTheStableOne() {
    List<String> olderManifests = replica.listFiles(".manifest");
    pipeline.createStableCheckpoint();
    for (String name : replica.listFiles(".manifest")) {
      if (!olderManifests.contains(name)) {
        pipeline.replicas.forEach(member -> member.disk.delete(name));
      }
    }
    pipeline.sequencer.openEpoch();
    pipeline.waitForState(replica, ReplicaState.EMPTY);
    pipeline.sequencer.openEpochAtFallback();

    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).containsExactly(0L, stableIndex);
  }
}
