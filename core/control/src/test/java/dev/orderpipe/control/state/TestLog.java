package dev.orderpipe.control.state;

import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes batches and applies them to a state. A batch's digest is the negation of its index. */
public final class TestLog {
  private final SequencerState state = new SequencerState();
  private final BatchWriter batch = new BatchWriter(1024);

  private long lastIndex;
  private long timestampMicros = 1_000_000_000;

  public SequencerState getState() {
    return state;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public void setTimestampMicros(long timestampMicros) {
    this.timestampMicros = timestampMicros;
  }

  public @Nullable ControlRecord appendRecord(ControlRecord record) {
    return appendRun(
        Sessions.SEQUENCER, writer -> ControlRecordEncoder.appendRecord(record, writer));
  }

  /** Appends a checkpoint and the record that makes it stable, and returns its index. */
  public long appendStableCheckpoint() {
    appendRecord(new ControlRecord.Checkpoint());
    appendRecord(new ControlRecord.CheckpointStable(lastIndex, new StageDigests(1, 2, 3)));
    return lastIndex - 1;
  }

  public @Nullable ControlRecord appendRun(int sessionId, Consumer<BatchWriter> records) {
    batch.beginBatch(state.getActiveVersion(), state.getLastSequence() + 1, timestampMicros);
    batch.beginRun(sessionId, state.getSessions().getNextRequestNumber(sessionId), 0);
    records.accept(batch);
    lastIndex++;

    return state.applyBatch(lastIndex, -lastIndex, batch.getBuffer(), 0, batch.getLength());
  }

  public void appendRequest(int sessionId) {
    appendRun(sessionId, writer -> writer.endRecord(1, 0));
  }
}
