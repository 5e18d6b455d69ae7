package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;

/**
 * The longer form of the {@code Decision} that accepts a cancel or a replace, which describes the
 * order after it. The short form stands for a cancel that has closed an <i>unchanged</i> order with
 * the cancel's own date: no fill, replace, pending cancel or recall had affected it.
 */
public final class CancelDecisions {
  /** The filled quantity of an order whose totals the risk stage does not have. */
  public static final long NOT_STORED = -1;

  private static final int DAY_OFFSET = DecisionEncoder.BLOCK_LENGTH;
  private static final int QUANTITY_OFFSET = DAY_OFFSET + Short.BYTES;
  private static final int VALUE_OFFSET = QUANTITY_OFFSET + Long.BYTES;
  private static final int OPEN_QUANTITY_OFFSET = VALUE_OFFSET + Long.BYTES;
  private static final int PRICE_OFFSET = OPEN_QUANTITY_OFFSET + Long.BYTES;
  private static final int FLAGS_OFFSET = PRICE_OFFSET + Long.BYTES;
  private static final int BODY_BYTES = FLAGS_OFFSET + 1;
  private static final int IS_NAMED_BY_REPLACE = 1;
  private static final int WAS_UNCHANGED = 2;

  private CancelDecisions() {}

  /** {@code decision} is from {@link StageOutputs#encodeDecision}. */
  public static void appendAcceptance(
      BatchWriter output,
      int decision,
      int orderEpochDay,
      boolean isNamedByReplace,
      boolean wasUnchanged,
      long filledQuantity,
      long filledValue,
      long openQuantity,
      long price) {
    byte[] bytes = output.getBuffer().byteArray();
    int offset = output.getBodyOffset();
    bytes[offset + DecisionEncoder.reasonEncodingOffset()] = (byte) decision;
    ByteArrays.putShort(bytes, offset + DAY_OFFSET, (short) orderEpochDay);
    ByteArrays.putLong(bytes, offset + QUANTITY_OFFSET, filledQuantity);
    ByteArrays.putLong(
        bytes, offset + VALUE_OFFSET, filledQuantity == NOT_STORED ? 0 : filledValue);
    ByteArrays.putLong(bytes, offset + OPEN_QUANTITY_OFFSET, openQuantity);
    ByteArrays.putLong(bytes, offset + PRICE_OFFSET, price);
    int flags = (isNamedByReplace ? IS_NAMED_BY_REPLACE : 0) | (wasUnchanged ? WAS_UNCHANGED : 0);
    bytes[offset + FLAGS_OFFSET] = (byte) flags;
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
    return (buffer.getByte(bodyOffset + FLAGS_OFFSET) & IS_NAMED_BY_REPLACE) != 0;
  }

  /** Returns whether the order was unchanged before a cancel. It is false for a replace. */
  public static boolean wasUnchanged(Buffer buffer, int bodyOffset) {
    return (buffer.getByte(bodyOffset + FLAGS_OFFSET) & WAS_UNCHANGED) != 0;
  }

  public static long getFilledValue(Buffer buffer, int bodyOffset) {
    return buffer.getLong(bodyOffset + VALUE_OFFSET);
  }
}
