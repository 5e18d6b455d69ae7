package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CheckpointStableDecoder;
import dev.orderpipe.protocol.record.ReplyDecoder;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.stage.BatchApplier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Applies log entries to the three stages, and compares their digests with those that the cluster
 * recorded in the log for each stable checkpoint. It starts at the first entry for which it has the
 * preceding state, and after missing entries it resumes in the same way.
 */
final class LogReplay {
  /** Receives each record of a client. Both arguments are valid only during the call. */
  public interface RecordHandler {
    void onRecord(BatchReader request, ReplyDecoder reply) throws IOException;
  }

  /**
   * What was replayed. A sequence number is 0 if there is none.
   *
   * @param verifiedSequence the last checkpoint at which the digests were compared
   * @param skippedEntryCount intact entries that could not be replayed for lack of a snapshot
   */
  record Coverage(
      long firstSequence, long lastSequence, long verifiedSequence, long skippedEntryCount) {}

  private record Checkpoint(long sequence, List<Long> digests) {}

  private final BatchReader requests = new BatchReader();
  private final ReplyDecoder reply = new ReplyDecoder();
  private final CheckpointStableDecoder stable = new CheckpointStableDecoder();
  private final NavigableMap<Long, Checkpoint> unverifiedByIndex = new TreeMap<>();
  private final List<OfflineStage> stages;
  private final RecordHandler handler;
  private long firstSequence;
  private long lastSequence;
  private long verifiedSequence;
  private long skippedEntryCount;

  LogReplay(List<OfflineStage> stages, RecordHandler handler) {
    this.stages = stages;
    this.handler = handler;
    tryLoadCheckpoint(0, _ -> true);
  }

  void replayEntry(Entry entry) throws IOException {
    if (entry.getIndex() != getFirstApplier().getIndex() + 1
        && !tryLoadCheckpoint(entry.getIndex() - 1, entry::isSuccessorOf)) {
      skippedEntryCount++;
      return;
    }
    if (!entry.isSuccessorOf(getFirstApplier().getInputDigest())) {
      throw new IOException("the log's hash chain is broken at entry " + entry.getIndex());
    }
    BatchReader batch =
        requests.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    long digest = entry.getDigest();
    for (OfflineStage stage : stages) {
      batch = stage.applyBatch(batch, digest);
      digest = stage.getApplier().getOutputDigest();
    }
    firstSequence = firstSequence == 0 ? requests.getFirstSequence() : firstSequence;
    lastSequence = getFirstApplier().getSequence();
    if (getFirstApplier().isAtCheckpoint()) {
      recordCheckpoint();
    }
    visitRecords(batch);
  }

  Coverage getCoverage() {
    return new Coverage(firstSequence, lastSequence, verifiedSequence, skippedEntryCount);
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
    recordCheckpoint();
    return true;
  }

  private void recordCheckpoint() {
    List<Long> digests =
        stages.stream().map(stage -> stage.getApplier().getOutputDigest()).toList();
    unverifiedByIndex.put(
        getFirstApplier().getIndex(), new Checkpoint(getFirstApplier().getSequence(), digests));
  }

  private void visitRecords(BatchReader replies) throws IOException {
    requests.reset();
    while (requests.next() && replies.next()) {
      if (requests.getSessionId() != Sessions.SEQUENCER) {
        reply.wrap(
            replies.getBuffer(),
            replies.getBodyOffset(),
            ReplyDecoder.BLOCK_LENGTH,
            ReplyDecoder.SCHEMA_VERSION);
        handler.onRecord(requests, reply);
      } else if (requests.getType() == CheckpointStableDecoder.TEMPLATE_ID) {
        verifyStableCheckpoint();
      }
    }
  }

  private void verifyStableCheckpoint() throws IOException {
    stable.wrap(
        requests.getBuffer(),
        requests.getBodyOffset(),
        CheckpointStableDecoder.BLOCK_LENGTH,
        CheckpointStableDecoder.SCHEMA_VERSION);
    Checkpoint computed = unverifiedByIndex.get(stable.checkpointIndex());
    if (computed == null) {
      return;
    }
    List<Long> recorded = IntStream.range(0, stages.size()).mapToObj(stable::digests).toList();
    if (!recorded.equals(computed.digests())) {
      throw new IOException(
          "at sequence %d the cluster recorded the stage digests %s, but the replay computed %s"
              .formatted(computed.sequence(), recorded, computed.digests()));
    }
    verifiedSequence = computed.sequence();
    unverifiedByIndex.headMap(stable.checkpointIndex(), true).clear();
  }

  private BatchApplier getFirstApplier() {
    return stages.getFirst().getApplier();
  }
}
