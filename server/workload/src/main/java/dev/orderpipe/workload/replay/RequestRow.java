package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;

/** A reusable, valid row of a request file. */
final class RequestRow {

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
}
