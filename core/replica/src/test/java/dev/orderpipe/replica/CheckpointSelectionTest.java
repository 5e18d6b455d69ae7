package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaState;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which checkpoint a restarted replica loads, if not simply the stable one. */
final class CheckpointSelectionTest {
  private final TestPipeline pipeline = new TestPipeline(5);
  private final TestReplica order = pipeline.getReplica(Role.ORDER, 0);
  private final TestReplica risk = pipeline.getReplica(Role.RISK, 0);
  private long localIndex;

  @BeforeEach
  void createCheckpointWithFullRings() {
    pipeline.sequencer.setAvailable(true);
    pipeline.sendBatches(2 * TestPipeline.RING_BATCHES);
    localIndex = pipeline.createStableCheckpoint();
  }

  @Test
  void riskReplicaFetchesOnlyTheFilesThatItMissed() {
    risk.crash();

    assertRestartLoadsNewStableCheckpoint();

    assertThat(risk.getFetchedBytes()).isPositive().isLessThan(SummingMachine.SEGMENT_BYTES);
  }

  @Test
  void riskReplicaFetchesTheStableCheckpointIfItsFallbackHasLeftTheRings() {
    risk.crash();
    pipeline.sendBatches(TestPipeline.RING_BATCHES);
    assertRestartLoadsNewStableCheckpoint();
  }

  @Test
  void riskReplicaFetchesTheStableCheckpointIfItsFallbackIsCorrupt() throws IOException {
    risk.crash();
    risk.corruptFiles(".data");
    assertRestartLoadsNewStableCheckpoint();
  }

  @Test
  void orderReplicaStartsFromItsPeersCheckpointButIsLiveOnlyOnceThatIsStable() {
    long index = restartOrderReplicaFromPendingCheckpoint();

    assertThat(pipeline.sequencer.tryDeclareStable(index)).isTrue();
    pipeline.assertConverges();
    assertThat(order.loadedIndexes).containsExactly(index);
  }

  @Test
  void orderReplicaCopiesTheStableCheckpointIfNoLaterOneBecomesStable() {
    long index = restartOrderReplicaFromPendingCheckpoint();

    pipeline.assertConverges();
    assertThat(order.loadedIndexes).containsExactly(index);
    assertThat(order.listFiles(".manifest"))
        .anyMatch(name -> name.contains("-" + localIndex + "-"));
  }

  @Test
  void unavailablePartitionDoesNotWaitForAStableCheckpoint() {
    restartOrderReplicaFromPendingCheckpoint();

    pipeline.sequencer.setAvailable(false);
    pipeline.waitForState(order, ReplicaState.LIVE);
    pipeline.sequencer.setAvailable(true);
    pipeline.assertConverges();
  }

  @Test
  void rewindReplacesAPendingCheckpointByTheStableOne() {
    long index = restartOrderReplicaFromPendingCheckpoint();

    pipeline.sequencer.setAvailable(false);
    pipeline.sequencer.openEpoch();
    pipeline.assertConverges();
    assertThat(order.loadedIndexes).containsExactly(index, localIndex);
  }

  @Test
  void coldStartBesideAPendingCheckpointReadsOnlyTheStableOne() {
    pipeline.sequencer.setAvailable(false);
    pipeline.sequencer.appendCheckpoint();
    pipeline.sendBatches(50);
    risk.crash();
    pipeline.sequencer.getProcess().pause();
    pipeline.simulation.runFor(Duration.ofSeconds(1));
    risk.start();
    pipeline.simulation.runFor(Duration.ofSeconds(1));
    pipeline.sequencer.getProcess().resume();

    pipeline.assertConverges();
    assertThat(risk.loadedIndexes).containsExactly(localIndex);
    assertThat(risk.readSnapshots).hasSize(2).containsOnly(risk.readSnapshots.getFirst());
  }

  @Test
  void miscomputedLocalCheckpointIsNeverLoaded() {
    risk.machine.corruptSum();
    pipeline.sequencer.appendCheckpoint();
    pipeline.sendBatches(30);
    risk.crash();
    pipeline.createStableCheckpoint();
    long stableIndex = pipeline.createStableCheckpoint();
    startRiskReplicaWithKnownRings();
    risk.stageDigests.keySet().removeIf(sequence -> sequence <= stableIndex);

    pipeline.assertConverges();
    assertThat(risk.loadedIndexes).containsExactly(stableIndex);
  }

  /** As under load, the order replicas' marks arrive before the first announcement. */
  private void startRiskReplicaWithKnownRings() {
    pipeline.sequencer.getProcess().pause();
    pipeline.simulation.runFor(Duration.ofMillis(5));
    risk.start();
    pipeline.simulation.runFor(Duration.ofMillis(50));
    pipeline.sequencer.getProcess().resume();
  }

  private void assertRestartLoadsNewStableCheckpoint() {
    long stableIndex = pipeline.createStableCheckpoint();
    startRiskReplicaWithKnownRings();
    pipeline.assertConverges();
    assertThat(risk.loadedIndexes).containsExactly(stableIndex);
  }

  private long restartOrderReplicaFromPendingCheckpoint() {
    order.crash();
    long index = pipeline.sequencer.appendCheckpoint();
    pipeline.sendBatches(50);
    pipeline.sequencer.announceOrderCheckpointOf(pipeline.getReplica(Role.ORDER, 1).id);
    order.restartWithEmptyDisk();
    pipeline.sendBatches(200);
    assertThat(order.loadedIndexes).containsExactly(index);
    assertThat(pipeline.getReport(order).state()).isEqualTo(ReplicaState.CATCHING_UP);
    return index;
  }
}
