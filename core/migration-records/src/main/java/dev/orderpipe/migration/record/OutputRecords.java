package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;

/** Appends the output records that several stages write. */
public final class OutputRecords {
  /** Is set beside the reason code in the {@code Decision} of an order. */
  public static final int ORDER_DECISION_FLAG = 0x40;

  private OutputRecords() {}

  public static void appendDecision(BatchWriter output, LegacyReason reason) {
    appendDecisionByte(output, reason.code());
  }

  public static void appendOrderDecision(BatchWriter output, LegacyReason reason) {
    appendDecisionByte(output, (byte) (reason.code() | ORDER_DECISION_FLAG));
  }

  /** Ends a record that has only the fixed fields of {@code type}. */
  public static void endRecord(BatchWriter output, LegacyRecordType type) {
    output.endRecord(type.getCode(), type.getBlockLength());
  }

  public static IllegalStateException createUnexpectedTypeError(BatchReader input) {
    return new IllegalStateException(
        "the legacy record at sequence %d has the unexpected type %d"
            .formatted(input.getSequence(), input.getType()));
  }

  private static void appendDecisionByte(BatchWriter output, byte value) {
    output.getBuffer().putByte(output.getBodyOffset(), value);
    endRecord(output, LegacyRecordType.DECISION);
  }
}
