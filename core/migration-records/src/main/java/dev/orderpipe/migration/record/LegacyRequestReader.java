package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import java.nio.charset.StandardCharsets;

/**
 * A reusable view of a logged record whose type {@link LegacyRecordType#hasRequestId has a request
 * ID}. A field that the record lacks reads as 0, an empty string or {@code NULL_VAL}.
 *
 * <p>After the last ID of the schema a record may have the length-prefixed name of its client. A
 * cancel may then have its order's side and symbol; only in that case may the name be empty.
 */
public final class LegacyRequestReader {
  /** Is set in {@code tradingDay} if the library, and not its caller, chose the day. */
  public static final int UNDATED_FLAG = Integer.MIN_VALUE;

  /**
   * From this value to -1, {@code tradingDay} is the negated day that the library chose for an
   * earlier attempt. The request counts as undated while that day is open, and then as dated on it,
   * except that it also finds an equal request of the next day.
   */
  public static final int MIN_ASSUMED_DAY = UNDATED_FLAG / 2;

  public static final int CANCEL_CONDITION_BYTES = 1 + Long.BYTES;

  private Buffer buffer = new Buffer(0);
  private LegacyRecordType type = LegacyRecordType.UNKNOWN;
  private int bodyOffset;
  private int idOffset;
  private int orderIdOffset;
  private int clientOffset;
  private int conditionOffset;
  private int endOffset;

  /** Reads the record that {@code input} is on. The getters require that it is valid. */
  public LegacyRequestReader wrap(BatchReader input) {
    buffer = input.getBuffer();
    type = LegacyRecordType.of(input);
    bodyOffset = input.getBodyOffset();
    endOffset = bodyOffset + input.getBodyLength();
    idOffset = bodyOffset + type.getBlockLength();
    orderIdOffset = skipString(idOffset);
    clientOffset = type.hasOrderId() ? skipString(orderIdOffset) : orderIdOffset;
    conditionOffset = skipString(clientOffset);
    return this;
  }

  public LegacyRecordType getType() {
    return type;
  }

  public int getTradingDay() {
    int field = getDayField();
    return isUndated() ? field & ~UNDATED_FLAG : Math.abs(field);
  }

  public boolean isUndated() {
    return getDayField() < MIN_ASSUMED_DAY;
  }

  /** Returns whether the library assumed {@code day} for an earlier attempt of this request. */
  public boolean assumesDay(int day) {
    return day > 0 && getDayField() == -day;
  }

  public long getAccount() {
    return getField(OrderDecoder.accountEncodingOffset());
  }

  public String getId() {
    return getString(idOffset);
  }

  public String getOrderId() {
    return getType().hasOrderId() ? getString(orderIdOffset) : "";
  }

  public String getClient() {
    return getString(clientOffset);
  }

  /** Returns the {@link KillSwitchClient#hashName hash} of the client's name. */
  public long getClientHash() {
    return getStringLength(clientOffset) == 0 ? 0 : KillSwitchClient.hashName(buffer, clientOffset);
  }

  /** Returns the offset of the ID's length byte in the batch's buffer. */
  public int getIdOffset() {
    return idOffset;
  }

  public int getOrderIdOffset() {
    return orderIdOffset;
  }

  public Side getSide() {
    return Side.get(getSideCode());
  }

  /** Returns the symbol in the form of {@link FieldRules#encodeSymbol}. */
  public long getSymbol() {
    if (type == LegacyRecordType.ORDER) {
      return getField(OrderDecoder.symbolEncodingOffset());
    }
    return conditionOffset < endOffset ? buffer.getLong(conditionOffset + 1) : 0;
  }

  public long getQuantity() {
    return getOrderOrFillField(
        OrderDecoder.quantityEncodingOffset(), FillDecoder.quantityEncodingOffset());
  }

  public long getPrice() {
    return getOrderOrFillField(
        OrderDecoder.priceEncodingOffset(), FillDecoder.priceEncodingOffset());
  }

  public long getAmount() {
    return switch (getType()) {
      case DEPOSIT, WITHDRAWAL, SETTLEMENT -> getField(DepositDecoder.amountEncodingOffset());
      default -> 0;
    };
  }

  /** Returns the trading day of a fill's order, or 0 for the fill's own day. */
  public int getOrderDay() {
    return type == LegacyRecordType.FILL
        ? buffer.getInt(bodyOffset + FillDecoder.orderDayEncodingOffset())
        : 0;
  }

  /** Returns whether the IDs and the optional fields are valid, and end with the record. */
  boolean hasValidLayout() {
    return isValidString(idOffset)
        && (clientOffset == orderIdOffset || isValidString(orderIdOffset))
        && (clientOffset == endOffset || hasValidOptionalFields());
  }

  boolean hasValidSide() {
    short code = getSideCode();
    return code >= Side.BUY.value() && code <= Side.SELL.value();
  }

  short getSideCode() {
    if (type == LegacyRecordType.ORDER) {
      return (short)
          Byte.toUnsignedInt(buffer.getByte(bodyOffset + OrderDecoder.sideEncodingOffset()));
    }
    return conditionOffset < endOffset
        ? (short) Byte.toUnsignedInt(buffer.getByte(conditionOffset))
        : Side.NULL_VAL.value();
  }

  private boolean hasValidOptionalFields() {
    if (conditionOffset == endOffset) {
      return isValidString(clientOffset);
    }
    return type == LegacyRecordType.CANCEL
        && conditionOffset + CANCEL_CONDITION_BYTES == endOffset
        && (getStringLength(clientOffset) == 0 || isValidString(clientOffset))
        && (getSymbol() == 0 || FieldRules.isValidSymbol(getSymbol()))
        && (hasValidSide() || (getSideCode() == Side.NULL_VAL.value() && getSymbol() != 0));
  }

  private long getOrderOrFillField(int offsetInOrder, int offsetInFill) {
    if (type == LegacyRecordType.ORDER) {
      return getField(offsetInOrder);
    }
    return type == LegacyRecordType.FILL ? getField(offsetInFill) : 0;
  }

  private int getDayField() {
    return buffer.getInt(bodyOffset + OrderDecoder.tradingDayEncodingOffset());
  }

  private long getField(int offsetInBody) {
    return buffer.getLong(bodyOffset + offsetInBody);
  }

  private boolean isValidString(int offset) {
    return skipString(offset) <= endOffset
        && FieldRules.isValidId(buffer, offset + 1, getStringLength(offset));
  }

  private String getString(int offset) {
    int length = getStringLength(offset);
    return length == 0
        ? ""
        : new String(buffer.byteArray(), offset + 1, length, StandardCharsets.US_ASCII);
  }

  private int skipString(int offset) {
    return offset + 1 + getStringLength(offset);
  }

  private int getStringLength(int offset) {
    return offset < endOffset ? Byte.toUnsignedInt(buffer.getByte(offset)) : 0;
  }
}
