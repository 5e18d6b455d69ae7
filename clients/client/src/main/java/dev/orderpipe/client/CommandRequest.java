package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;
import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.record.ActivateVersionEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.ControlQueryEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.ExposureLimitEncoder;
import dev.orderpipe.protocol.record.GatewayRejectionEncoder;
import dev.orderpipe.protocol.record.InstrumentEncoder;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.KeyChangeCodec;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.MaxPriceAgeEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ReferencePriceEncoder;
import dev.orderpipe.protocol.record.ResizeEncoder;
import dev.orderpipe.protocol.record.ThrottleEncoder;
import dev.orderpipe.protocol.record.VenueConfirmationEncoder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The methods of a {@link Request} for commands, which have no request ID. */
public abstract sealed class CommandRequest extends RequestRecord permits Request {
  /** Leaves an order limit as it is. */
  public static final int UNCHANGED = Limits.UNSPECIFIED;

  /** Removes an exposure limit. */
  public static final int UNLIMITED = Limits.UNSPECIFIED;

  private final ReferencePriceEncoder referencePrice = new ReferencePriceEncoder();

  CommandRequest() {}

  /**
   * Makes this an update of a symbol's reference price in one partition. Any gateway may send it.
   * {@link ReferencePricePublisher} sends to all partitions.
   *
   * @param price see {@link Prices}
   */
  public Request setReferencePrice(CharSequence symbol, long price) {
    Arguments.checkPrice("price", price);
    referencePrice.wrap(record, BODY_OFFSET).price(price);
    int endOffset = symbolArgument.convertText(symbol).encodeTo(record, referencePrice.limit());
    return finishRecord(RecordType.REFERENCE_PRICE, endOffset - BODY_OFFSET, 0);
  }

  /**
   * Makes this a query for {@link Result#getInstrument} in one partition. Any gateway may send it.
   */
  public Request setInstrumentQuery(CharSequence symbol) {
    int endOffset = symbolArgument.convertText(symbol).encodeTo(record, BODY_OFFSET);
    return finishRecord(RecordType.INSTRUMENT_QUERY, endOffset - BODY_OFFSET, 0);
  }

  /** Makes this the audit's row for an order that the gateway has rejected by itself. */
  public Request setGatewayRejection(GatewayRejection rejection) {
    GatewayRejectionEncoder target = new GatewayRejectionEncoder().wrap(record, BODY_OFFSET);
    rejection.encodeTo(target);
    return finishRecord(RecordType.GATEWAY_REJECTION, target.encodedLength(), rejection.account());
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
    return setKillSwitch(scope, target, engaged, /* cancelsOrders= */ false, operator, cause);
  }

  /** With {@code cancelsOrders}, engaging the switch also cancels the target's open orders. */
  public Request setKillSwitch(
      KillScope scope,
      long target,
      boolean engaged,
      boolean cancelsOrders,
      String operator,
      String cause) {
    if (cancelsOrders && (!engaged || scope == KillScope.GATEWAY)) {
      throw Arguments.createError("cancelsOrders", "false for a release or a gateway", true);
    }
    Arguments.checkOperatorAndCause(operator, cause);
    KillSwitchEncoder command = new KillSwitchEncoder().wrap(record, BODY_OFFSET);
    command.scope(scope).target(target).engaged(Flags.encode(engaged));
    command.cancelsOrders(Flags.encode(cancelsOrders)).operator(operator).cause(cause);
    return finishRecord(
        RecordType.KILL_SWITCH, command.encodedLength(), scope == KillScope.ACCOUNT ? target : 0);
  }

  /**
   * Makes this an operator command that sets the kill switch of {@code client} in one partition.
   */
  public Request setClientKillSwitch(
      String client, boolean engaged, String operator, String cause) {
    return setClientKillSwitch(client, engaged, /* cancelsOrders= */ false, operator, cause);
  }

  /**
   * With {@code cancelsOrders}, engaging the switch also cancels the client's open orders. Repeat
   * it while the reason is {@link Reason#PENDING}.
   */
  public Request setClientKillSwitch(
      String client, boolean engaged, boolean cancelsOrders, String operator, String cause) {
    TextField name = clientArgument.convertText(client);
    Arguments.checkOperatorAndShortCause(operator, cause);
    setKillSwitch(KillScope.CLIENT, 0, engaged, cancelsOrders, operator, cause);
    int endOffset = name.encodeTo(record, BatchLayout.getRecordLength(record, 0));
    return finishRecord(RecordType.KILL_SWITCH, endOffset - BODY_OFFSET, 0);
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
    return setOrderLimit(account, maxQuantity, maxValue, UNCHANGED, UNCHANGED, operator, cause);
  }

