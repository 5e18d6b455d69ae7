package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.OpenOrdersQueryEncoder;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.PositionsQueryEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A reusable request. Each method that names a request type replaces the whole content, and throws
 * {@link IllegalArgumentException} for a value outside its rules. Submitting copies the content.
 * Not thread-safe.
 *
 * <p>Money is a count of 0.0001; see {@link dev.orderpipe.protocol.Money}. A request's key is its
 * account, {@code id} and {@linkplain #setTradingDay trading day}, as sent. The same key with the
 * same values is a retry, and returns the original decision. So store a request before sending it,
 * and resend it unchanged until it has a decision.
 */
public final class Request extends CommandRequest {
  /** The trading day of a request that has none. Its ID can never be used again. */
  public static final int UNDATED = TradingDays.NONE;

  private final RequestEncoder encoder = new RequestEncoder(record);
  private final AccountQueryEncoder accountQuery =
      new AccountQueryEncoder().wrap(record, BODY_OFFSET);

  private final TextArgument idArgument = new TextArgument("id", Limits.MAX_ID_LENGTH);
  private final TextArgument orderIdArgument = new TextArgument("orderId", Limits.MAX_ID_LENGTH);
  private final TextArgument traderArgument = new TextArgument("trader", Limits.MAX_TRADER_LENGTH);
  private final DayArgument tradingDayArgument = new DayArgument("tradingDay");
  private final DayArgument orderDayArgument = new DayArgument("orderDay");

  /**
   * Makes this a request of any type with an ID, without allocating. A field that the request lacks
   * is null or 0, and an order without a price is a market order.
   *
   * @param quantity a whole number of shares, or any result of {@link Quantities#parse}
   * @param priceOrAmount money, or for a price any result of {@link Prices#parse}
   */
  public Request setContent(
      RecordType type,
      long account,
      CharSequence id,
      @Nullable CharSequence orderId,
      @Nullable CharSequence symbol,
      @Nullable Side side,
      long quantity,
      long priceOrAmount) {
    if (!type.hasRequestId()) {
      throw Arguments.createError("type", "that of a request with an ID", type);
    }
    TextField idText = idArgument.convertText(id);
    Side encodedSide = side == null ? Side.NULL_VAL : side;
    Arguments.checkFields(
        type, orderId != null, symbol != null, encodedSide, quantity, priceOrAmount);
    encoder.encodeRequest(
        type,
        account,
        idText,
        orderId == null ? null : orderIdArgument.convertText(orderId),
        symbol == null ? null : symbolArgument.convertText(symbol),
        encodedSide,
        quantity,
        priceOrAmount);
    if (type == RecordType.ORDER && priceOrAmount == 0) {
      encoder.setVariant(RequestVariants.encodeOrder(OrderType.MARKET, TimeInForce.DAY));
    }
    return finishRecord(type, encoder.getRecordLength() - BODY_OFFSET, account);
  }

  /** Makes this a limit order for whole shares, at a price that is money. */
  public Request setOrder(
      long account, CharSequence id, CharSequence symbol, Side side, long quantity, long price) {
    checkAtLeast("quantity", quantity, 1);
    checkAtLeast("price", price, 1);
    return setContent(RecordType.ORDER, account, id, null, symbol, side, quantity, price);
  }

  /** Makes this a limit order whose quantity and price have up to six decimals. */
  public Request setOrder(
      long account,
      CharSequence id,
      CharSequence symbol,
      Side side,
      BigDecimal quantity,
      BigDecimal price) {
    Arguments.checkPrice("price", Prices.fromDecimal(price));
    return setTrade(RecordType.ORDER, account, id, null, symbol, side, quantity, price);
  }

  /** Makes this a market order, which needs a fresh reference price. */
  public Request setMarketOrder(
      long account, CharSequence id, CharSequence symbol, Side side, BigDecimal quantity) {
    return setTrade(RecordType.ORDER, account, id, null, symbol, side, quantity, BigDecimal.ZERO);
  }

  /** Changes an order's default of {@code DAY}; call it after setting the content. */
  public Request setTimeInForce(TimeInForce timeInForce) {
    OrderType orderType = RequestVariants.getOrderType(encoder.getVariant());
    return setVariant(
        RecordType.ORDER, "a time in force", RequestVariants.encodeOrder(orderType, timeInForce));
  }

  /**
   * Makes this a replace of the open order {@code orderId}. {@code quantity} includes its fills.
   */
  public Request setReplace(
      long account, CharSequence id, CharSequence orderId, BigDecimal quantity, BigDecimal price) {
    return setTrade(RecordType.REPLACE, account, id, orderId, null, null, quantity, price);
  }

  /** Makes this a cancel of the open order {@code orderId}. {@code id} is the cancel's own ID. */
  public Request setCancel(long account, CharSequence id, CharSequence orderId) {
    return setCancel(account, id, orderId, null, null);
  }

  /**
   * Makes this a cancel that is rejected as {@link Reason#ORDER_MISMATCH} unless the order has
   * {@code symbol} and {@code side}. A null value is not checked.
   */
  public Request setCancel(
      long account,
      CharSequence id,
      CharSequence orderId,
      @Nullable CharSequence symbol,
      @Nullable Side side) {
    return setContent(RecordType.CANCEL, account, id, orderId, symbol, side, 0, 0);
  }

  /**
   * Gives the trading day with which {@code orderId} was sent; call it after setting the content. A
   * venue event needs it unless that was {@link #UNDATED}. A cancel or a replace then matches only
   * an order of that day.
   */
  public Request setOrderDay(int orderDay) {
    if (!type.hasOrderId()) {
      throw new IllegalStateException("only a request that names an order has an order day");
    }
    encoder.setOrderEpochDay(orderDayArgument.convertDay(orderDay));
    return this;
  }

  /** Makes this a cancel of all open orders of {@code account}. */
  public Request setMassCancel(long account, CharSequence id) {
    return setIdentity(RecordType.MASS_CANCEL, account, id);
  }

  /**
   * Makes this a fill of an undated order. If the order was dated, the result is {@link
   * Reason#ORDER_DAY_REQUIRED}.
   */
  public Request setFill(
      long account, CharSequence id, CharSequence orderId, long quantity, long price) {
    return setFill(account, id, orderId, quantity, price, UNDATED);
  }

  /**
   * Makes this a fill, which moves {@code quantity} from the open order to the filled exposure, at
   * {@code price}.
   *
   * @param orderDay the trading day with which the order was sent, or {@link #UNDATED}
   */
  public Request setFill(
      long account,
      CharSequence id,
      CharSequence orderId,
      long quantity,
      long price,
      int orderDay) {
    checkAtLeast("quantity", quantity, 1);
    checkAtLeast("price", price, 1);
    return setContent(RecordType.FILL, account, id, orderId, null, null, quantity, price)
        .setOrderDay(orderDay);
  }

  /** Makes this a fill as a cash account needs it. See {@link #setOrderDay}. */
  public Request setFill(
      long account,
      CharSequence id,
      CharSequence orderId,
      CharSequence symbol,
      Side side,
      BigDecimal quantity,
      BigDecimal price) {
    return setTrade(RecordType.FILL, account, id, orderId, symbol, side, quantity, price);
  }

  /** Makes this the reversal of a fill, whose values it repeats under its own {@code id}. */
  public Request setBust(
      long account,
      CharSequence id,
      CharSequence orderId,
      CharSequence symbol,
      Side side,
      BigDecimal quantity,
      BigDecimal price) {
    return setTrade(RecordType.BUST, account, id, orderId, symbol, side, quantity, price);
  }

  /** Makes this the venue's report that it has cancelled {@code orderId}, asked or not. */
  public Request setVenueCancel(long account, CharSequence id, CharSequence orderId) {
    return setContent(RecordType.VENUE_CANCEL, account, id, orderId, null, null, 0, 0);
  }

  /** Makes this the venue's confirmation of the replace {@code replaceId}. */
  public Request setVenueReplace(long account, CharSequence id, CharSequence replaceId) {
    return setContent(RecordType.VENUE_REPLACE, account, id, replaceId, null, null, 0, 0);
  }

  /** Makes this the venue's rejection of an order, of its cancel, or of a replace. */
  public Request setVenueReject(
      long account, CharSequence id, CharSequence orderId, RejectSubject subject) {
    return setContent(RecordType.VENUE_REJECT, account, id, orderId, null, null, 0, 0)
        .setVariant(RecordType.VENUE_REJECT, "a subject", subject.value());
  }

  /** Makes this the opening of {@code account}, which {@link AccountIds#parse} gives for a name. */
  public Request setOpenAccount(long account, CharSequence id, AccountType accountType) {
    return setIdentity(RecordType.OPEN_ACCOUNT, account, id)
        .setVariant(RecordType.OPEN_ACCOUNT, "an account type", accountType.value());
  }

  /** Makes this a change of what {@code account} may do. */
  public Request setAccountStatus(long account, CharSequence id, AccountStatus status) {
    return setIdentity(RecordType.SET_ACCOUNT_STATUS, account, id)
        .setVariant(RecordType.SET_ACCOUNT_STATUS, "a status", status.value());
  }

  /** Makes this a load of an account's balance, which may be 0. */
  public Request setBalance(long account, CharSequence id, long amount) {
    return setContent(RecordType.SET_BALANCE, account, id, null, null, null, 0, amount);
  }

  /** Makes this a load of a position, which is the short one if {@code side} is SELL_SHORT. */
  public Request setPosition(
      long account,
      CharSequence id,
      CharSequence symbol,
      @Nullable Side side,
      BigDecimal quantity) {
    return setTrade(
        RecordType.SET_POSITION, account, id, null, symbol, side, quantity, BigDecimal.ZERO);
  }

  /** Makes this a deposit, which adds {@code amount} to the balance. */
  public Request setDeposit(long account, CharSequence id, long amount) {
    return setAmount(RecordType.DEPOSIT, account, id, amount);
  }

  /** Makes this a withdrawal, which is accepted if the rest of the balance covers the exposure. */
  public Request setWithdrawal(long account, CharSequence id, long amount) {
    return setAmount(RecordType.WITHDRAWAL, account, id, amount);
  }

  /** Makes this a settlement, which releases {@code amount} of the filled exposure. */
  public Request setSettlement(long account, CharSequence id, long amount) {
    return setAmount(RecordType.SETTLEMENT, account, id, amount);
  }

  /** Makes this a query for an account's balance, exposure and open order count. */
  public Request setAccountQuery(long account) {
    accountQuery.account(account);
    return finishRecord(RecordType.ACCOUNT_QUERY, accountQuery.encodedLength(), account);
  }

  /**
   * Makes this a query for {@link Result#getOpenOrders}. {@link GatewayClient#listOpenOrders} reads
   * all pages.
   *
   * @param cursor 0, or the {@link Page#nextCursor} of the previous result
   */
  public Request setOpenOrdersQuery(long account, long cursor) {
    new OpenOrdersQueryEncoder().wrap(record, BODY_OFFSET).account(account).cursor(cursor);
    return finishRecord(RecordType.OPEN_ORDERS_QUERY, OpenOrdersQueryEncoder.BLOCK_LENGTH, account);
  }

  /** Like {@link #setOpenOrdersQuery}, for {@link Result#getPositions}. */
  public Request setPositionsQuery(long account, long cursor) {
    new PositionsQueryEncoder().wrap(record, BODY_OFFSET).account(account).cursor(cursor);
    return finishRecord(RecordType.POSITIONS_QUERY, PositionsQueryEncoder.BLOCK_LENGTH, account);
  }

  /**
   * Makes this a query that returns what a retry of request {@code id} would, or {@link
   * Reason#NOT_FOUND} if that request has not been decided. It executes nothing. Undated, it also
   * searches the two kept dates.
   */
  public Request setDecisionQuery(long account, CharSequence id) {
    return setIdentity(RecordType.DECISION_QUERY, account, id);
  }

  /**
   * Makes this a query for {@link Result#getOrderState}. It finds {@code orderId} as a decision
   * query does.
   */
  public Request setOrderStatusQuery(long account, CharSequence orderId) {
    return setIdentity(RecordType.ORDER_STATUS_QUERY, account, orderId);
  }

  /**
   * Names the authenticated client of a request that has an ID; call it after setting the content.
   * The audit shows the name, its kill switch applies, and another named client's use of the ID is
   * a conflict.
   */
  public Request setClient(CharSequence client) {
    checkHasId("a client");
    encoder.setClient(clientArgument.convertText(client));
    return this;
  }

  /**
   * Adds the sender's time for the audit. Like the trader and the capacity, a retry may change it.
   */
  public Request setTransactTimeMicros(long epochMicros) {
    checkHasId("a transact time");
    encoder.setTransactTimeMicros(epochMicros);
    return this;
  }

  /** Adds the name of the trader for the audit. */
  public Request setTrader(CharSequence trader) {
    checkHasId("a trader");
    encoder.setTrader(traderArgument.convertText(trader));
    return this;
  }

  /** Adds the capacity in which the firm acts for the audit. */
  public Request setCapacity(OrderCapacity capacity) {
    checkHasId("a capacity");
    encoder.setCapacity(capacity);
    return this;
  }

  /**
   * Dates the request; call it after setting the content. A new request takes {@link
   * GatewayClient#getCurrentDay}, and a retry the value of its first attempt.
   *
   * @param tradingDay a date such as 20270110, or {@link #UNDATED}
   */
  public Request setTradingDay(int tradingDay) {
    int epochDay = tradingDayArgument.convertDay(tradingDay);
    if (type.hasRequestId()) {
      encoder.setEpochDay(epochDay);
    } else if (type == RecordType.END_OF_DAY) {
      new EndOfDayEncoder().wrap(record, BODY_OFFSET).tradingDay(epochDay);
    }
    this.tradingDay = tradingDay;
    return this;
  }

  /**
   * Flags a FIX resend, whose sender may have changed the time that determines its date; call it
   * after setting the content. If the request is unknown in its date, but equals one of the
   * previous date, it is rejected as {@link Reason#POSSIBLE_DUPLICATE}. The flag is not one of its
   * values. A dated order status query with the flag searches that previous date instead.
   */
  public Request setPossibleResend(boolean isPossibleResend) {
    checkHasId("a resend flag");
    encoder.setPossibleResend(isPossibleResend);
    return this;
  }

  /**
   * Flags the retry of a dated request that must no longer be executed; call it after setting the
   * content. It gets the original decision, or else the recorded rejection {@link
   * Reason#REQUEST_EXPIRED}. The flag is not one of its values, and an undated request ignores it.
   */
  public Request setExpired() {
    checkHasId("an expiry flag");
    encoder.setExpired();
    return this;
  }

  private void checkHasId(String property) {
    if (!type.hasRequestId()) {
      throw new IllegalStateException("only a request with an ID has " + property);
    }
  }

  private Request setIdentity(RecordType type, long account, CharSequence id) {
    return setContent(type, account, id, null, null, null, 0, 0);
  }

  private Request setAmount(RecordType type, long account, CharSequence id, long amount) {
    checkAtLeast("amount", amount, 1);
    return setContent(type, account, id, null, null, null, 0, amount);
  }

  private Request setTrade(
      RecordType type,
      long account,
      CharSequence id,
      @Nullable CharSequence orderId,
      @Nullable CharSequence symbol,
      @Nullable Side side,
      BigDecimal quantity,
      BigDecimal price) {
    return setContent(
        type,
        account,
        id,
        orderId,
        symbol,
        side,
        Quantities.fromDecimal(quantity),
        Prices.fromDecimal(price));
  }

  private Request setVariant(RecordType requiredType, String property, int variant) {
    if (type != requiredType) {
      throw new IllegalStateException("only the type " + requiredType + " has " + property);
    }
    encoder.setVariant(variant);
    return this;
  }
}
