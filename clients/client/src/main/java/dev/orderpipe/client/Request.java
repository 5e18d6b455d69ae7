package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;
import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.ActivateVersionEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.ControlQueryEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.ResizeEncoder;
import dev.orderpipe.protocol.record.Side;
import java.util.Objects;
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
public final class Request {
  /** The trading day of a request that has none. Its ID can never be used again. */
  public static final int UNDATED = TradingDays.NONE;

  private static final int BODY_OFFSET = BatchLayout.RECORD_HEADER_BYTES;
  private static final int PARTITION_OF_ACCOUNT = -1;

  private final Buffer record = new Buffer(BatchLayout.MAX_RECORD_BYTES);
  private final RequestEncoder encoder = new RequestEncoder(record);
  private final AccountQueryEncoder accountQuery =
      new AccountQueryEncoder().wrap(record, BODY_OFFSET);

  private final TextArgument idArgument = new TextArgument("id", Limits.MAX_ID_LENGTH);
  private final TextArgument orderIdArgument = new TextArgument("orderId", Limits.MAX_ID_LENGTH);
  private final TextArgument symbolArgument = new TextArgument("symbol", Limits.MAX_SYMBOL_LENGTH);
  private final TextArgument clientArgument = new TextArgument("client", Limits.MAX_ID_LENGTH);
  private final DayArgument tradingDayArgument = new DayArgument("tradingDay");
  private final DayArgument orderDayArgument = new DayArgument("orderDay");
  private RecordType type = RecordType.UNKNOWN;
  private int recordLength;
  private long account;
  private int tradingDay;
  private int partition;

  /** Makes this an order, which is accepted if the account can cover quantity times price. */
  public Request setOrder(
      long account, CharSequence id, CharSequence symbol, Side side, long quantity, long price) {
    TextField idText = idArgument.convertText(id);
    checkAtLeast("quantity", quantity, 1);
    checkAtLeast("price", price, 1);
    Arguments.checkSide(side);
    encoder.encodeOrder(account, idText, symbolArgument.convertText(symbol), side, quantity, price);
    return finishRequest(RecordType.ORDER, account);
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
    encoder.encodeCancel(
        account,
        idArgument.convertText(id),
        orderIdArgument.convertText(orderId),
        symbol == null ? null : symbolArgument.convertText(symbol),
        side == null ? Side.NULL_VAL : side);
    return finishRequest(RecordType.CANCEL, account);
  }

