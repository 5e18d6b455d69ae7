package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchWriter;

/**
 * The {@code Decision} that accepts a cancel ends with its order's fill totals, unless they are 0.
 */
public final class CancelDecisions {
  /** The filled quantity of an order whose totals the risk stage has omitted. */
  public static final long NOT_STORED = -1;

  private static final int QUANTITY_OFFSET = DecisionEncoder.BLOCK_LENGTH;
  private static final int VALUE_OFFSET = QUANTITY_OFFSET + Long.BYTES;

  private CancelDecisions() {}

  public static void appendAcceptance(long filledQuantity, long filledValue, BatchWriter output) {
    if (filledQuantity == 0) {
      OutputRecords.appendDecision(output, LegacyReason.OK);
      return;
    }
    Buffer buffer = output.getBuffer();
    int bodyOffset = output.getBodyOffset();
    buffer.putByte(bodyOffset + DecisionEncoder.reasonEncodingOffset(), LegacyReason.OK.code());
    buffer.putLong(bodyOffset + QUANTITY_OFFSET, filledQuantity);
    buffer.putLong(bodyOffset + VALUE_OFFSET, filledValue);
    output.endRecord(DecisionEncoder.TEMPLATE_ID, VALUE_OFFSET + Long.BYTES);
  }
}
