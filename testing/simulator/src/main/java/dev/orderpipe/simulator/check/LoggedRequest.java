package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.Side;

/** A committed request with an ID. Days are epoch days, and an absent value is 0 or empty. */
record LoggedRequest(
    long sequence,
    RecordType type,
    long account,
    String id,
    int day,
    String orderId,
    int orderDay,
    String symbol,
    Side side,
    long quantity,
    long priceOrAmount,
    int variant,
    String client,
    boolean isPossibleResend,
    boolean isExpired) {
  static final int UNDATED = 0;

  static LoggedRequest copyOf(long sequence, RequestReader request) {
    return new LoggedRequest(
        sequence,
        request.getType(),
        request.getAccount(),
        request.getId(),
        request.getEpochDay(),
        request.getOrderId(),
        request.getOrderEpochDay(),
        request.getSymbol().toString(),
        request.getSide(),
        request.getQuantity(),
        request.getPriceOrAmount(),
        request.getVariant(),
        request.getClient(),
        request.isPossibleResend(),
        request.isExpired());
  }

  /** A client, and a cancel's symbol and side, are compared only if both requests have them. */
  boolean hasEqualValues(LoggedRequest other) {
    return type == other.type
        && orderId.equals(other.orderId)
        && orderDay == other.orderDay
        && quantity == other.quantity
        && priceOrAmount == other.priceOrAmount
        && variant == other.variant
        && (type == RecordType.CANCEL
            ? matchesInstrument(other.symbol, other.side)
            : symbol.equals(other.symbol) && side == other.side)
        && matchesClient(other.client);
  }

  boolean matchesInstrument(String otherSymbol, Side otherSide) {
    return (symbol.isEmpty() || otherSymbol.isEmpty() || symbol.equals(otherSymbol))
        && (side == Side.NULL_VAL || otherSide == Side.NULL_VAL || side == otherSide);
  }

  boolean matchesClient(String otherClient) {
    return client.isEmpty() || otherClient.isEmpty() || client.equals(otherClient);
  }
}
