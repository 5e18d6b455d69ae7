package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.StreamPosition;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Passes what one replica applies to the checkers, once its entry is committed. A state that
 * depends on an injected wrong decision or a lost entry is tainted: it is expected to differ,
 * confirms nothing, and must never be loaded again.
 */
public final class ReplicaObserver implements ApplyObserver {
  private static final long UNTAINTED = Long.MAX_VALUE;

  private final LongArrayList batchDigests = new LongArrayList();
  private final NodeId replica;
  private final PartitionCheckers checkers;
  private Runnable invariantCheck = () -> {};
  private long sequence;
  private long batchIndex;
  private long logDigest;
  private int loadCount;
  private boolean wrongDecisionArmed;
  private long lastUntaintedSequence = UNTAINTED;

  public ReplicaObserver(NodeId replica, PartitionCheckers checkers) {
    this.replica = replica;
    this.checkers = checkers;
  }

  /** Sets what checks a risk replica's state after each batch. */
  public void setInvariantCheck(Runnable check) {
    invariantCheck = check;
  }

  public void setWrongDecisionArmed(boolean armed) {
    wrongDecisionArmed = armed;
  }

  /** Returns whether the replica should corrupt the record. Fires once per arming. */
  public boolean pollWrongDecision(long recordSequence) {
    if (!wrongDecisionArmed || !checkers.tryCorruptSequence(recordSequence)) {
      return false;
    }
    wrongDecisionArmed = false;
    taintAfter(recordSequence - 1);
    return true;
  }

  public boolean isTainted() {
    return lastUntaintedSequence != UNTAINTED;
  }

  @Override
  public void onStateLoaded(StreamPosition position) {
    lastUntaintedSequence = UNTAINTED;
    loadCount++;
    sequence = position.sequence();
    batchDigests.clear();
    checkDigest(sequence, position.stageDigest());
  }

  @Override
  public void onRecordApplied(BatchReader input, long stageDigest) {
    sequence = input.getSequence();
    batchDigests.addLong(stageDigest);
  }

  @Override
  public void onBatchApplied(long index, long inputDigest, long outputDigest) {
    long firstSequence = sequence - batchDigests.size() + 1;
    if (checkers.isTainted(inputDigest)) {
      taintAfter(firstSequence - 1);
    }
    if (isTainted()) {
      checkers.markTainted(outputDigest);
    }
    long untaintedCount = Math.min(sequence, lastUntaintedSequence) - firstSequence + 1;
    long[] digests = Arrays.copyOf(batchDigests.toLongArray(), (int) Math.max(0, untaintedCount));
    batchDigests.clear();
    batchIndex = index;
    logDigest = checkers.traceLogDigest(inputDigest, outputDigest);
    int applyingLoadCount = loadCount;
    checkAfterCommit(
        () -> {
          for (int i = 0; i < digests.length; i++) {
            checkDigest(firstSequence + i, digests[i]);
          }
        },
        () -> {
          checkers.recordLostBatch();
          if (loadCount == applyingLoadCount) {
            taintAfter(firstSequence - 1);
          }
        });
  }

  @Override
  public void onOutputWritten(BatchWriter output) {
    if (replica.role() == Role.ORDER || isTainted()) {
      return;
    }
    Buffer copy = new Buffer(Arrays.copyOf(output.getBuffer().byteArray(), output.getLength()));
    if (replica.role() == Role.RISK) {
      invariantCheck.run();
    }
    checkAfterCommit(() -> checkers.addOutput(replica.role(), copy, copy.capacity()), () -> {});
  }

  /**
   * Runs {@code check} if the last batch's entry is committed, and {@code onLoss} if another is.
   */
  private void checkAfterCommit(Runnable check, Runnable onLoss) {
    LogChecker log = checkers.getLogChecker();
    long index = batchIndex;
    long digest = logDigest;
    log.runAfterCommit(index, () -> (log.getDigest(index) == digest ? check : onLoss).run());
  }

  private void taintAfter(long recordSequence) {
    lastUntaintedSequence = Math.min(lastUntaintedSequence, recordSequence);
  }

  private void checkDigest(long recordSequence, long digest) {
    checkers.checkDigest(replica, recordSequence, digest);
    checkers.getConfirmationChecker().recordApplied(replica, recordSequence);
  }
}