  /**
   * Makes a cancel match only an order that was sent with {@code orderDay}, unless that is {@link
   * #UNDATED}; call it after setting the content.
   */
  public Request setOrderDay(int orderDay) {
    if (type != RecordType.CANCEL) {
      throw new IllegalStateException("the request is not a cancel");
    }
    recordLength =
        encoder.setOrderEpochDay(orderDayArgument.convertDay(orderDay)).getRecordLength();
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
    int orderEpochDay = orderDayArgument.convertDay(orderDay);
    encoder
        .encodeFill(
            account,
            idArgument.convertText(id),
            orderIdArgument.convertText(orderId),
            quantity,
            price)
        .setOrderEpochDay(orderEpochDay);
    return finishRequest(RecordType.FILL, account);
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
   * Makes this an operator's query for one of a partition's controls, or {@link Reason#NOT_FOUND}
   * after the last one.
   *
   * @param cursor 0, or the {@link Control#nextCursor} of the previous result
   */
  public Request setControlQuery(long cursor) {
    checkAtLeast("cursor", cursor, 0);
    new ControlQueryEncoder().wrap(record, BODY_OFFSET).cursor(cursor);
    return finishRecord(RecordType.CONTROL_QUERY, ControlQueryEncoder.BLOCK_LENGTH, 0);
  }

  /**
   * Makes this an operator command that expires the open orders of one partition.
   *
   * @param number {@link TradingCalendar#getEndOfDayCount} + 1, so that a retry expires nothing
   */
  public Request setEndOfDay(int number, String operator, String cause) {
    Arguments.checkOperatorAndCause(operator, cause);
    EndOfDayEncoder command = new EndOfDayEncoder().wrap(record, BODY_OFFSET);
    command.number(number).tradingDay(0).operator(operator).cause(cause);
    return finishRecord(RecordType.END_OF_DAY, command.encodedLength(), 0);
  }

  /**
   * Makes this an operator command that engages or releases a kill switch in one partition.
   *
   * @param target the account, the gateway ID, or 0 for the firm
   */
  public Request setKillSwitch(
      KillScope scope, long target, boolean engaged, String operator, String cause) {
    Arguments.checkOperatorAndCause(operator, cause);
    KillSwitchEncoder command = new KillSwitchEncoder().wrap(record, BODY_OFFSET);
    command.scope(scope).target(target).engaged(Flags.encode(engaged));
    command.operator(operator).cause(cause);
    return finishRecord(
        RecordType.KILL_SWITCH, command.encodedLength(), scope == KillScope.ACCOUNT ? target : 0);
  }

  /**
   * Makes this an operator command that sets the kill switch of {@code client} in one partition.
   */
  public Request setClientKillSwitch(
      String client, boolean engaged, String operator, String cause) {
    TextField name = clientArgument.convertText(client);
    Arguments.checkTextLength("cause", cause, Limits.MAX_CLIENT_SWITCH_CAUSE_BYTES);
    setKillSwitch(KillScope.CLIENT, 0, engaged, operator, cause);
    setRecordLength(name.encodeTo(record, recordLength));
    return this;
  }

  /**
   * Makes this an operator command that limits single orders in one partition. A maximum of 0 is
   * not set.
   *
   * @param account the account, or 0 for the firm default
   */
  public Request setOrderLimit(
      long account, long maxQuantity, long maxValue, String operator, String cause) {
    checkAtLeast("maxQuantity", maxQuantity, 0);
    checkAtLeast("maxValue", maxValue, 0);
    Arguments.checkOperatorAndCause(operator, cause);
    OrderLimitEncoder command = new OrderLimitEncoder().wrap(record, BODY_OFFSET);
    command.account(account).maxQuantity(maxQuantity).maxValue(maxValue);
    command.operator(operator).cause(cause);
    return finishRecord(RecordType.ORDER_LIMIT, command.encodedLength(), account);
  }

  /**
   * Makes this an operator command that adds accounts, or sets the ceiling of open orders, in one
   * partition. A value of 0 changes nothing. {@code gatewayCount} is for the audit only: a gateway
   * needs just its key.
   */
  public Request setResize(
      long accountCount, int gatewayCount, long maxOpenOrders, String operator, String cause) {
    checkRange("accountCount", accountCount, 0, Limits.MAX_ACCOUNTS);
    checkRange("gatewayCount", gatewayCount, 0, Limits.MAX_GATEWAY_ID);
    checkRange("maxOpenOrders", maxOpenOrders, 0, Limits.MAX_OPEN_ORDERS);
    Arguments.checkOperatorAndCause(operator, cause);
    ResizeEncoder command = new ResizeEncoder().wrap(record, BODY_OFFSET);
    command.accountCount(accountCount).gatewayCount(gatewayCount).maxOpenOrders(maxOpenOrders);
    command.operator(operator).cause(cause);
    return finishRecord(RecordType.RESIZE, command.encodedLength(), 0);
  }

  /**
   * Makes this an operator command that asks one partition to activate {@code version}. It is
   * accepted in any case, and takes effect only if every node supports that version.
   */
  public Request setActivateVersion(int version, String operator, String cause) {
    checkRange("version", version, 1, VersionRange.MAX_VERSION);
    Arguments.checkOperatorAndCause(operator, cause);
    ActivateVersionEncoder command = new ActivateVersionEncoder().wrap(record, BODY_OFFSET);
    command.version((short) version).operator(operator).cause(cause);
    return finishRecord(RecordType.ACTIVATE_VERSION, command.encodedLength(), 0);
  }

  /**
   * Names the authenticated client of a request that has an ID; call it after setting the content.
   * The audit shows the name, its kill switch applies, and another named client's use of the ID is
   * a conflict.
   */
  public Request setClient(CharSequence client) {
    checkHasId("a client");
    recordLength = encoder.setClient(clientArgument.convertText(client)).getRecordLength();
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
   * values.
   */
  public Request setPossibleResend(boolean isPossibleResend) {
    checkHasId("a resend flag");
    encoder.setPossibleResend(isPossibleResend);
    return this;
  }

  /**
   * Addresses an operator command that names no account; call it after setting the content. Such a
   * command has to be submitted to each partition.
   */
  public Request setPartition(int partition) {
    if (!isPartitionWideCommand()) {
      throw new IllegalStateException("the request's account determines its partition");
    }
    checkAtLeast("partition", partition, 0);
    this.partition = partition;
    return this;
  }

  int selectPartition(int partitionCount) {
    if (recordLength == 0) {
      throw new IllegalArgumentException("the request has no content");
    }
    if (partition != PARTITION_OF_ACCOUNT) {
      return Objects.checkIndex(partition, partitionCount);
    }
    if (partitionCount > 1 && isPartitionWideCommand()) {
      throw new IllegalArgumentException("a command that names no account needs a partition");
    }
    return Partitions.getPartition(account, partitionCount);
  }

  /** Returns the encoded record, which starts at offset 0. */
  Buffer getRecord() {
    return record;
  }

  int getTradingDay() {
    return tradingDay;
  }

  private void checkHasId(String property) {
    if (!type.hasRequestId()) {
      throw new IllegalStateException("only a request with an ID has " + property);
    }
  }

  private boolean isPartitionWideCommand() {
    return account == 0 && type.getSender() == RecordType.Sender.OPERATOR;
  }

  private Request setIdentity(RecordType type, long account, CharSequence id) {
    encoder.encodeIdentity(type, account, idArgument.convertText(id));
    return finishRequest(type, account);
  }

  private Request setAmount(RecordType type, long account, CharSequence id, long amount) {
    checkAtLeast("amount", amount, 1);
    encoder.encodeTransfer(type, account, idArgument.convertText(id), amount);
    return finishRequest(type, account);
  }

  private Request finishRequest(RecordType type, long account) {
    return finishRecord(type, encoder.getRecordLength() - BODY_OFFSET, account);
  }

  private void setRecordLength(int length) {
    recordLength = BatchLayout.putRecordHeader(record, 0, type.getCode(), length - BODY_OFFSET);
  }

  private Request finishRecord(RecordType type, int bodyLength, long account) {
    this.type = type;
    setRecordLength(BODY_OFFSET + bodyLength);
    this.account = account;
    tradingDay = UNDATED;
    partition = PARTITION_OF_ACCOUNT;
    return this;
  }
}
