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
import java.nio.charset.StandardCharsets;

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
    target.clear().putLong(rowNumber).putLong(timeMicros).putInt(gatewayId).putInt(tradingDay);
    target.put((byte) type.getCode()).putLong(account).putInt(orderDay);
    target.putShort(side.value()).putLong(quantity).putLong(money);
    target.putShort(keyword).putLong(transactTimeMicros).putShort(capacity.value());
    encodeText(trader, target);
    encodeText(id, target);
    encodeText(symbol, target);
    encodeText(orderId, target);
    return target.flip();
  }

  /** The texts of this row then refer to the array of {@code source}. */
  void decodeFrom(ByteBuffer source) {
    rowNumber = source.getLong();
    timeMicros = source.getLong();
    gatewayId = source.getInt();
    tradingDay = source.getInt();
    type = RecordType.fromCode(source.get());
    account = source.getLong();
    orderDay = source.getInt();
    side = Side.get(source.getShort());
    quantity = source.getLong();
    money = source.getLong();
    keyword = source.getShort();
    transactTimeMicros = source.getLong();
    capacity = OrderCapacity.get(source.getShort());
    trader = decodeText(source, decodedTrader);
    id = decodeText(source, decodedId);
    symbol = decodeText(source, decodedSymbol);
    orderId = decodeText(source, decodedOrderId);
  }

  private static void encodeText(CharSequence text, ByteBuffer target) {
    target.put((byte) text.length()).put(text.toString().getBytes(StandardCharsets.ISO_8859_1));
  }

  private static AsciiText decodeText(ByteBuffer source, AsciiText text) {
    int length = source.get();
    int offset = source.position();
    source.position(offset + length);
    return text.wrap(source.array(), source.arrayOffset() + offset, length);
  }
}