  /**
   * Like the shorter form, and each limit may be {@link #UNCHANGED}.
   *
   * @param collarBasisPoints how far a price may be from the reference price; 500 is 5%
   * @param maxDuplicates the equal orders that an account may send in a second
   */
  public Request setOrderLimit(
      long account,
      long maxQuantity,
      long maxValue,
      int collarBasisPoints,
      int maxDuplicates,
      String operator,
      String cause) {
    checkAtLeast("maxQuantity", maxQuantity, UNCHANGED);
    checkAtLeast("maxValue", maxValue, UNCHANGED);
    checkRange("collarBasisPoints", collarBasisPoints, UNCHANGED, Short.MAX_VALUE);
    checkRange("maxDuplicates", maxDuplicates, UNCHANGED, Short.MAX_VALUE);
    Arguments.checkOperatorAndCause(operator, cause);
    OrderLimitEncoder command = new OrderLimitEncoder().wrap(record, BODY_OFFSET);
    command.account(account).maxQuantity(maxQuantity).maxValue(maxValue);
    command.collarBasisPoints((short) collarBasisPoints).maxDuplicates((short) maxDuplicates);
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
   * Makes this an operator command that adds or changes an instrument in one partition. From the
   * first one on, orders of other symbols are rejected. A new one is active, has the multiplier 1
   * and is not shortable, unless the command sets those.
   *
   * @param status null leaves it as it is
   * @param multiplier may be {@link #UNCHANGED}
   * @param isShortable null leaves it as it is
   * @param referencePrice see {@link Prices}; 0 leaves it as it is
   */
  public Request setInstrument(
      String symbol,
      @Nullable InstrumentStatus status,
      int multiplier,
      @Nullable Boolean isShortable,
      long referencePrice,
      String operator,
      String cause) {
    TextField name = symbolArgument.convertText(symbol);
    if (multiplier != UNCHANGED) {
      checkRange("multiplier", multiplier, 1, Limits.MAX_MULTIPLIER);
    }
    if (referencePrice != 0) {
      Arguments.checkPrice("referencePrice", referencePrice);
    }
    Arguments.checkOperatorAndShortCause(operator, cause);
    InstrumentEncoder command = new InstrumentEncoder().wrap(record, BODY_OFFSET);
    command.referencePrice(referencePrice).multiplier(multiplier);
    command.status(status == null ? InstrumentStatus.NULL_VAL : status);
    command.shortable(isShortable == null ? (byte) UNCHANGED : Flags.encode(isShortable));
    command.operator(operator).cause(cause);
    return finishRecord(
        RecordType.INSTRUMENT, name.encodeTo(record, command.limit()) - BODY_OFFSET, 0);
  }

  /**
   * Makes this an operator command that limits a total exposure.
   *
   * @param group a result of {@link AccountIds#parseGroup}, or 0 for one partition's budget of the
   *     firm's limit
   * @param amount money, or {@link #UNLIMITED}
   */
  public Request setExposureLimit(long group, long amount, String operator, String cause) {
    if (group != AccountIds.NO_GROUP && !AccountIds.isGroup(group)) {
      throw Arguments.createError("group", "0 or a result of AccountIds.parseGroup", group);
    }
    checkAtLeast("amount", amount, UNLIMITED);
    Arguments.checkOperatorAndCause(operator, cause);
    ExposureLimitEncoder command = new ExposureLimitEncoder().wrap(record, BODY_OFFSET);
    command.group(group).amount(amount).operator(operator).cause(cause);
    return finishRecord(RecordType.EXPOSURE_LIMIT, command.encodedLength(), group);
  }

  /** Makes this an operator command that throttles a client in one partition. 0 ends that. */
  public Request setThrottle(String client, int ordersPerSecond, String operator, String cause) {
    TextField name = clientArgument.convertText(client);
    checkAtLeast("ordersPerSecond", ordersPerSecond, 0);
    Arguments.checkOperatorAndShortCause(operator, cause);
    ThrottleEncoder command = new ThrottleEncoder().wrap(record, BODY_OFFSET);
    command.ordersPerSecond(ordersPerSecond).operator(operator).cause(cause);
    return finishRecord(
        RecordType.THROTTLE, name.encodeTo(record, command.limit()) - BODY_OFFSET, 0);
  }

  /** Makes this an operator command: whether one partition's cancels wait for the venue. */
  public Request setVenueConfirmation(boolean isEnabled, String operator, String cause) {
    Arguments.checkOperatorAndCause(operator, cause);
    VenueConfirmationEncoder command = new VenueConfirmationEncoder().wrap(record, BODY_OFFSET);
    command.enabled(Flags.encode(isEnabled)).operator(operator).cause(cause);
    return finishRecord(RecordType.VENUE_CONFIRMATION, command.encodedLength(), 0);
  }

  /** Makes this an operator command: how long a reference price stays fresh in one partition. */
  public Request setMaxPriceAge(Duration maxAge, String operator, String cause) {
    checkRange("maxAge in milliseconds", maxAge.toMillis(), 0, Integer.MAX_VALUE);
    Arguments.checkOperatorAndCause(operator, cause);
    MaxPriceAgeEncoder command = new MaxPriceAgeEncoder().wrap(record, BODY_OFFSET);
    command.milliseconds((int) maxAge.toMillis()).operator(operator).cause(cause);
    return finishRecord(RecordType.MAX_PRICE_AGE, command.encodedLength(), 0);
  }

  /** Makes this an operator command that changes which keys one partition accepts. */
  public Request setKeyChange(KeyChange change, String operator, String cause) {
    Arguments.checkOperatorAndShortCause(operator, cause);
    return finishRecord(
        RecordType.CHANGE_KEYS,
        KeyChangeCodec.encodeChange(change, operator, cause, record, BODY_OFFSET),
        0);
  }
}
