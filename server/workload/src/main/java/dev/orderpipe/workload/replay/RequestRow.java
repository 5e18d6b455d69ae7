package dev.orderpipe.workload.replay;

import dev.orderpipe.client.AsciiText;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A reusable, valid row of a request file, and its binary form in the spool. */
final class RequestRow {
  private static final List<RequestType> TYPES = List.of(RequestType.values());

  private final AsciiText decodedId = new AsciiText();
  private final AsciiText decodedSymbol = new AsciiText();
  private final AsciiText decodedOrderId = new AsciiText();

  long rowNumber;
  long timeMicros;
  int gatewayId;
  int tradingDay;
  RequestType type = RequestType.ORDER;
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

  Request toRequest(Request target) {
    Request request =
        switch (type) {
          case ORDER -> target.setOrder(account, id, symbol, side, quantity, money);
          case CANCEL ->
              target.setCancel(
                  account,
                  id,
                  orderId,
                  symbol.isEmpty() ? null : symbol,
                  side == Side.NULL_VAL ? null : side);
          case DEPOSIT -> target.setDeposit(account, id, money);
          case WITHDRAWAL -> target.setWithdrawal(account, id, money);
          case FILL -> target.setFill(account, id, orderId, quantity, money, orderDay);
          case SETTLEMENT -> target.setSettlement(account, id, money);
          case MASS_CANCEL -> target.setMassCancel(account, id);
        };
    return request.setTradingDay(tradingDay);
  }

  /** Overwrites {@code target}, and returns it ready for reading. */
  ByteBuffer encodeTo(ByteBuffer target) {
    target.clear().putLong(rowNumber).putLong(timeMicros).putInt(gatewayId).putInt(tradingDay);
    target.put((byte) TYPES.indexOf(type)).putLong(account).putInt(orderDay);
    target.putShort(side.value()).putLong(quantity).putLong(money);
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
    type = TYPES.get(source.get());
    account = source.getLong();
    orderDay = source.getInt();
    side = Side.get(source.getShort());
    quantity = source.getLong();
    money = source.getLong();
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
