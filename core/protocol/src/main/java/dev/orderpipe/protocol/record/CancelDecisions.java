package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;

/**
 * The longer form of the {@code Decision} that accepts a cancel, which adds its order's date and
 * fill totals. The short form stands for an order without fills, of the cancel's own date.
 */
public final class CancelDecisions {
  /** The filled quantity of an order whose totals the risk stage does not have. */
  public static final long NOT_STORED = -1;

  private static final int DAY_OFFSET = DecisionEncoder.BLOCK_LENGTH;
  private static final int QUANTITY_OFFSET = DAY_OFFSET + Short.BYTES;
  private static final int VALUE_OFFSET = QUANTITY_OFFSET + Long.BYTES;
  private static final int BODY_BYTES = VALUE_OFFSET + Long.BYTES;

  private CancelDecisions() {}

  /** {@code isPermanent} is as in {@link StageOutputs#appendDecision}. */
  public static void appendAcceptance(
      BatchWriter output,
      boolean isPermanent,
      int orderEpochDay,
      long filledQuantity,
      long filledValue) {
    Buffer buffer = output.getBuffer();
    int bodyOffset = output.getBodyOffset();
    buffer.putByte(
        bodyOffset + DecisionEncoder.reasonEncodingOffset(),
        (byte) (Reason.OK.code() | (isPermanent ? StageOutputs.PERMANENT_FLAG : 0)));
    buffer.putShort(bodyOffset + DAY_OFFSET, (short) orderEpochDay);
    buffer.putLong(bodyOffset + QUANTITY_OFFSET, filledQuantity);
    buffer.putLong(bodyOffset + VALUE_OFFSET, filledQuantity == NOT_STORED ? 0 : filledValue);
    output.endRecord(DecisionEncoder.TEMPLATE_ID, BODY_BYTES);
  }

  public static int getOrderEpochDay(Buffer buffer, int bodyOffset) {
    return Short.toUnsignedInt(buffer.getShort(bodyOffset + DAY_OFFSET));
  }

  public static long getFilledQuantity(Buffer buffer, int bodyOffset) {
    return buffer.getLong(bodyOffset + QUANTITY_OFFSET);
  }

  public static long getFilledValue(Buffer buffer, int bodyOffset) {
    return buffer.getLong(bodyOffset + VALUE_OFFSET);
  }
}
