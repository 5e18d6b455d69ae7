package dev.orderpipe.protocol.record;

import static dev.orderpipe.protocol.record.RequestLayout.ACCOUNT_LENGTH_MASK;
import static dev.orderpipe.protocol.record.RequestLayout.ALL_OPTIONS;
import static dev.orderpipe.protocol.record.RequestLayout.DESCRIPTOR_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.EPOCH_DAY_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.HAS_OPTIONS;
import static dev.orderpipe.protocol.record.RequestLayout.HAS_SYMBOL;
import static dev.orderpipe.protocol.record.RequestLayout.ID_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.LENGTH_MASK;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_CAPACITY;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_CLIENT;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_EXPIRED;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_ORDER_DAY;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_TRADER;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_TRANSACT_TIME;
import static dev.orderpipe.protocol.record.RequestLayout.OPTION_VARIANT;
import static dev.orderpipe.protocol.record.RequestLayout.POSSIBLE_RESEND;
import static dev.orderpipe.protocol.record.RequestLayout.PRICE_LENGTH_SHIFT;
import static dev.orderpipe.protocol.record.RequestLayout.QUANTITY_LENGTH_SHIFT;
import static dev.orderpipe.protocol.record.RequestLayout.SIDE_MASK;
import static dev.orderpipe.protocol.record.RequestLayout.SIDE_SHIFT;

