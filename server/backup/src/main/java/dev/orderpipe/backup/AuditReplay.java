package dev.orderpipe.backup;

import dev.orderpipe.audit.OfflinePipeline;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditFileReader;
import dev.orderpipe.recorder.store.AuditStore;
import java.io.IOException;

/** Applies the entries of an audit record to stages. */
final class AuditReplay {
  private AuditReplay() {}

  /** Advances {@code stages} to {@code end}, and fails unless they reach its digests. */
  static void advanceStages(OfflinePipeline stages, AuditStore record, RestorePoint end)
      throws IOException {
    while (getNextSequence(stages) <= end.getSequence()) {
      AuditFile file = record.findFile(getNextSequence(stages));
      if (file == null) {
        throw new IOException(
            "the snapshot is too old: no sequencer's audit record has sequence number "
                + getNextSequence(stages));
      }
      try (AuditFileReader reader = new AuditFileReader(record.getDisk(), file.name())) {
        applyFile(stages, reader, Math.min(end.getSequence(), file.lastSequence()));
      }
    }
    if (!stages.isAt(end.getCheckpoint())) {
      throw new IOException(
          "the recomputed stages differ from the logged digests at sequence number "
              + end.getSequence());
    }
  }

  private static void applyFile(OfflinePipeline stages, AuditFileReader reader, long lastSequence)
      throws IOException {
    BulkMessage block = new BulkMessage();
    BlockCursor entries = new BlockCursor();
    long nextSequence = getNextSequence(stages);
    reader.seek(nextSequence, 0);
    while (nextSequence <= lastSequence) {
      DecidedEntry entry = entries.nextEntry();
      if (entry == null) {
        block.clear();
        reader.readBlock(block);
        entries.wrap(block);
      } else if (entry.getLastSequence() >= nextSequence) {
        if (!entry.isSuccessorOf(stages.getPosition().inputDigest())) {
          throw new IOException(
              "the snapshot belongs to another log than sequence number " + nextSequence);
        }
        nextSequence = entry.getLastSequence() + 1;
        stages.applyEntry(entry.getRecord(), entry.getDigest());
      }
    }
  }

  private static long getNextSequence(OfflinePipeline stages) {
    return stages.getPosition().sequence() + 1;
  }
}
