package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.audit.LoggedRecords;
import dev.orderpipe.audit.OfflinePipeline;
import dev.orderpipe.audit.WorkDirectory;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.supervisor.support.FileTrees;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proves that the frozen machines are those of the releases, which hashed all state and output. */
class LegacyDigestTest {
  private final Map<Long, StageDigests> loggedDigests = new TreeMap<>();
  private final List<Entry> entries = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"5851d0f4", "5851d0f4-first-rules", "202164c2"})
  void replayReachesEachLoggedDigest(String releaseName, @TempDir Path directory) throws Exception {
    ClusterDirectory cluster = RecordedRelease.unpack(releaseName, directory).getCluster();
    try (WorkDirectory work = new WorkDirectory();
        OfflinePipeline stages = new OfflinePipeline(cluster.readConfig())) {
      List<Path> segments =
          FileTrees.listFiles(cluster.getDataRoot().resolve("sequencer-1"), "*.segment");
      LogAudit.readEntries(work.createDisk(segments), this::addEntry);
      for (Role role : Role.STAGES) {
        stages.addStage(role, work.createDisk(List.of()), CheckpointId.INITIAL);
      }

      assertThat(loggedDigests).isNotEmpty();
      for (Entry entry : entries) {
        stages.applyEntry(readBatch(entry), entry.getDigest());
        StageDigests digests = loggedDigests.remove(entry.getIndex());
        if (digests != null) {
          StableCheckpoint checkpoint =
              new StableCheckpoint(entry.getIndex(), entry.getDigest(), digests);
          assertThat(stages.isAt(checkpoint)).as("%s", checkpoint).isTrue();
        }
      }
      assertThat(loggedDigests).isEmpty();
    }
  }

  private void addEntry(Entry entry) {
    entries.add(entry.createCopy());
    BatchReader batch = readBatch(entry);
    if (batch.next()
        && batch.getSessionId() == Sessions.SEQUENCER
        && LoggedRecords.findControlRecord(batch)
            instanceof ControlRecord.CheckpointStable stable) {
      loggedDigests.put(stable.checkpointIndex(), stable.digests());
    }
  }

  private static BatchReader readBatch(Entry entry) {
    return new BatchReader()
        .wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
  }
}
