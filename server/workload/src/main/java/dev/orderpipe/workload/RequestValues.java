package dev.orderpipe.workload;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One request as plain values. Reusable. An absent value is 0, null or {@code NULL_VAL}. */
public final class RequestValues {
  public RecordType type = RecordType.UNKNOWN;
  public long account;

  /** Stands for the account and the ID together. */
  public long key;

  /** Stands for the account and the order ID, in the same way as {@link #key}. */
  public long orderKey;

  // Dates, in any form that orders them.
  public int day;
  public int orderDay;

  public @Nullable String symbol;
  public Side side = Side.NULL_VAL;

  /** See {@link dev.orderpipe.protocol.Quantities}. */
  public long quantity;

  /** Money, or see {@link dev.orderpipe.protocol.Prices}. A market order has 0. */
  public long priceOrAmount;

  /** See {@link dev.orderpipe.protocol.record.RequestVariants}. */
  public int variant;

  public @Nullable String client;

  // What the log adds.
  public int gatewayId;
  public long sequence;
  public long timeMicros;

  /** Requires that the dates are trading days. Returns {@code target}. */
  public Request copyTo(Request target, CharSequence id, @Nullable CharSequence orderId) {
    switch (type) {
      case OPEN_ACCOUNT -> target.setOpenAccount(account, id, AccountType.get(variant));
      case SET_ACCOUNT_STATUS -> target.setAccountStatus(account, id, AccountStatus.get(variant));
      case VENUE_REJECT ->
          target.setVenueReject(
              account, id, Objects.requireNonNull(orderId), RejectSubject.get(variant));
      default ->
          target.setContent(
              type,
              account,
              id,
              orderId,
              symbol,
              side == Side.NULL_VAL ? null : side,
              quantity,
              priceOrAmount);
    }
    if (type == RecordType.ORDER && variant != 0) {
      target.setTimeInForce(RequestVariants.getTimeInForce(variant));
    }
    if (orderDay != 0) {
      target.setOrderDay(orderDay);
    }
    target.setTradingDay(day);
    return client == null ? target : target.setClient(client);
  }

  /** Makes this a request of {@code newType} without optional values, and returns it. */
  public RequestValues reset(RecordType newType, long newAccount) {
    type = newType;
    account = newAccount;
    symbol = null;
    side = Side.NULL_VAL;
    quantity = 0;
    priceOrAmount = 0;
    variant = 0;
    client = null;
    orderDay = 0;
    return this;
  }
}
