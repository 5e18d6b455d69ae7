package dev.orderpipe.protocol.record;

/**
 * The variant is one byte of a request, whose meaning depends on the type. It is one of the
 * request's values, and 0 selects the defaults. For {@code OPEN_ACCOUNT} it is the value of an
 * {@link AccountType}, for {@code SET_ACCOUNT_STATUS} of an {@link AccountStatus}, and for {@code
 * VENUE_REJECT} of a {@link RejectSubject}. An order has its time in force and its order type.
 */
public final class RequestVariants {
  private static final int TIME_IN_FORCE_MASK = 3;
  private static final int MARKET_FLAG = 4;

  private RequestVariants() {}

  public static int encodeOrder(OrderType orderType, TimeInForce timeInForce) {
    return (orderType == OrderType.MARKET ? MARKET_FLAG : 0) | timeInForce.value();
  }

  public static boolean isMarket(int orderVariant) {
    return (orderVariant & MARKET_FLAG) != 0;
  }

  public static OrderType getOrderType(int orderVariant) {
    return isMarket(orderVariant) ? OrderType.MARKET : OrderType.LIMIT;
  }

  public static TimeInForce getTimeInForce(int orderVariant) {
    return TimeInForce.get(orderVariant & TIME_IN_FORCE_MASK);
  }

  static boolean isValid(RecordType type, int variant) {
    return switch (type) {
      case ORDER -> (variant & ~MARKET_FLAG) <= TimeInForce.IOC.value();
      case OPEN_ACCOUNT -> variant <= AccountType.CASH.value();
      case SET_ACCOUNT_STATUS -> variant <= AccountStatus.CLOSED.value();
      case VENUE_REJECT -> variant <= RejectSubject.REPLACE.value();
      default -> variant == 0;
    };
  }
}
