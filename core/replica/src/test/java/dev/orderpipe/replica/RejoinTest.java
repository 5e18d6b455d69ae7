package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.storage.CorruptFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RejoinTest {
  private static final int SEGMENT_COUNT = 3;
  private static final int SUM_BYTES = 2 * Long.BYTES;
  private static final int SNAPSHOT_BYTES =
      SEGMENT_COUNT * SummingMachine.SEGMENT_BYTES + SUM_BYTES;

  private final TestPipeline pipeline = new TestPipeline(4);
  private final TestReplica replica = pipeline.getReplica(Role.RISK, 0);
  private final TestReplica firstDonor = pipeline.getReplica(Role.RISK, 1);
  private long stableIndex;

  @BeforeEach
  void createCheckpointBeyondTheRing() {
    pipeline.sendBatches(SEGMENT_COUNT * SummingMachine.SEGMENT_RECORDS);
    stableIndex = pipeline.createStableCheckpoint();
  }

  @Test
  void pausedReplicaKeepsItsState() {
    replica.process.pause();
    pipeline.sendBatches(150);
    pipeline.createStableCheckpoint();
    replica.process.resume();

    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).containsExactly(0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDER", "RISK", "REPLY"})
  void emptyDiskRejoinsAtAnExactCutWithOnePacedTransfer(Role stage) {
    pipeline.createStableCheckpoint();
    long index = pipeline.createStableCheckpoint();
    TestReplica joiner = pipeline.getReplica(stage, 0);
    joiner.restartWithEmptyDisk();
    joiner.stageDigests.clear();
    long startNs = pipeline.simulation.getNowNs();
    pipeline.sendBatchesUntil(() -> joiner.getFetchedBytes() == SNAPSHOT_BYTES);
    long durationNs = pipeline.simulation.getNowNs() - startNs;

    pipeline.assertConverges();
    assertThat(joiner.loadedIndexes).containsExactly(index);
    assertThat(joiner.stageDigests).containsKey(index + 1).doesNotContainKey(index);
    assertThat(TimeUnit.SECONDS.toNanos(SNAPSHOT_BYTES) / durationNs)
        .isLessThanOrEqualTo(TestReplica.TRANSFER.maxBytesPerSecond());
  }

  @Test
  void outdatedAnnouncementDoesNotMakeAnErasedReplicaLiveWithoutTheStableCheckpoint() {
    TestPipeline shortLog = new TestPipeline(5);
    shortLog.sequencer.setAvailable(true);
    shortLog.createStableCheckpoint();
    long index = shortLog.createStableCheckpoint();
    TestReplica joiner = shortLog.getReplica(Role.REPLY, 0);
    shortLog.sequencer.setRepeatsFirstState(true);
    joiner.crash();
    joiner.disk.erase();
    shortLog.sendBatches(10);
    joiner.start();
    shortLog.sendBatches(50);
    assertThat(joiner.loadedIndexes).containsExactly(0L);
    assertThat(shortLog.getReport(joiner).state()).isEqualTo(ReplicaState.CATCHING_UP);

    shortLog.sequencer.setRepeatsFirstState(false);
    shortLog.assertConverges();
    assertThat(joiner.listFiles(".manifest")).anyMatch(name -> name.contains(Long.toString(index)));
  }

  @Test
  void restartBesideLivePeersLoadsOnlyANewCheckpoint() {
    restartFarBehindTheStableCheckpoint();
    long index = pipeline.createStableCheckpoint();
    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).containsExactly(index);
    assertThat(replica.getMetric("link_sent_naks_total")).isZero();
  }

  @Test
  void filesOfTheStableCheckpointAreFetchedDuringTheWaitForANewOne() {
    replica.crash();
    replica.disk.erase();
    restartFarBehindTheStableCheckpoint();
    pipeline.sendBatchesUntil(() -> replica.getFetchedBytes() == SNAPSHOT_BYTES);
    assertThat(pipeline.getReport(replica).state()).isEqualTo(ReplicaState.EMPTY);

    long index = pipeline.createStableCheckpoint();
    pipeline.assertConverges();

    assertThat(replica.loadedIndexes).containsExactly(index);
    assertThat(replica.getFetchedBytes())
        .isEqualTo(
            index / SummingMachine.SEGMENT_RECORDS * SummingMachine.SEGMENT_BYTES + 2 * SUM_BYTES);
  }

  @Test
  void stableCheckpointIsLoadedIfNoNewOneBecomesStable() {
    restartFarBehindTheStableCheckpoint();
    pipeline.waitUntil(() -> !replica.loadedIndexes.isEmpty());
    assertThat(replica.loadedIndexes).containsExactly(stableIndex);
  }

  @Test
  void restartBesideLivePeersLoadsARecentStableCheckpointAtOnce() {
    pipeline.sequencer.setAvailable(true);
    replica.crash();
    replica.start();
    pipeline.sendBatches(50);
    assertThat(replica.loadedIndexes).containsExactly(stableIndex);
  }

  @Test
  void congestionPausesTransferAndRepair() {
    pipeline.sequencer.setCongested(true);
    replica.restartWithEmptyDisk();
    pipeline.sendBatches(100);
    assertThat(replica.getFetchedBytes()).isZero();
    assertThat(replica.getMetric("link_sent_naks_total")).isZero();
    pipeline.sequencer.setCongested(false);
    pipeline.assertConverges();
  }

  @Test
  void bothPeersSupplyFiles() {
    replica.restartWithEmptyDisk();
    pipeline.assertConverges();
    assertThat(List.of(firstDonor, pipeline.getReplica(Role.RISK, 2)))
        .allMatch(
            donor ->
                donor.getMetric("replica_snapshot_served_bytes_total")
                    >= SummingMachine.SEGMENT_BYTES);
    assertThat(replica.getFetchedBytes()).isEqualTo(SNAPSHOT_BYTES);
  }

  @Test
  void slowTransferIsFollowedByOneOfTheNewFilesBeforeTheLoad() {
    TestReplica joiner = pipeline.getReplica(Role.ORDER, 0);
    pipeline.sequencer.setAvailable(true);
    joiner.restartWithEmptyDisk();
    pipeline.waitUntil(() -> joiner.getFetchedBytes() > 0);
    joiner.disk.setStalled(true);
    pipeline.sendBatches(1200);
    joiner.disk.setStalled(false);
    pipeline.waitForState(joiner, ReplicaState.EMPTY);
    long index = pipeline.createStableCheckpoint();
    pipeline.assertConverges();
    assertThat(joiner.loadedIndexes).containsExactly(index);
    assertThat(joiner.getMetric("replica_snapshot_transfers_total")).isEqualTo(2);
  }

  @Test
  void slowPreloadIsFollowedByANewerCheckpoint() {
    TestReplica joiner = pipeline.getReplica(Role.ORDER, 0);
    pipeline.sequencer.setAvailable(true);
    joiner.onPreload = () -> joiner.disk.setStalled(true);
    joiner.restartWithEmptyDisk();
    pipeline.waitUntil(() -> !joiner.readSnapshots.isEmpty());
    pipeline.sendBatches(5000);
    joiner.onPreload = () -> {};
    joiner.disk.setStalled(false);
    pipeline.waitForState(joiner, ReplicaState.EMPTY);
    long index = pipeline.createStableCheckpoint();
    pipeline.assertConverges();
    assertThat(joiner.loadedIndexes).containsExactly(index);
  }

  @Test
  void oldDiskFetchesOnlyTheMissingFilesEachTimeItIsRestored() {
    SimulatedDisk backup = replica.disk.createCopy();
    pipeline.sendBatches(SummingMachine.SEGMENT_RECORDS);
    pipeline.createStableCheckpoint();
    pipeline.createStableCheckpoint();

    for (int i = 0; i < 2; i++) {
      replica.crash();
      replica.disk.restore(backup);
      replica.start();
      pipeline.assertConverges();
      assertThat(replica.getFetchedBytes()).isEqualTo(SummingMachine.SEGMENT_BYTES + SUM_BYTES);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".data", ".manifest"})
  void corruptFilesAreReplacedByOneTransfer(String suffix) throws IOException {
    replica.crash();
    replica.corruptFiles(suffix);
    replica.start();

    pipeline.assertConverges();
    assertThat(replica.getMetric("replica_snapshot_transfers_total")).isEqualTo(1);
  }

  @Test
  void corruptDonorIsReplacedByTheOtherPeer() throws IOException {
    firstDonor.corruptFiles(".data");
    replica.restartWithEmptyDisk();
    pipeline.assertConverges();

    assertThat(replica.getMetric("replica_snapshot_failed_transfers_total")).isEqualTo(1);
  }

  @Test
  void transferContinuesFromTheOtherPeerAfterItsDonorCrashes() {
    // More files than streams must remain at the crash, or the donor may have sent its last chunk.
    int addedSegmentCount = 13;
    pipeline.sendBatches(addedSegmentCount * SummingMachine.SEGMENT_RECORDS);
    pipeline.createStableCheckpoint();
    replica.restartWithEmptyDisk();
    pipeline.sendBatchesUntil(() -> replica.listFiles(".data").size() >= 2);
    firstDonor.crash();
    pipeline.waitUntil(() -> replica.getMetric("replica_snapshot_failed_transfers_total") > 0);
    long failedTransferBytes = replica.getFetchedBytes();
    long keptSegmentCount = replica.listFiles(".data").size();
    pipeline.assertConverges();
    assertThat(replica.getMetric("replica_snapshot_failed_transfers_total")).isEqualTo(1);
    assertThat(keptSegmentCount).isGreaterThanOrEqualTo(2);
    assertThat(replica.getFetchedBytes() - failedTransferBytes)
        .isEqualTo(
            SNAPSHOT_BYTES + (addedSegmentCount - keptSegmentCount) * SummingMachine.SEGMENT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000, 5000, SNAPSHOT_BYTES + 30, SNAPSHOT_BYTES + 100})
  void fullDiskAtAnyStepOfATransferLeavesNoSnapshot(int capacityBytes) {
    replica.restartWithEmptyDisk();
    replica.disk.setCapacityBytes(capacityBytes);
    pipeline.waitForState(replica, ReplicaState.EMPTY);
    assertThat(replica.listFiles(".manifest")).isEmpty();
    assertThat(pipeline.getReport(replica).checkpointIndex()).isZero();

    replica.crash();
    replica.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    replica.start();
    pipeline.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void needsANewCheckpointOnlyIfTheStableOneIsBeyondTheRing(int excessBatches) {
    replica.crash();
    long endIndex = stableIndex + TestPipeline.RING_BATCHES + excessBatches;
    pipeline.sendBatches((int) (endIndex - pipeline.sequencer.getLastIndex()));
    replica.start();
    pipeline.simulation.runFor(Duration.ofSeconds(1));

    if (excessBatches > 0) {
      assertThat(pipeline.getReport(replica).state()).isEqualTo(ReplicaState.EMPTY);
      assertThat(pipeline.getReport(replica).checkpointIndex()).isEqualTo(stableIndex);
      pipeline.createStableCheckpoint();
    }
    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).hasSize(excessBatches > 0 ? 2 : 1);
  }

  @Test
  void stateIsRebuiltAfterADiskFailureWithoutCountingAsCorrupt() {
    replica.machine.storageFailure = new IOException("No space left on device");

    pipeline.assertConverges();
    assertThat(replica.loadedIndexes).containsExactly(0L, stableIndex);
    assertThat(replica.getMetric("replica_discards_disk_failure_total")).isEqualTo(1);
    assertThat(replica.getMetric("replica_discards_corrupt_state_total")).isZero();
  }

  @Test
  void rewindReloadsAStateOnlyIfItHasChanged() {

    long index = pipeline.sequencer.appendCheckpoint();

    pipeline.waitUntil(() -> pipeline.sequencer.tryDeclareStable(index));
    List<SummingMachine> machines = new ArrayList<>(List.of(replica.machine));

    for (int i = 0; i < 2; i++) {
      pipeline.sequencer.openEpoch();
      pipeline.simulation.runFor(Duration.ofSeconds(1));
      machines.add(replica.machine);
    }

    pipeline.assertConverges();
    assertThat(machines.get(1)).isNotSameAs(machines.getFirst()).isSameAs(machines.getLast());
  }

  @Test
  void corruptStateIsRebuilt() {
    replica.machine.storageFailure = new CorruptFileException("run", "checksum mismatch");

    pipeline.assertConverges();
    assertThat(replica.getMetric("replica_discards_corrupt_state_total")).isEqualTo(1);
  }

  @Test
  void stateThatFailsAtOnceIsReloadedAtALimitedRate() {
    for (int i = 0; i < 250; i++) {
      replica.machine.storageFailure = new IOException("injected read failure");
      pipeline.sendBatches(1);
    }
    assertThat(replica.loadedIndexes).hasSizeBetween(3, 4);
  }

  @Test
  void newerCheckpointIsLoadedWithoutTheReloadDelay() {
    replica.machine.storageFailure = new IOException("injected read failure");
    pipeline.sendBatchesUntil(() -> replica.loadedIndexes.contains(stableIndex));
    long loadNs = pipeline.simulation.getNowNs();
    long index = pipeline.createStableCheckpoint();

    replica.machine.storageFailure = new IOException("injected read failure");
    pipeline.sendBatchesUntil(() -> replica.loadedIndexes.contains(index));

    assertThat(pipeline.simulation.getNowNs() - loadNs).isLessThan(Recovery.RETRY_DELAY_NS);
  }

  @Test
  void stateThatContradictsItsManifestIsNotUsed() {
    replica.loadsWrongState = true;
    replica.restartWithEmptyDisk();
    pipeline.waitForState(replica, ReplicaState.EMPTY);
    assertThat(replica.loadedIndexes).isEmpty();
    assertThat(replica.service.getStatus().caughtUp()).isFalse();

    replica.loadsWrongState = false;
    pipeline.assertConverges();
  }

  private void restartFarBehindTheStableCheckpoint() {
    pipeline.sequencer.setAvailable(true);
    replica.crash();
    pipeline.sendBatches(300);
    replica.start();
    pipeline.waitForState(replica, ReplicaState.EMPTY);
    assertThat(replica.loadedIndexes).isEmpty();
  }
}
