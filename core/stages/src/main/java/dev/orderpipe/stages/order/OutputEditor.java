package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.StageOutputs;

/** Copies the planned output of a batch in long ranges, and replaces single records in it. */
final class OutputEditor {
  private static final int REPLACEMENT_OFFSET =
      BatchLayout.HEADER_BYTES + BatchLayout.RUN_HEADER_BYTES;

  private final BatchWriter replacement = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
  private BatchPlan plan = new BatchPlan();
  private BatchWriter target = replacement;

  /** The planned bytes before this offset are copied or replaced. */
  private int copiedOffset;

  OutputEditor() {
    clearReplacement();
  }

  void beginBatch(BatchPlan plan, BatchWriter target) {
    this.plan = plan;
    this.target = target;
    copiedOffset = BatchLayout.HEADER_BYTES;
  }

  /**
   * Returns a writer to which the caller appends one record, instead of the planned output of
   * {@code record}. Calls must follow the order of the batch.
   */
  BatchWriter replaceRecord(PlannedRecord record) {
    int offset = record.outputOffset;
    copyThrough(offset);
    copiedOffset = offset + BatchLayout.getRecordLength(plan.getOutput().getBuffer(), offset);
    return replacement;
  }

  /** Replaces a record by an answer that the index does not record. */
  void replaceByReason(PlannedRecord record, Reason reason) {
    StageOutputs.appendDecision(replaceRecord(record), reason, false, false);
  }

  Buffer getPlannedBuffer() {
    return plan.getOutput().getBuffer();
  }

  void endBatch() {
    copyThrough(plan.getOutput().getLength());
  }

  private void copyThrough(int endOffset) {
    target.appendBytes(
        replacement.getBuffer(), REPLACEMENT_OFFSET, replacement.getLength() - REPLACEMENT_OFFSET);
    clearReplacement();
    target.appendBytes(plan.getOutput().getBuffer(), copiedOffset, endOffset - copiedOffset);
  }

  private void clearReplacement() {
    replacement.beginBatch(0, 0);
    replacement.beginRun(Sessions.SEQUENCER, 0, 0);
  }
}
