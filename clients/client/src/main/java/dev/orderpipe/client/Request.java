package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.CancelEncoder;
import dev.orderpipe.protocol.record.DecisionQueryEncoder;
import dev.orderpipe.protocol.record.DepositEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.OrderEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.protocol.record.Side;
import java.util.Arrays;
import java.util.Objects;

/**
 * A reusable request. Each method that names a request type replaces the whole content, and throws
 * {@link IllegalArgumentException} for a value outside its rules. Submitting copies the content.
 * Not thread-safe.
 *
 * <p>Money is a count of 0.0001; see {@link dev.orderpipe.protocol.Money}. A request's identity is
 * its trading day, account and {@code id}. The same identity with the same values is a retry, and
 * returns the original decision.
 */
public final class Request {
  /** Dates a request on the day that is current when it is first transmitted. */
  public static final int CURRENT_TRADING_DAY = 0;

  private static final int BODY_OFFSET = BatchLayout.RECORD_HEADER_BYTES;
  private static final int PARTITION_OF_ACCOUNT = -1;

  private final Buffer record = new Buffer(BatchLayout.MAX_RECORD_BYTES);
  private final OrderEncoder order = new OrderEncoder().wrap(record, BODY_OFFSET);
  private final CancelEncoder cancel = new CancelEncoder().wrap(record, BODY_OFFSET);
  private final DepositEncoder deposit = new DepositEncoder().wrap(record, BODY_OFFSET);
  private final AccountQueryEncoder accountQuery =
      new AccountQueryEncoder().wrap(record, BODY_OFFSET);
  private final DecisionQueryEncoder decisionQuery =
      new DecisionQueryEncoder().wrap(record, BODY_OFFSET);
  private final IdEncoder idEncoder = new IdEncoder("id");
  private final IdEncoder orderIdEncoder = new IdEncoder("orderId");
  private int recordLength;
  private long account;
  private int tradingDay;
  private int partition;

  /** Makes this an order, which is accepted if the account can cover quantity times price. */
  public Request setOrder(
      long account, CharSequence id, CharSequence symbol, Side side, long quantity, long price) {
    AsciiText idText = idEncoder.encodeId(id);
    checkAtLeast("quantity", quantity, 1);
    checkAtLeast("price", price, 1);
    if (side != Side.BUY && side != Side.SELL) {
      throw Arguments.createError("side", "BUY or SELL", side);
    }
    order
        .symbol(Arguments.encodeSymbol(symbol))
        .account(account)
        .side(side)
        .quantity(quantity)
        .price(price);
    return finishWithId(OrderEncoder.TEMPLATE_ID, order.limit(), idText, account);
  }

  /** Makes this a cancel of the open order {@code orderId}. {@code id} is the cancel's own ID. */
  public Request setCancel(long account, CharSequence id, CharSequence orderId) {
    AsciiText idText = idEncoder.encodeId(id);
    AsciiText orderIdText = orderIdEncoder.encodeId(orderId);
    int orderIdOffset = idText.encodeTo(record, cancel.account(account).limit());
    return finishWithId(CancelEncoder.TEMPLATE_ID, orderIdOffset, orderIdText, account);
  }

  /** Makes this a deposit, which adds {@code amount} to the balance. */
  public Request setDeposit(long account, CharSequence id, long amount) {
    AsciiText idText = idEncoder.encodeId(id);
    checkAtLeast("amount", amount, 1);
    deposit.account(account).amount(amount);
    return finishWithId(DepositEncoder.TEMPLATE_ID, deposit.limit(), idText, account);
  }

  /** Makes this a query for an account's balance, exposure and open order count. */
  public Request setAccountQuery(long account) {
    accountQuery.account(account);
    return finishRecord(AccountQueryEncoder.TEMPLATE_ID, accountQuery.encodedLength(), account);
  }

  /**
   * Makes this a query that returns what a retry of request {@code id} would, or {@link
   * Reason#NOT_FOUND} if that request has not been decided. It executes nothing.
   */
  public Request setDecisionQuery(long account, CharSequence id) {
    AsciiText idText = idEncoder.encodeId(id);
    decisionQuery.account(account);
    return finishWithId(DecisionQueryEncoder.TEMPLATE_ID, decisionQuery.limit(), idText, account);
  }

  /** Makes this an operator command that closes the request's trading day in one partition. */
  public Request setEndOfDay(String operator, String cause) {
    Arguments.checkOperatorAndCause(operator, cause);
    EndOfDayEncoder command = new EndOfDayEncoder().wrap(record, BODY_OFFSET);
    command.operator(operator).cause(cause);
    return finishRecord(EndOfDayEncoder.TEMPLATE_ID, command.encodedLength(), 0);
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
        KillSwitchEncoder.TEMPLATE_ID,
        command.encodedLength(),
        scope == KillScope.ACCOUNT ? target : 0);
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
    return finishRecord(OrderLimitEncoder.TEMPLATE_ID, command.encodedLength(), account);
  }

  /**
   * Dates the request; call it after setting the content. A retry repeats the {@link
   * Result#getTradingDay} of the first attempt, so that it cannot become a new request on a later
   * day.
   */
  public Request setTradingDay(int tradingDay) {
    checkAtLeast("tradingDay", tradingDay, CURRENT_TRADING_DAY);
    this.tradingDay = tradingDay;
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

  Buffer copyRecord() {
    return new Buffer(Arrays.copyOf(record.byteArray(), recordLength));
  }

  int getTradingDay() {
    return tradingDay;
  }

  static int resolveTradingDay(int tradingDay, int currentDay) {
    return tradingDay == CURRENT_TRADING_DAY ? currentDay : tradingDay;
  }

  private boolean isPartitionWideCommand() {
    return account == 0 && BatchLayout.getRecordType(record, 0) >= EndOfDayEncoder.TEMPLATE_ID;
  }

  private Request finishWithId(int type, int idOffset, AsciiText lastId, long account) {
    return finishRecord(type, lastId.encodeTo(record, idOffset) - BODY_OFFSET, account);
  }

  private Request finishRecord(int type, int bodyLength, long account) {
    recordLength = BatchLayout.putRecordHeader(record, 0, type, bodyLength);
    this.account = account;
    tradingDay = CURRENT_TRADING_DAY;
    partition = PARTITION_OF_ACCOUNT;
    return this;
  }
}
