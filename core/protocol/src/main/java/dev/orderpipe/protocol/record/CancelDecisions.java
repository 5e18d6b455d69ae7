package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;

/**
 * The longer form of the {@code Decision} that accepts a cancel or a replace, which describes the
 * order after it. The short form stands for a cancel that has closed an order without fills, which
 * has the cancel's own date and was named by its own ID.
 */
public final class CancelDecisions {
  /** The filled quantity of an order whose totals the risk stage does not have. */
  public static final long NOT_STORED = -1;

  private static final int DAY_OFFSET = DecisionEncoder.BLOCK_LENGTH;
  private static final int QUANTITY_OFFSET = DAY_OFFSET + Short.BYTES;
  private static final int VALUE_OFFSET = QUANTITY_OFFSET + Long.BYTES;
  private static final int OPEN_QUANTITY_OFFSET = VALUE_OFFSET + Long.BYTES;
  private static final int PRICE_OFFSET = OPEN_QUANTITY_OFFSET + Long.BYTES;
  private static final int NAME_OFFSET = PRICE_OFFSET + Long.BYTES;
  private static final int BODY_BYTES = NAME_OFFSET + 1;

  private CancelDecisions() {}

  /** {@code decision} is from {@link StageOutputs#encodeDecision}. */
  public static void appendAcceptance(
      BatchWriter output,
      int decision,
      int orderEpochDay,
      boolean isNamedByReplace,
      long filledQuantity,
      long filledValue,
      long openQuantity,
      long price) {
    Buffer buffer = output.getBuffer();
    int bodyOffset = output.getBodyOffset();
    buffer.putByte(bodyOffset + DecisionEncoder.reasonEncodingOffset(), (byte) decision);
    buffer.putShort(bodyOffset + DAY_OFFSET, (short) orderEpochDay);
    buffer.putLong(bodyOffset + QUANTITY_OFFSET, filledQuantity);
    buffer.putLong(bodyOffset + VALUE_OFFSET, filledQuantity == NOT_STORED ? 0 : filledValue);
    buffer.putLong(bodyOffset + OPEN_QUANTITY_OFFSET, openQuantity);
    buffer.putLong(bodyOffset + PRICE_OFFSET, price);
    buffer.putByte(bodyOffset + NAME_OFFSET, Flags.encode(isNamedByReplace));
    output.endRecord(DecisionEncoder.TEMPLATE_ID, BODY_BYTES);
  }

  public static int getOrderEpochDay(Buffer buffer, int bodyOffset) {
    return Short.toUnsignedInt(buffer.getShort(bodyOffset + DAY_OFFSET));
  }

  public static long getFilledQuantity(Buffer buffer, int bodyOffset) {
    return buffer.getLong(bodyOffset + QUANTITY_OFFSET);
  }

  public static long getOpenQuantity(Buffer buffer, int bodyOffset) {
    return buffer.getLong(bodyOffset + OPEN_QUANTITY_OFFSET);
  }

  public static long getPrice(Buffer buffer, int bodyOffset) {
    return buffer.getLong(bodyOffset + PRICE_OFFSET);
  }

  public static boolean isNamedByReplace(Buffer buffer, int bodyOffset) {
    return buffer.getByte(bodyOffset + NAME_OFFSET) != 0;
  }

  public static long getFilledValue(Buffer buffer, int bodyOffset) {
    return buffer.getLong(bodyOffset + VALUE_OFFSET);
  }
}
