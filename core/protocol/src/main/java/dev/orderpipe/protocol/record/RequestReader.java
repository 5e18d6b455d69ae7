package dev.orderpipe.protocol.record;

import static dev.orderpipe.protocol.record.RequestLayout.ACCOUNT_LENGTH_MASK;
import static dev.orderpipe.protocol.record.RequestLayout.DESCRIPTOR_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.EPOCH_DAY_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.HAS_OPTIONS;
import static dev.orderpipe.protocol.record.RequestLayout.HAS_SYMBOL;
import static dev.orderpipe.protocol.record.RequestLayout.ID_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.LENGTH_MASK;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_CLIENT;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_ORDER_DAY;
import static dev.orderpipe.protocol.record.RequestLayout.POSSIBLE_RESEND;
import static dev.orderpipe.protocol.record.RequestLayout.PRICE_LENGTH_SHIFT;
import static dev.orderpipe.protocol.record.RequestLayout.QUANTITY_LENGTH_SHIFT;
import static dev.orderpipe.protocol.record.RequestLayout.SIDE_MASK;
import static dev.orderpipe.protocol.record.RequestLayout.SIDE_SHIFT;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;

/**
 * Decodes and validates a record whose type {@link RecordType#hasRequestId has a request ID}; see
 * {@link RequestLayout}. It accepts any bytes, and the getters require {@link #isValid}. A field
 * that the request lacks reads as 0, an empty text or {@code NULL_VAL}. A {@link TextField} is
 * valid until the next record is read. Reusable, and not thread-safe.
 */
public final class RequestReader {
  private final TextField id = new TextField();
  private final TextField orderId = new TextField();
  private final TextField symbol = new TextField();
  private final TextField client = new TextField();
  private Buffer buffer = new Buffer(0);
  private int typeCode;
  private int descriptor;
  private int epochDay;
  private int orderEpochDay;
  private int idOffset;

  /** Is 0 if the type has no order ID. */
  private int orderIdOffset;

  private long account;
  private long quantity;
  private long priceOrAmount;
  private boolean isValid;

  /** Reads the record that {@code input} is on. */
  public RequestReader wrap(BatchReader input) {
    return wrap(input.getBuffer(), input.getBodyOffset() - BatchLayout.RECORD_HEADER_BYTES);
  }

  /** Reads the record whose header is at {@code recordOffset}. */
  public RequestReader wrap(Buffer buffer, int recordOffset) {
    if (this.buffer != buffer) {
      this.buffer = buffer;
    }
    typeCode = BatchLayout.getRecordType(buffer, recordOffset);
    isValid =
        decodeFields(
                recordOffset + BatchLayout.RECORD_HEADER_BYTES,
                recordOffset + BatchLayout.getRecordLength(buffer, recordOffset))
            && hasValidValues();
    return this;
  }

  /** Returns whether the record has exactly the fields of its type, each within its rule. */
  public boolean isValid() {
    return isValid;
  }

  public RecordType getType() {
    return RecordType.fromCode(typeCode);
  }

  /** Returns 0 if the request is undated. See {@link TradingDays} for the two forms of a date. */
  public int getEpochDay() {
    return epochDay;
  }

  public int getTradingDay() {
    return TradingDays.fromEpochDay(epochDay);
  }

  /** Returns the date with which the order of a fill was sent, or 0. */
  public int getOrderEpochDay() {
    return orderEpochDay;
  }

  public int getOrderDay() {
    return TradingDays.fromEpochDay(orderEpochDay);
  }

  /** Returns whether a FIX client flagged the message as a resend. That is not a request value. */
  public boolean isPossibleResend() {
    return (descriptor & POSSIBLE_RESEND) != 0;
  }

  public long getAccount() {
    return account;
  }

  /** Unpacks the ID on each call. */
  public TextField decodeId() {
    return IdCodec.decodeId(buffer, idOffset, id);
  }

  public TextField decodeOrderId() {
    return orderIdOffset == 0
        ? orderId.wrap(buffer, 0, 0)
        : IdCodec.decodeId(buffer, orderIdOffset, orderId);
  }

  public String getId() {
    return decodeId().toString();
  }

  public String getOrderId() {
    return decodeOrderId().toString();
  }

  public TextField getSymbol() {
    return symbol;
  }

  public TextField getClientField() {
    return client;
  }

  public String getClient() {
    return client.toString();
  }

  /** Returns the {@link KillSwitchClient#hashName hash} of the client's name. */
  public long getClientHash() {
    return client.getLength() == 0 ? 0 : KillSwitchClient.hashName(buffer, client.getOffset() - 1);
  }

  /** Returns the value of the {@link Side}, or 0. */
  public int getSideCode() {
    return (descriptor >>> SIDE_SHIFT) & SIDE_MASK;
  }