import dev.orderpipe.protocol.AsciiWords;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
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
  private final TextField trader = new TextField();
  private final long[] idWords = new long[IdCodec.MAX_WORD_COUNT];
  private final long[] orderIdWords = new long[IdCodec.MAX_WORD_COUNT];
  private Buffer buffer = new Buffer(0);
  private int typeCode;
  private int descriptor;
  private int epochDay;
  private int orderEpochDay;
  private int idLength;
  private int orderIdLength;
  private int symbolOffset;
  private int symbolLength;
  private long firstSymbolWord;
  private int clientOffset;
  private int clientLength;
  private int variant;

  /** The offset of the options byte, or 0. The getters decode the audit's options from there. */
  private int optionsOffset;

  private int auditOffset;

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
    isValid = decodeRecord(buffer.byteArray(), recordOffset);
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

  /** Returns the date with which the order that the request names was sent, or 0. */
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

  public boolean isExpired() {
    return hasOption(OPTION_EXPIRED);
  }

  public long getAccount() {
    return account;
  }

  public TextField decodeId() {
    return copyWords(idWords, idLength, id);
  }

  /** Returns the ID's text as little-endian words. The word {@code length / 8} ends with zeros. */
  public long[] getIdWords() {
    return idWords;
  }

  public int getIdLength() {
    return idLength;
  }

  public TextField decodeOrderId() {
    return copyWords(orderIdWords, orderIdLength, orderId);
  }

  /** Like {@link #getIdWords}. */
  public long[] getOrderIdWords() {
    return orderIdWords;
  }

  public int getOrderIdLength() {
    return orderIdLength;
  }

  public String getId() {
    return decodeId().toString();
  }

  public String getOrderId() {
    return decodeOrderId().toString();
  }

  public TextField getSymbol() {
    return symbol.wrap(buffer, symbolOffset, symbolLength);
  }

  /** Returns the symbol's offset in the buffer that holds the record. */
  public int getSymbolOffset() {
    return symbolOffset;
  }

  public int getSymbolLength() {
    return symbolLength;
  }

  /** Equals {@code getSymbol().getWord(0)}. */
  public long getFirstSymbolWord() {
    return firstSymbolWord;
  }

  public TextField getClientField() {
    return client.wrap(buffer, clientOffset, clientLength);
  }

  public String getClient() {
    return getClientField().toString();
  }

  /** Returns the {@link KillSwitchClient#hashName hash} of the client's name. */
  public long getClientHash() {
    return clientLength == 0 ? 0 : KillSwitchClient.hashName(buffer, clientOffset - 1);
  }

  /** Returns the value of the {@link Side}, or 0. */
  public int getSideCode() {
    return (descriptor >>> SIDE_SHIFT) & SIDE_MASK;
  }

  public Side getSide() {
    return getSideCode() == 0 ? Side.NULL_VAL : Side.get((short) getSideCode());
  }

  /** See {@link Quantities}. */
  public long getQuantity() {
    return quantity;
  }

  /** Returns the price of a request with a quantity, and otherwise the amount. */
  public long getPriceOrAmount() {
    return priceOrAmount;
  }

  /** See {@link Prices}. A market order has 0. */
  public long getPrice() {
    return quantity == 0 ? 0 : priceOrAmount;
  }

  public long getAmount() {
    return quantity == 0 ? priceOrAmount : 0;
  }

  /** See {@link RequestVariants}. */
  public int getVariant() {
    return variant;
  }

  /** Returns the sender's time in microseconds since the epoch, or 0. */
  public long getTransactTimeMicros() {
    return hasOption(OPTION_TRANSACT_TIME) ? buffer.getLong(auditOffset) : 0;
  }

  public OrderCapacity getCapacity() {
    return OrderCapacity.get((short) getCapacityCode());
  }

  public TextField getTrader() {
    int offset = getTraderOffset();
    return hasOption(OPTION_TRADER)
        ? trader.wrap(buffer, offset + 1, buffer.getByte(offset))
        : trader.wrap(buffer, 0, 0);
  }

  private boolean hasOption(int option) {
    return optionsOffset != 0 && (buffer.getByte(optionsOffset) & option) != 0;
  }

  private int getCapacityOffset() {
    return auditOffset + (hasOption(OPTION_TRANSACT_TIME) ? Long.BYTES : 0);
  }

  private int getCapacityCode() {
    return hasOption(OPTION_CAPACITY) ? buffer.getByte(getCapacityOffset()) & 0xff : 0;
  }

  private int getTraderOffset() {
    return getCapacityOffset() + (hasOption(OPTION_CAPACITY) ? 1 : 0);
  }

  /** Returns whether the record is valid. It reads nothing after its end. */
  private boolean decodeRecord(byte[] bytes, int recordOffset) {
    int bodyOffset = recordOffset + BatchLayout.RECORD_HEADER_BYTES;
    int endOffset = bodyOffset + (bytes[recordOffset] & 0xff);
    typeCode = bytes[recordOffset + 1] & 0xff;
    int idOffset = bodyOffset + ID_OFFSET;
    if (idOffset >= endOffset) {
      return false;
    }
    int header = ByteArrays.getInt(bytes, bodyOffset);
    epochDay = (char) (header >>> (EPOCH_DAY_OFFSET * Byte.SIZE));
    descriptor = (char) (header >>> (DESCRIPTOR_OFFSET * Byte.SIZE));
    RecordType type = getType();
    int offset = IdCodec.skipId(bytes, idOffset);
    if (offset >= endOffset) {
      return false;
    }
    idLength = IdCodec.decodeId(bytes, idOffset, idWords);
    orderIdLength = 0;
    if (type.hasOrderId()) {
      int orderIdOffset = offset;
      offset = IdCodec.skipId(bytes, orderIdOffset);
      if (offset >= endOffset) {
        return false;
      }
      orderIdLength = IdCodec.decodeId(bytes, orderIdOffset, orderIdWords);
    }
    offset = decodeNumbers(bytes, offset, endOffset);
    return offset <= endOffset
        && decodeOptions(bytes, decodeSymbol(bytes, offset, endOffset), endOffset)
        && type.matchesFields(getPresentFields())
        && ((quantity | priceOrAmount) >= 0 || hasValidFractions());
  }

  /** An amount has no fraction. */
  private boolean hasValidFractions() {
    return quantity != 0 && Quantities.isValid(quantity) && Prices.isValid(priceOrAmount);
  }

  /** Returns the offset after the numbers, which exceeds {@code endOffset} if they are invalid. */
  private int decodeNumbers(byte[] bytes, int offset, int endOffset) {
    int descriptor = this.descriptor;
    int accountLength = 1 + (descriptor & ACCOUNT_LENGTH_MASK);
    int quantityLength = (descriptor >>> QUANTITY_LENGTH_SHIFT) & LENGTH_MASK;
    int priceLength = (descriptor >>> PRICE_LENGTH_SHIFT) & LENGTH_MASK;
    int numbersEnd = offset + accountLength + quantityLength + priceLength;
    if (numbersEnd > endOffset || quantityLength > Long.BYTES || priceLength > Long.BYTES) {
      return endOffset + 1;
    }
    readNumbers(bytes, numbersEnd, accountLength, quantityLength, priceLength);
    return numbersEnd;
  }

  private void readNumbers(
      byte[] bytes, int endOffset, int accountLength, int quantityLength, int priceLength) {
    int priceOffset = endOffset - priceLength;
    account = ByteArrays.getLongBefore(bytes, priceOffset - quantityLength, accountLength);
    quantity = ByteArrays.getLongBefore(bytes, priceOffset, quantityLength);
    priceOrAmount = ByteArrays.getLongBefore(bytes, endOffset, priceLength);
  }

  /** Like {@link #decodeNumbers}. A short symbol and none take the same branches. */
  private int decodeSymbol(byte[] bytes, int offset, int endOffset) {
    int presentCount = (descriptor & HAS_SYMBOL) / HAS_SYMBOL;
    int length = bytes[Math.min(offset, endOffset - 1)] & 0xff & -presentCount;
    int start = offset + presentCount;
    symbolOffset = start;
    symbolLength = length;
    if (length < presentCount || start + length > endOffset) {
      return endOffset + 1;
    }
    return readSymbol(bytes, start, length) ? start + length : endOffset + 1;
  }

  /** Returns whether the symbol's characters are valid. */
  private boolean readSymbol(byte[] bytes, int start, int length) {
    int wordLength = Math.min(length, Long.BYTES);
    firstSymbolWord = ByteArrays.getLongBefore(bytes, start + wordLength, wordLength);
    return length <= Long.BYTES
        ? (AsciiWords.markUnprintable(firstSymbolWord, length) & AsciiWords.ALL_MATCH) == 0
        : FieldRules.isValidSymbol(getSymbol());
  }

  /** Returns whether the options, if any, are valid and end at {@code endOffset}. */
  private boolean decodeOptions(byte[] bytes, int offset, int endOffset) {
    orderEpochDay = TradingDays.NONE;
    clientOffset = 0;
    clientLength = 0;
    variant = 0;
    optionsOffset = 0;
    return (descriptor & HAS_OPTIONS) == 0
        ? offset == endOffset
        : offset < endOffset && decodePresentOptions(bytes, offset, endOffset);
  }

  private boolean decodePresentOptions(byte[] bytes, int startOffset, int endOffset) {
    int options = bytes[startOffset];
    int offset = startOffset + 1 + ((options & OPTION_ORDER_DAY) == 0 ? 0 : Short.BYTES);
    if ((options & ~ALL_OPTIONS) != 0 || offset > endOffset) {
      return false;
    }
    if ((options & OPTION_ORDER_DAY) != 0) {
      orderEpochDay = (char) ByteArrays.getShort(bytes, startOffset + 1);
    }
    if ((options & OPTION_CLIENT) != 0) {
      clientOffset = offset + 1;
      clientLength = offset < endOffset ? bytes[offset] & 0xff : 0;
      offset = clientOffset + clientLength;
      if (offset > endOffset || !FieldRules.isValidId(getClientField())) {
        return false;
      }
    }
    if ((options & OPTION_VARIANT) != 0) {
      variant = offset < endOffset ? bytes[offset] & 0xff : 0;
      offset++;
    }
    optionsOffset = startOffset;
    auditOffset = offset;
    return (options < OPTION_TRANSACT_TIME ? offset == endOffset : hasValidAuditOptions(endOffset))
        && (variant == 0 || RequestVariants.isValid(getType(), variant));
  }

  private boolean hasValidAuditOptions(int endOffset) {
    int offset = getTraderOffset();
    boolean hasValidEnd =
        hasOption(OPTION_TRADER)
            ? offset < endOffset
                && offset + 1 + buffer.getByte(offset) == endOffset
                && getTrader().isPrintable(Limits.MAX_TRADER_LENGTH)
            : offset == endOffset;
    return hasValidEnd && getCapacityCode() <= OrderCapacity.AGENT_FOR_MEMBER.value();
  }

  /**
   * An invalid ID counts as absent, and a market order has its price if that is 0. It has no branch
   * on the type, because the types are mixed.
   */
  private int getPresentFields() {
    return selectIfNonzero(idLength, RequestFields.ID)
        | selectIfNonzero(orderIdLength, RequestFields.ORDER_ID)
        | selectIfNonzero(quantity, RequestFields.QUANTITY)
        | (selectIfNonzero(priceOrAmount, RequestFields.PRICE)
            ^ (RequestVariants.isMarket(variant) ? RequestFields.PRICE : 0))
        | selectIfNonzero(getSideCode(), RequestFields.SIDE)
        | selectIfNonzero(symbolLength, RequestFields.SYMBOL)
        | selectIfNonzero(orderEpochDay, RequestFields.ORDER_DAY);
  }

  private static int selectIfNonzero(long value, int field) {
    return (int) ((value | -value) >> (Long.SIZE - 1)) & field;
  }

  private static TextField copyWords(long[] words, int length, TextField target) {
    Buffer text = target.useStorage(length);
    for (int index = 0; index * Long.BYTES < length; index++) {
      text.putLong(index * Long.BYTES, words[index]);
    }
    return target;
  }
}
