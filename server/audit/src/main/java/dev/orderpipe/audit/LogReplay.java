package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.StageOutputs;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes decisions by applying log entries to the three stages. At each stable checkpoint, its
 * state must have the logged digests or is replaced by snapshots that have them. That also covers
 * missing entries, and an upgrade: the cluster continued from migrated snapshots, which know less
 * about their orders than a replay does.
 */
final class LogReplay {
  /** Receives each record. {@code originalSequence} is 0 except for a retry. */
  interface RecordHandler {
    void onRecord(BatchReader record, byte reasonCode, long originalSequence) throws IOException;
  }

  private final BatchReader requests = new BatchReader();
  private final OfflinePipeline stages;
  private final LoggedCheckpoints checkpoints;
  private final long lastPreUpgradeIndex;
  private final RecordHandler handler;
  private long lastRequestSequence;

  /** The sequence number of the last stable checkpoint if the state differed there, or else 0. */
  private long divergedSequence;

  private @Nullable String omissionCause;

  /**
   * Starts before the first entry.
   *
   * @param lastPreUpgradeIndex the last entry that an earlier release logged. Its digests are not
   *     reproducible, but its decisions are.
   */
  LogReplay(
      OfflinePipeline stages,
      LoggedCheckpoints checkpoints,
      long lastPreUpgradeIndex,
      RecordHandler handler) {
    this.stages = stages;
    this.checkpoints = checkpoints;
    this.lastPreUpgradeIndex = lastPreUpgradeIndex;
    this.handler = handler;
  }

  /** Returns why entries were not replayed although their predecessors were, if that happened. */
  Optional<String> findOmissionCause() {
    return Optional.ofNullable(omissionCause);
  }

  /** Returns the sequence number of the last record of a client, whether replayed or not. */
  long getLastRequestSequence() {
    return lastRequestSequence;
  }

  void replayEntry(Entry entry) throws IOException {
    BatchReader batch =
        requests.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    while (batch.next()) {
      if (batch.getSessionId() != Sessions.SEQUENCER) {
        lastRequestSequence = batch.getSequence();
      }
    }
    long lastSequence = batch.getSequence();
    if (entry.getIndex() > stages.getPosition().index() + 1
        && checkpoints.hasRewindTo(entry.getIndex() - 1)) {
      loadBase(entry);
    }
    if (entry.getIndex() == stages.getPosition().index() + 1) {
      applyEntry(entry);
    }
    Optional<StableCheckpoint> stable =
        checkpoints.findCheckpoint(entry.getIndex(), entry.getDigest());
    if (stable.isPresent()) {
      divergedSequence =
          stages.isAt(stable.get()) || stages.tryLoadSnapshots(stable.get()) ? 0 : lastSequence;
    }
  }

  /** The log of a restored cluster starts after its checkpoint, and does not name the digests. */
  private void loadBase(Entry first) {
    for (StableCheckpoint base : stages.listSnapshots()) {
      if (first.isSuccessorOf(base.logDigest()) && stages.tryLoadSnapshots(base)) {
        divergedSequence = 0;
        return;
      }
    }
  }

  private void applyEntry(Entry entry) throws IOException {
    if (!entry.isSuccessorOf(stages.getPosition().inputDigest())) {
      throw new IOException("the log's hash chain is broken at entry " + entry.getIndex());
    }
    if (divergedSequence == 0 || entry.getIndex() <= lastPreUpgradeIndex) {
      visitRecords(stages.applyEntry(requests, entry.getDigest()));
    } else {
      omissionCause =
          "the replay stopped before sequence number "
              + requests.getFirstSequence()
              + ": its digests at "
              + divergedSequence
              + " differ from the logged ones, as after an upgrade,"
              + " and this machine lacks the stages' snapshots there";
    }
  }

  private void visitRecords(BatchReader replies) throws IOException {
    requests.reset();
    while (requests.next() && replies.next()) {
      handler.onRecord(
          requests,
          StageOutputs.getReplyReason(replies),
          StageOutputs.getOriginalSequence(replies));
    }
  }
}
