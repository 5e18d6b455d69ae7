package dev.orderpipe.sequencer.stream;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchWriter;

/** Numbers the leader's batches, appends them to the log and applies them speculatively. */
public final class Stamper {
  /** Only the committed state needs the log's digests. */
  private static final long NO_DIGEST = 0;

  private final ReplicatedLog log;
  private final FlowWindow window;
  private final Clock clock;
  private final BatchWriter batch;
  private final SequencerState state = new SequencerState();

  /** {@code committed} must include every entry of {@code log}. */
  public Stamper(
      ReplicatedLog log,
      SequencerState committed,
      FlowWindow window,
      Clock clock,
      int maxPayloadBytes) {
    this.log = log;
    this.window = window;
    this.clock = clock;
    batch = new BatchWriter(maxPayloadBytes);
    state.restoreSnapshot(committed.createSnapshot());
  }

  /** Returns the state after the last stamped batch. */
  public SequencerState getState() {
    return state;
  }

  /** Returns whether flow control admits a batch while the stages are at {@code appliedIndex}. */
  public boolean isWindowOpen(long appliedIndex) {
    return window.isOpen(log.getLastIndex(), appliedIndex);
  }

  /** See {@link ReplicatedLog#getPreferredPayloadBytes}. */
  public int getPreferredPayloadBytes() {
    return log.getPreferredPayloadBytes();
  }

  /** Returns the timestamp that a batch would get now. */
  public long getTimestampMicros() {
    return clock.getEpochMicros();
  }

  public BatchWriter beginBatch() {
    batch.beginBatch(state.getActiveVersion(), state.getLastSequence() + 1, getTimestampMicros());
    return batch;
  }

  /** Appends the batch, which must have a record. Requires {@link ReplicatedLog#canAppend}. */
  public void endBatch() {
    applyBatch(
        log.append(batch.getBuffer(), 0, batch.getLength()),
        batch.getBuffer(),
        0,
        batch.getLength());
  }

  /**
   * Appends an entry that another site stamped in {@code view}. Requires {@link
   * ReplicatedLog#canAppend}.
   */
  public void appendCopy(long view, Buffer payload, int offset, int length) {
    applyBatch(log.appendCopy(view, payload, offset, length), payload, offset, length);
  }

  private void applyBatch(long index, Buffer payload, int offset, int length) {
    window.recordBatch(index, length);
    state.applyBatch(index, NO_DIGEST, payload, offset, length);
  }

  /** Appends {@code record} as a batch of its own. */
  public void stampRecord(ControlRecord record) {
    long requestNumber = state.getSessions().getNextRequestNumber(Sessions.SEQUENCER);
    beginBatch().beginRun(Sessions.SEQUENCER, requestNumber, requestNumber);
    ControlRecordEncoder.appendRecord(record, batch);
    endBatch();
  }
}
