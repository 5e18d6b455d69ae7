package dev.orderpipe.workload.replay;

import dev.orderpipe.client.AsciiText;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.nio.ByteBuffer;

/** A reusable, valid row of a request file, and its binary form in the spool. */
final class RequestRow {
  private final AsciiText decodedId = new AsciiText();
  private final AsciiText decodedSymbol = new AsciiText();
  private final AsciiText decodedTrader = new AsciiText();
  private final AsciiText decodedOrderId = new AsciiText();

  long rowNumber;
  long timeMicros;
  int gatewayId;
  int tradingDay;
  RecordType type = RecordType.ORDER;
  long account;
  CharSequence id = "";

  // Empty, NULL_VAL or 0 where the row has no value.
  CharSequence symbol = "";
  CharSequence orderId = "";
  int orderDay;
  Side side = Side.NULL_VAL;
  long quantity;

  /** The price or the amount. */
  long money;

  /** The value of the type's time in force, account type, account status or reject subject. */
  short keyword;

  long transactTimeMicros;
  CharSequence trader = "";
  OrderCapacity capacity = OrderCapacity.UNSPECIFIED;

  Request toRequest(Request target) {
    switch (type) {
      case OPEN_ACCOUNT -> target.setOpenAccount(account, id, AccountType.get(keyword));
      case SET_ACCOUNT_STATUS -> target.setAccountStatus(account, id, AccountStatus.get(keyword));
      case VENUE_REJECT -> target.setVenueReject(account, id, orderId, RejectSubject.get(keyword));
      default ->
          target.setContent(
              type,
              account,
              id,
              orderId.isEmpty() ? null : orderId,
              symbol.isEmpty() ? null : symbol,
              side,
              quantity,
              money);
    }
    if (type == RecordType.ORDER && keyword != TimeInForce.DAY.value()) {
      target.setTimeInForce(TimeInForce.get(keyword));
    }
    if (orderDay != Request.UNDATED) {
      target.setOrderDay(orderDay);
    }
    if (transactTimeMicros != 0 || capacity != OrderCapacity.UNSPECIFIED) {
      target.setTransactTimeMicros(transactTimeMicros).setCapacity(capacity);
    }
    if (!trader.isEmpty()) {
      target.setTrader(trader);
    }
    return target.setTradingDay(tradingDay);
  }

  /** Overwrites {@code target}, and returns it ready for reading. */
  ByteBuffer encodeTo(ByteBuffer target) {
    target.clear().putLong(rowNumber);
    putVarint(timeMicros, target);
    putVarint(tradingDay, target);
    putVarint(gatewayId, target);
    putVarint(account, target);
    putVarint(orderDay, target);
    putVarint(quantity, target);
    putVarint(money, target);
    putVarint(transactTimeMicros, target);
    target
        .put((byte) type.getCode())
        .put((byte) side.value())
        .put((byte) keyword)
        .put((byte) capacity.value());
    encodeText(trader, target);
    encodeText(id, target);
    encodeText(symbol, target);
    encodeText(orderId, target);
    return target.flip();
  }

  /** Overwrites the number of the encoded row at the position of {@code encoded}. */
  static void putRowNumber(ByteBuffer encoded, long rowNumber) {
    encoded.putLong(encoded.position(), rowNumber);
  }

  /** Decodes only the fields that a result repeats: the number, the time and the trading day. */
  void decodeResultFields(ByteBuffer source) {
    rowNumber = source.getLong();
    timeMicros = getVarint(source);
    tradingDay = (int) getVarint(source);
  }

  /** The texts of this row then refer to the array of {@code source}. */
  void decodeFrom(ByteBuffer source) {
    decodeResultFields(source);
    gatewayId = (int) getVarint(source);
    account = getVarint(source);
    orderDay = (int) getVarint(source);
    quantity = getVarint(source);
    money = getVarint(source);
    transactTimeMicros = getVarint(source);
    type = RecordType.fromCode(Byte.toUnsignedInt(source.get()));
    side = Side.get((short) Byte.toUnsignedInt(source.get()));
    keyword = (short) Byte.toUnsignedInt(source.get());
    capacity = OrderCapacity.get((short) Byte.toUnsignedInt(source.get()));
    trader = decodeText(source, decodedTrader);
    id = decodeText(source, decodedId);
    symbol = decodeText(source, decodedSymbol);
    orderId = decodeText(source, decodedOrderId);
  }

  /** Writes 7 bits per byte, which halves the temporary file. */
  private static void putVarint(long value, ByteBuffer target) {
    long rest = value;
    for (; (rest >>> 7) != 0; rest >>>= 7) {
      target.put((byte) (rest | 0x80));
    }
    target.put((byte) rest);
  }

  private static long getVarint(ByteBuffer source) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = source.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static void encodeText(CharSequence text, ByteBuffer target) {
    target.put((byte) text.length());
    for (int index = 0; index < text.length(); index++) {
      target.put((byte) text.charAt(index));
    }
  }

  private static AsciiText decodeText(ByteBuffer source, AsciiText text) {
    int length = source.get();
    int offset = source.position();
    source.position(offset + length);
    return text.wrap(source.array(), source.arrayOffset() + offset, length);
  }
}
