package dev.orderpipe.protocol.record;

import static dev.orderpipe.protocol.record.RequestLayout.DESCRIPTOR_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.EPOCH_DAY_OFFSET;
import static dev.orderpipe.protocol.record.RequestLayout.HAS_OPTIONS;
import static dev.orderpipe.protocol.record.RequestLayout.HAS_SYMBOL;
import static dev.orderpipe.protocol.record.RequestLayout.ID_OFFSET;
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
import static dev.orderpipe.protocol.record.RequestLayout.SIDE_SHIFT;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import org.jspecify.annotations.Nullable;

/**
 * Writes one request, with its record header, at offset 0 of a buffer; see {@link RequestLayout}.
 * Each {@code encode} method replaces the whole record, and the setters then change it, in any
 * order. It checks only the length of the record. Not thread-safe.
 */
public final class RequestEncoder {
  private static final int BODY_OFFSET = BatchLayout.RECORD_HEADER_BYTES;

  private final Buffer record;
  private final TextField client = new TextField();
  private final TextField trader = new TextField();
  private int typeCode;
  private int descriptor;
  private int optionsOffset;
  private int orderEpochDay;
  private int variant;
  private long transactTimeMicros;
  private int capacityCode;
  private boolean isExpired;

  public RequestEncoder() {
    this(new Buffer(BatchLayout.MAX_RECORD_BYTES));
  }

  /** {@code record} must hold {@link BatchLayout#MAX_RECORD_BYTES}. */
  public RequestEncoder(Buffer record) {
    this.record = record;
  }

  /**
   * Encodes a request of any type. A field that it lacks is 0, null or {@code NULL_VAL}.
   *
   * @param orderId is null unless the type {@linkplain RecordType#hasOrderId has one}
   */
  public RequestEncoder encodeRequest(
      RecordType type,
      long account,
      TextField id,
      @Nullable TextField orderId,
      @Nullable TextField symbol,
      Side side,
      long quantity,
      long priceOrAmount) {
    int offset = beginRecord(type, id);
    if (orderId != null) {
      offset = IdCodec.encodeId(orderId, record, offset);
    }
    offset = putNumbers(offset, account, quantity, priceOrAmount);
    return endFields(putInstrument(offset, symbol, side));
  }

  public RequestEncoder encodeOrder(
      long account, TextField id, TextField symbol, Side side, long quantity, long price) {
    return encodeRequest(RecordType.ORDER, account, id, null, symbol, side, quantity, price);
  }

  /** A null {@code symbol} and the side {@code NULL_VAL} are not compared with the order's. */
  public RequestEncoder encodeCancel(
      long account, TextField id, TextField orderId, @Nullable TextField symbol, Side side) {
    return encodeRequest(RecordType.CANCEL, account, id, orderId, symbol, side, 0, 0);
  }

  public RequestEncoder encodeFill(
      long account, TextField id, TextField orderId, long quantity, long price) {
    return encodeRequest(
        RecordType.FILL, account, id, orderId, null, Side.NULL_VAL, quantity, price);
  }

  /** Encodes a request that has only an amount. */
  public RequestEncoder encodeTransfer(RecordType type, long account, TextField id, long amount) {
    return endFields(putNumbers(beginRecord(type, id), account, 0, amount));
  }

  /** Encodes a request that has only its account and ID. */
  public RequestEncoder encodeIdentity(RecordType type, long account, TextField id) {
    return encodeTransfer(type, account, id, 0);
  }

  /** See {@link TradingDays} for the form. */
  public RequestEncoder setEpochDay(int epochDay) {
    record.putShort(BODY_OFFSET + EPOCH_DAY_OFFSET, (short) epochDay);
    return this;
  }

  public RequestEncoder setPossibleResend(boolean isPossibleResend) {
    descriptor = isPossibleResend ? descriptor | POSSIBLE_RESEND : descriptor & ~POSSIBLE_RESEND;
    return putOptions();
  }

  public RequestEncoder setExpired() {
    isExpired = true;
    return putOptions();
  }

  public RequestEncoder setOrderEpochDay(int epochDay) {
    orderEpochDay = epochDay;
    return putOptions();
  }

  public RequestEncoder setClient(TextField name) {
    copyText(name, client);
    return putOptions();
  }

  /** See {@link RequestVariants}. A market order has the price 0. */
  public RequestEncoder setVariant(int variant) {
    this.variant = variant;
    return putOptions();
  }

  public int getVariant() {
    return variant;
  }

  public RequestEncoder setTransactTimeMicros(long timeMicros) {
    transactTimeMicros = timeMicros;
    return putOptions();
  }

  public RequestEncoder setCapacity(OrderCapacity capacity) {
    capacityCode = capacity.value();
    return putOptions();
  }

