package dev.orderpipe.replica.stage;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CheckpointDecoder;
import java.io.IOException;

/**
 * Applies consecutive batches to a state machine. The stage digest chains the state hash after
 * every record, and the output digest chains that and the output bytes after every batch. It does
 * no I/O, so a program that reads the log offline computes the same digests as a replica.
 */
public final class BatchApplier {
  private static final long DIGEST_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final long[] stateHashes = new long[StateMachine.MAX_BATCH_RECORDS];
  private final StateMachine machine;
  private final ApplyObserver observer;
  private final BatchWriter output;
  private long index;
  private long sequence;
  private long inputDigest;
  private long stageDigest;
  private long outputDigest;
  private boolean atCheckpoint;

  /** {@code machine} holds the state at {@code start}. */
  public BatchApplier(StateMachine machine, StreamPosition start, ApplyObserver observer) {
    this.machine = machine;
    this.observer = observer;
    output = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
    index = start.index();
    sequence = start.sequence();
    inputDigest = start.inputDigest();
    stageDigest = start.stageDigest();
    outputDigest = start.outputDigest();
    observer.onStateLoaded(start);
  }

  /**
   * Applies the next batch, whose digest is {@code batchDigest}. Returns false, and changes
   * nothing, while the state machine waits for its disk; the caller then offers the same batch
   * again.
   *
   * @throws IOException if the state machine's stored state is unreadable
   */
  public boolean tryApplyBatch(BatchReader input, long batchDigest) throws IOException {
    Invariants.check(
        input.getFirstSequence() == sequence + 1,
        "sequence numbers are consecutive",
        input.getFirstSequence(),
        sequence);
    input.reset();
    input.setStreamDigest(batchDigest);
    if (!machine.prepareBatch(input)) {
      return false;
    }
    input.reset();
    output.beginBatch(
        input.getFormatVersion(), input.getFirstSequence(), input.getTimestampMicros());
    if (input.isLegacy()) {
      applyLegacyBatch(input);
    } else {
      machine.applyBatch(input, output, stateHashes);
      chainRecordDigests(input);
      outputDigest =
          BatchDigest.chain(
              outputDigest,
              index + 1,
              batchDigest,
              stageDigest,
              output.getBuffer(),
              0,
              output.getLength());
    }
    index++;
    sequence = input.getSequence();
    inputDigest = batchDigest;
    observer.onBatchApplied(index, inputDigest, outputDigest);
    observer.onOutputWritten(output);
    return true;
  }

  private void applyLegacyBatch(BatchReader input) throws IOException {
    StreamPosition next = machine.applyLegacyBatch(input, output, getPosition());
    stageDigest = next.stageDigest();
    outputDigest = next.outputDigest();
    atCheckpoint = false;
  }

  /** Leaves {@code input} on its last record. */
  private void chainRecordDigests(BatchReader input) {
    if (!observer.equals(ApplyObserver.NONE)) {
      reportRecordDigests(input);
    }
    atCheckpoint = containsCheckpoint(input);
    int count = (int) (input.getSequence() - sequence);
    long digest = stageDigest;
    for (int i = 0; i < count; i++) {
      digest = chainDigest(digest, stateHashes[i]);
    }
    stageDigest = digest;
    Invariants.check(
        count == 0 || stateHashes[count - 1] == machine.getStateHash(),
        "a stage reports its state hash after each record",
        input.getSequence(),
        count);
  }

  private void reportRecordDigests(BatchReader input) {
    input.reset();
    long digest = stageDigest;
    for (int i = 0; input.next(); i++) {
      digest = chainDigest(digest, stateHashes[i]);
      observer.onRecordApplied(input, digest);
    }
  }

  private static boolean containsCheckpoint(BatchReader input) {
    input.reset();
    boolean isFound = false;
    while (input.next()) {
      if (input.getSessionId() == Sessions.SEQUENCER) {
        isFound |= input.getType() == CheckpointDecoder.TEMPLATE_ID;
      } else {
        input.skipToLastInRun();
      }
    }
    return isFound;
  }

  /** A bijection of each argument, so that a difference in one state hash always remains. */
  private static long chainDigest(long digest, long stateHash) {
    long product = (digest ^ stateHash) * DIGEST_MULTIPLIER + 1;
    return product ^ (product >>> Integer.SIZE);
  }

  /** Returns the output for the last batch, which is valid until the next one is applied. */
  public BatchWriter getOutput() {
    return output;
  }

  /** Returns whether the last batch held a checkpoint record. */
  public boolean isAtCheckpoint() {
    return atCheckpoint;
  }

  /** Allocates; the per-batch path uses the getters of the single fields. */
  public StreamPosition getPosition() {
    return new StreamPosition(index, sequence, inputDigest, stageDigest, outputDigest);
  }

  public long getIndex() {
    return index;
  }

  public long getSequence() {
    return sequence;
  }

  public long getInputDigest() {
    return inputDigest;
  }

  public long getStageDigest() {
    return stageDigest;
  }

  public long getOutputDigest() {
    return outputDigest;
  }
}
