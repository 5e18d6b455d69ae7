package dev.orderpipe.backup;

import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordFileReader;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;

/** Applies the entries of an audit record to the snapshots of the three stages. */
final class RecordReplay implements AutoCloseable {
  private final Map<Role, OfflineStage> stages = new EnumMap<>(Role.class);
  private long appliedSequence;

  void loadStages(PartitionBackup backup, RestorePoint point, StorageSettings settings)
      throws IOException {
    for (Role role : PartitionBackup.STAGES) {
      OfflineStage stage = new OfflineStage(role, backup.getDisk(role), settings);
      stages.put(role, stage);
      stage.loadCheckpoint(PartitionBackup.getCheckpointId(point, role));
    }
    appliedSequence = point.getSequence();
  }

  void applyEntries(RecordStore record, long lastSequence) throws IOException {
    while (appliedSequence < lastSequence) {
      RecordFile file = record.findFile(appliedSequence + 1);
      if (file == null) {
        throw new IOException(
            "the backup is too old: no sequencer's audit record has sequence number "
                + (appliedSequence + 1));
      }
      try (RecordFileReader reader = new RecordFileReader(record.getDisk(), file.name())) {
        applyFile(reader, Math.min(lastSequence, file.lastSequence()));
      }
    }
  }

  /** Stores the three states, provided that their digests are those of {@code point}. */
  void writeCheckpoint(RestorePoint point) throws IOException {
    for (Map.Entry<Role, OfflineStage> stage : stages.entrySet()) {
      CheckpointId computed = CheckpointId.of(stage.getValue().getApplier().getPosition());
      if (!computed.equals(PartitionBackup.getCheckpointId(point, stage.getKey()))) {
        throw new IOException(
            "the recomputed "
                + stage.getKey()
                + " stage differs from the logged digest at sequence number "
                + point.getSequence());
      }
      stage.getValue().writeCheckpoint();
    }
  }

  @Override
  public void close() {
    stages.values().forEach(OfflineStage::close);
  }

  private void applyFile(RecordFileReader reader, long lastSequence) throws IOException {
    BulkMessage block = new BulkMessage();
    BlockCursor entries = new BlockCursor();
    reader.seek(appliedSequence + 1, 0);
    while (appliedSequence < lastSequence) {
      DecidedEntry entry = entries.nextEntry();
      if (entry == null) {
        block.clear();
        reader.readBlock(block);
        entries.wrap(block);
      } else if (entry.getFirstSequence() > appliedSequence) {
        applyEntry(entry);
      }
    }
  }

  private void applyEntry(DecidedEntry entry) throws IOException {
    appliedSequence = entry.getLastSequence();
    BatchReader batch = entry.getRecord();
    long digest = entry.getDigest();
    for (OfflineStage stage : stages.values()) {
      batch = stage.applyBatch(batch, digest);
      digest = stage.getApplier().getOutputDigest();
    }
  }
}
