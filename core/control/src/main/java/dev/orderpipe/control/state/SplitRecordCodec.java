package dev.orderpipe.control.state;

import dev.orderpipe.control.state.SplitRecord.SplitCancelled;
import dev.orderpipe.control.state.SplitRecord.SplitCommitted;
import dev.orderpipe.control.state.SplitRecord.SplitPrepared;
import dev.orderpipe.control.state.SplitRecord.SplitReserved;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.SplitCancelledDecoder;
import dev.orderpipe.protocol.record.SplitCancelledEncoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link SplitRecord} and its record in a batch. */
final class SplitRecordCodec {
  private SplitRecordCodec() {}

  static void appendRecord(SplitRecord record, BatchWriter batch) {
    switch (record) {
      case SplitReserved(SplitPlan plan) -> appendPlan(RecordType.SPLIT_RESERVED, plan, batch);
      case SplitPrepared(SplitPlan plan) -> appendPlan(RecordType.SPLIT_PREPARED, plan, batch);
      case SplitCancelled(long attempt) -> {
        new SplitCancelledEncoder().wrap(batch.getBuffer(), batch.getBodyOffset()).attempt(attempt);
        batch.endRecord(SplitCancelledEncoder.TEMPLATE_ID, SplitCancelledEncoder.BLOCK_LENGTH);
      }
      case SplitCommitted(SplitCommit commit) -> commit.appendRecord(batch);
    }
  }

  /** Returns null unless {@code batch} is on a record of this kind. */
  static @Nullable SplitRecord decodeRecord(BatchReader batch) {
    return switch (batch.getRecordType()) {
      case SPLIT_RESERVED -> new SplitReserved(decodePlan(batch));
      case SPLIT_PREPARED -> new SplitPrepared(decodePlan(batch));
      case SPLIT_CANCELLED ->
          new SplitCancelled(
              batch
                  .getBuffer()
                  .getLong(batch.getBodyOffset() + SplitCancelledDecoder.attemptEncodingOffset()));
      case SPLIT_COMMITTED -> new SplitCommitted(SplitCommit.decodeRecord(batch));
      default -> null;
    };
  }

  private static void appendPlan(RecordType type, SplitPlan plan, BatchWriter batch) {
    ByteBuffer output =
        SiteRecordCodec.wrapBody(
            batch.getBuffer(), batch.getBodyOffset(), SplitPlan.MAX_ENCODED_BYTES);
    plan.writeTo(output);
    batch.endRecord(type.getCode(), output.position() - batch.getBodyOffset());
  }

  private static SplitPlan decodePlan(BatchReader batch) {
    return SplitPlan.readFrom(
        SiteRecordCodec.wrapBody(batch.getBuffer(), batch.getBodyOffset(), batch.getBodyLength()));
  }
}