  public RequestEncoder setTrader(TextField name) {
    copyText(name, trader);
    return putOptions();
  }

  public Buffer getRecord() {
    return record;
  }

  /** Returns the length with the record's header. */
  public int getRecordLength() {
    return BatchLayout.getRecordLength(record, 0);
  }

  public void appendTo(BatchWriter batch) {
    batch.appendRecords(1, record, 0, getRecordLength());
  }

  /** Returns the offset after the ID. */
  private int beginRecord(RecordType type, TextField id) {
    typeCode = type.getCode();
    orderEpochDay = TradingDays.NONE;
    variant = 0;
    transactTimeMicros = 0;
    isExpired = false;
    capacityCode = 0;
    client.useStorage(0);
    trader.useStorage(0);
    setEpochDay(TradingDays.NONE);
    return IdCodec.encodeId(id, record, BODY_OFFSET + ID_OFFSET);
  }

  /** Each number overwrites the leading zeros of the previous one. Returns the offset after all. */
  private int putNumbers(int offset, long account, long quantity, long price) {
    int accountLength = countBytes(account | 1);
    int quantityLength = countBytes(quantity);
    int priceLength = countBytes(price);
    descriptor =
        (accountLength - 1)
            | (quantityLength << QUANTITY_LENGTH_SHIFT)
            | (priceLength << PRICE_LENGTH_SHIFT);
    record.putLong(offset, account);
    record.putLong(offset + accountLength, quantity);
    record.putLong(offset + accountLength + quantityLength, price);
    return offset + accountLength + quantityLength + priceLength;
  }

  private int putInstrument(int offset, @Nullable TextField symbol, Side side) {
    descriptor |= side == Side.NULL_VAL ? 0 : side.value() << SIDE_SHIFT;
    if (symbol == null) {
      return offset;
    }
    descriptor |= HAS_SYMBOL;
    return symbol.encodeTo(record, offset);
  }

  private RequestEncoder endFields(int offset) {
    optionsOffset = offset;
    return endRecord(descriptor, offset);
  }

  private RequestEncoder putOptions() {
    checkLength();
    int options = isExpired ? OPTION_EXPIRED : 0;
    int offset = optionsOffset + 1;
    if (orderEpochDay != TradingDays.NONE) {
      options |= OPTION_ORDER_DAY;
      record.putShort(offset, (short) orderEpochDay);
      offset += Short.BYTES;
    }
    if (client.getLength() > 0) {
      options |= OPTION_CLIENT;
      offset = client.encodeTo(record, offset);
    }
    if (variant != 0) {
      options |= OPTION_VARIANT;
      record.putByte(offset++, (byte) variant);
    }
    if (transactTimeMicros != 0) {
      options |= OPTION_TRANSACT_TIME;
      record.putLong(offset, transactTimeMicros);
      offset += Long.BYTES;
    }
    if (capacityCode != 0) {
      options |= OPTION_CAPACITY;
      record.putByte(offset++, (byte) capacityCode);
    }
    if (trader.getLength() > 0) {
      options |= OPTION_TRADER;
      offset = trader.encodeTo(record, offset);
    }
    record.putByte(optionsOffset, (byte) options);
    return options == 0
        ? endRecord(descriptor, optionsOffset)
        : endRecord(descriptor | HAS_OPTIONS, offset);
  }

  /** Only a request with the audit's fields, and with all texts near their limits, fails. */
  private void checkLength() {
    int optionBytes =
        1
            + (orderEpochDay == TradingDays.NONE ? 0 : Short.BYTES)
            + (client.getLength() == 0 ? 0 : 1 + client.getLength())
            + (variant == 0 ? 0 : 1)
            + (transactTimeMicros == 0 ? 0 : Long.BYTES)
            + (capacityCode == 0 ? 0 : 1)
            + (trader.getLength() == 0 ? 0 : 1 + trader.getLength());
    int excessBytes = optionsOffset + optionBytes - BatchLayout.MAX_RECORD_BYTES;
    if (excessBytes > 0) {
      throw new IllegalArgumentException(
          "the IDs, symbol, client and trader are together "
              + excessBytes
              + " characters too long");
    }
  }

  private static void copyText(TextField source, TextField target) {
    int length = source.getLength();
    target.useStorage(length).putBytes(0, source.getBuffer(), source.getOffset(), length);
  }

  private RequestEncoder endRecord(int fullDescriptor, int endOffset) {
    record.putShort(BODY_OFFSET + DESCRIPTOR_OFFSET, (short) fullDescriptor);
    BatchLayout.putRecordHeader(record, 0, typeCode, endOffset - BODY_OFFSET);
    return this;
  }

  private static int countBytes(long value) {
    return Long.BYTES - (Long.numberOfLeadingZeros(value) >>> 3);
  }
}
