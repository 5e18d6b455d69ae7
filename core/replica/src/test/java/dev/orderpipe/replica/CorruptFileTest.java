package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.storage.FileHeader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corruption that a load does not find, because it does not read those bytes. */
final class CorruptFileTest {
  private final TestPipeline pipeline = new TestPipeline(6);
  private final TestReplica replica = pipeline.getReplica(Role.REPLY, 0);
  private final TestReplica firstPeer = pipeline.getReplica(Role.REPLY, 1);
  private final TestReplica secondPeer = pipeline.getReplica(Role.REPLY, 2);

  @BeforeEach
  void createCheckpointWithOneSegment() {
    pipeline.sendBatches(SummingMachine.SEGMENT_RECORDS);
    pipeline.createStableCheckpoint();
  }

  @Test
  void restartedReplicaReplacesACorruptFileThatItsLoadAccepted() throws IOException {
    restartWithCorruptSegment();

    assertSegmentIsReplaced();
    assertThat(replica.getMetric("replica_scrub_failures_total")).isEqualTo(1);
  }

  @Test
  void peerThatSkippedTheCheckpointSuppliesTheOnlyIntactCopy() throws IOException {
    secondPeer.disk.setCapacityBytes(0);
    long index = pipeline.createStableCheckpoint();
    firstPeer.restartWithEmptyDisk();
    restartWithCorruptSegment();

    assertSegmentIsReplaced();
    assertThat(firstPeer.loadedIndexes).containsExactly(index);
    assertThat(pipeline.getReport(secondPeer).checkpointIndex()).isLessThan(index);
  }

  @Test
  void donorReplacesTheCorruptFileThatItServed() throws IOException {
    replica.corruptSegments();
    secondPeer.crash();
    firstPeer.restartWithEmptyDisk();
    pipeline.waitUntil(
        () ->
            firstPeer.getMetric("replica_snapshot_failed_transfers_total") > 0
                && firstPeer.getFetchedBytes() >= SummingMachine.SEGMENT_BYTES);
    secondPeer.start();

    assertSegmentIsReplaced();
    assertThat(replica.getMetric("replica_scrub_failures_total")).isZero();
  }

  @Test
  void runningReplicaReplacesItsCorruptManifest() throws IOException {
    replica.corruptFiles(".manifest");
    pipeline.simulation.runFor(Duration.ofSeconds(11));

    pipeline.assertConverges();
    assertThat(replica.getMetric("replica_snapshot_transfers_total")).isEqualTo(1);
  }

  /** The positions are in the header, in a whole block, and in the last, partial block. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, SummingMachine.SEGMENT_BYTES})
  void restartedReplicaReplacesAnUnreadableFile(int position) throws IOException {
    replica.crash();
    replica.device.addBadSector(replica.listSegments().getFirst(), position);
    replica.start();

    assertSegmentIsReplaced();
    assertThat(replica.device.hasBadSector()).isFalse();
  }

  @Test
  void restartedReplicaReplacesAnUnreadableManifest() {
    replica.crash();
    replica.device.addBadSector(replica.listFiles(".manifest").getFirst(), 0);
    replica.start();

    pipeline.assertConverges();
    assertThat(replica.device.hasBadSector()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {".data", ".manifest"})
  void temporaryReadErrorOnAllReplicasDeletesNothing(String suffix) {
    List<TestReplica> stage = List.of(replica, firstPeer, secondPeer);
    stage.forEach(TestReplica::crash);
    for (TestReplica member : stage) {
      member.listFiles(suffix).forEach(name -> member.device.addBadSector(name, FileHeader.LENGTH));
      member.start();
    }
    pipeline.waitUntil(() -> replica.getMetric("replica_failed_recoveries_total") > 3);

    stage.forEach(member -> member.device.repairSectors());
    pipeline.assertConverges();
  }

  @Test
  void runningReplicaReplacesADeletedFile() throws IOException {
    replica.disk.delete(replica.listSegments().getFirst());
    pipeline.simulation.runFor(Duration.ofSeconds(11));

    assertSegmentIsReplaced();
  }

  @Test
  void runningReplicaReplacesAllItsFiles() {
    replica.disk.listFiles().forEach(replica.disk::delete);
    pipeline.simulation.runFor(Duration.ofSeconds(11));

    pipeline.assertConverges();
    assertThat(replica.listFiles(".data")).isEqualTo(firstPeer.listFiles(".data"));
  }

  private void restartWithCorruptSegment() throws IOException {
    replica.crash();
    replica.corruptSegments();
    replica.start();
  }

  private void assertSegmentIsReplaced() {
    pipeline.waitUntil(() -> replica.getMetric("replica_snapshot_transfers_total") == 1);
    pipeline.assertConverges();
    assertThat(replica.getFetchedBytes()).isEqualTo(SummingMachine.SEGMENT_BYTES);
  }
}