  public Side getSide() {
    return getSideCode() == 0 ? Side.NULL_VAL : Side.get((short) getSideCode());
  }

  public long getQuantity() {
    return quantity;
  }

  /** Returns the price of a request with a quantity, and otherwise the amount. */
  public long getPriceOrAmount() {
    return priceOrAmount;
  }

  public long getPrice() {
    return quantity == 0 ? 0 : priceOrAmount;
  }

  public long getAmount() {
    return quantity == 0 ? priceOrAmount : 0;
  }

  /** Returns whether the fields end at {@code endOffset}. It reads nothing beyond that. */
  private boolean decodeFields(int bodyOffset, int endOffset) {
    idOffset = bodyOffset + ID_OFFSET;
    if (idOffset >= endOffset) {
      return false;
    }
    epochDay = Short.toUnsignedInt(buffer.getShort(bodyOffset + EPOCH_DAY_OFFSET));
    descriptor = Short.toUnsignedInt(buffer.getShort(bodyOffset + DESCRIPTOR_OFFSET));
    int offset = IdCodec.skipId(buffer, idOffset);
    orderIdOffset = 0;
    if (getType().hasOrderId() && offset < endOffset) {
      orderIdOffset = offset;
      offset = IdCodec.skipId(buffer, offset);
    }
    int accountLength = 1 + (descriptor & ACCOUNT_LENGTH_MASK);
    int quantityLength = (descriptor >>> QUANTITY_LENGTH_SHIFT) & LENGTH_MASK;
    int priceLength = (descriptor >>> PRICE_LENGTH_SHIFT) & LENGTH_MASK;
    int numbersEnd = offset + accountLength + quantityLength + priceLength;
    if (numbersEnd > endOffset || Math.max(quantityLength, priceLength) > Long.BYTES) {
      return false;
    }
    account = buffer.getPartialLong(offset, accountLength);
    quantity = buffer.getPartialLong(offset + accountLength, quantityLength);
    priceOrAmount = buffer.getPartialLong(numbersEnd - priceLength, priceLength);
    offset = decodeText((descriptor & HAS_SYMBOL) != 0, numbersEnd, endOffset, symbol);
    return decodeOptions(offset, endOffset) == endOffset;
  }

  /** Returns the offset after the options, which is not {@code endOffset} if one is invalid. */
  private int decodeOptions(int startOffset, int endOffset) {
    orderEpochDay = TradingDays.NONE;
    client.wrap(buffer, 0, 0);
    if ((descriptor & HAS_OPTIONS) == 0) {
      return startOffset;
    }
    int options = startOffset < endOffset ? buffer.getByte(startOffset) : -1;
    if ((options & ~(OPTION_ORDER_DAY | OPTION_CLIENT)) != 0) {
      return endOffset + 1;
    }
    int offset = startOffset + 1;
    if ((options & OPTION_ORDER_DAY) != 0) {
      orderEpochDay = offset + 1 < endOffset ? Short.toUnsignedInt(buffer.getShort(offset)) : 0;
      offset += Short.BYTES;
    }
    return decodeText((options & OPTION_CLIENT) != 0, offset, endOffset, client);
  }

  /** Returns the offset after the text, which exceeds {@code endOffset} if it is empty or cut. */
  private int decodeText(boolean isPresent, int offset, int endOffset, TextField target) {
    int length = isPresent && offset < endOffset ? Byte.toUnsignedInt(buffer.getByte(offset)) : 0;
    target.wrap(buffer, offset + 1, length);
    if (!isPresent) {
      return offset;
    }
    return length == 0 ? endOffset + 1 : offset + 1 + length;
  }

  private boolean hasValidValues() {
    int presentFields =
        RequestFields.ID
            | (orderIdOffset == 0 ? 0 : RequestFields.ORDER_ID)
            | (quantity == 0 ? 0 : RequestFields.QUANTITY)
            | (priceOrAmount == 0 ? 0 : RequestFields.PRICE)
            | (getSideCode() == 0 ? 0 : RequestFields.SIDE)
            | (symbol.getLength() == 0 ? 0 : RequestFields.SYMBOL)
            | (orderEpochDay == TradingDays.NONE ? 0 : RequestFields.ORDER_DAY);
    return getType().matchesFields(presentFields)
        && (quantity | priceOrAmount) >= 0
        && getSideCode() <= Side.SELL.value()
        && isValidId(idOffset, id)
        && (orderIdOffset == 0 || isValidId(orderIdOffset, orderId))
        && (symbol.getLength() == 0 || FieldRules.isValidSymbol(symbol))
        && (client.getLength() == 0 || FieldRules.isValidId(client));
  }

  private boolean isValidId(int offset, TextField text) {
    return IdCodec.isPacked(buffer, offset)
        || FieldRules.isValidId(text.wrap(buffer, offset + 1, buffer.getByte(offset)));
  }
}
