package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ReplyDecoder;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.stage.BatchApplier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Recomputes decisions by applying log entries to the three stages. It starts at the first entry
 * for which it has the preceding state, and after missing entries it resumes in the same way.
 */
final class LogReplay {
  /** Receives each record. {@code originalSequence} is 0 except for a retry. */
  interface RecordHandler {
    void onRecord(BatchReader record, byte reasonCode, long originalSequence) throws IOException;
  }

  private final BatchReader requests = new BatchReader();
  private final ReplyDecoder reply = new ReplyDecoder();
  private final List<OfflineStage> stages;
  private final RecordHandler handler;
  private final boolean spansUpgrade;
  private long lastRequestSequence;

  /**
   * Starts before the first entry.
   *
   * @param spansUpgrade whether to continue from every snapshot, as the cluster did at its upgrade:
   *     a migrated snapshot knows less about its orders than a replay of them does
   */
  LogReplay(List<OfflineStage> stages, RecordHandler handler, boolean spansUpgrade) {
    this.spansUpgrade = spansUpgrade;
    this.stages = stages;
    this.handler = handler;
    tryLoadCheckpoint(0, _ -> true);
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
    if (entry.getIndex() != getFirstApplier().getIndex() + 1
        && !tryLoadCheckpoint(entry.getIndex() - 1, entry::isSuccessorOf)) {
      return;
    }
    if (!entry.isSuccessorOf(getFirstApplier().getInputDigest())) {
      throw new IOException("the log's hash chain is broken at entry " + entry.getIndex());
    }
    long digest = entry.getDigest();
    for (OfflineStage stage : stages) {
      batch = stage.applyBatch(batch, digest);
      digest = stage.getApplier().getOutputDigest();
    }
    visitRecords(batch);
    if (spansUpgrade && getFirstApplier().isAtCheckpoint()) {
      tryLoadCheckpoint(entry.getIndex(), logDigest -> logDigest == entry.getDigest());
    }
  }

  /** Loads a snapshot of each stage, if there are three that consumed each other's output. */
  private boolean tryLoadCheckpoint(long index, LongPredicate isLogDigest) {
    List<CheckpointId> chain = new ArrayList<>();
    for (OfflineStage stage : stages) {
      Optional<CheckpointId> checkpoint =
          stage.findCheckpoint(
              index,
              chain.isEmpty() ? isLogDigest : digest -> digest == chain.getLast().outputDigest());
      if (checkpoint.isEmpty()) {
        return false;
      }
      chain.add(checkpoint.get());
    }
    stages.forEach(stage -> stage.loadCheckpoint(chain.removeFirst()));
    return true;
  }

  private void visitRecords(BatchReader replies) throws IOException {
    requests.reset();
    while (requests.next() && replies.next()) {
      reply.wrap(
          replies.getBuffer(),
          replies.getBodyOffset(),
          ReplyDecoder.BLOCK_LENGTH,
          ReplyDecoder.SCHEMA_VERSION);
      handler.onRecord(requests, reply.reason(), reply.duplicate() == 0 ? 0 : reply.sequence());
    }
  }

  private BatchApplier getFirstApplier() {
    return stages.getFirst().getApplier();
  }
}
