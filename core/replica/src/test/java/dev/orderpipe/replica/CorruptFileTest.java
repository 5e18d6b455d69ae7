package dev.orderpipe.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
