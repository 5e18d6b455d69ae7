package dev.orderpipe.stages;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.CancelEncoder;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.ControlQueryEncoder;
import dev.orderpipe.protocol.record.DayPlannedEncoder;
import dev.orderpipe.protocol.record.DecisionQueryEncoder;
import dev.orderpipe.protocol.record.DepositEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.FillEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.OpenOrderLimitEncoder;
import dev.orderpipe.protocol.record.OrderEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.Side;
import java.util.function.ToIntFunction;

/** One input record of the order stage. */
public record LoggedRecord(int sessionId, int type, Buffer body, int length) {
  public static final int GATEWAY = 1;
  private static final int UNUSED_GATEWAY = 99;

  /** {@code encoder} writes the body at offset 0, and returns its length. */
  public static LoggedRecord encode(int sessionId, int type, ToIntFunction<Buffer> encoder) {
    Buffer body = new Buffer(BatchLayout.MAX_BODY_BYTES);
    return new LoggedRecord(sessionId, type, body, encoder.applyAsInt(body));
  }

  public static LoggedRecord createConfigure(long hashKey) {
    return encode(
        Sessions.SEQUENCER,
        ConfigureEncoder.TEMPLATE_ID,
        body ->
            new ConfigureEncoder()
                .wrap(body, 0)
                .partitionCount(1)
                .accountCount(3)
                .maxOpenOrders(8)
                .hashKeyHigh(hashKey)
                .hashKeyLow(~hashKey)
                .limit());
  }

  /** Starts the rules of {@code rulesVersion}. Until then a log has {@link RulesVersion#FIRST}. */
  public static LoggedRecord createSessionOpened(int rulesVersion) {
    return encode(
        Sessions.SEQUENCER,
        SessionOpenedEncoder.TEMPLATE_ID,
        body -> {
          int length = new SessionOpenedEncoder().wrap(body, 0).sessionId(UNUSED_GATEWAY).limit();
          body.putByte(length, (byte) rulesVersion);
          return rulesVersion == RulesVersion.FIRST ? length : length + 1;
        });
  }

  public static LoggedRecord createDayPlanned() {
    return encode(
        Sessions.SEQUENCER, DayPlannedEncoder.TEMPLATE_ID, _ -> DayPlannedEncoder.BLOCK_LENGTH);
  }

  public static LoggedRecord createOrder(
      int day, long account, String id, long quantity, long price) {
    return encode(
        GATEWAY,
        OrderEncoder.TEMPLATE_ID,
        body ->
            new OrderEncoder()
                .wrap(body, 0)
                .tradingDay(day)
                .account(account)
                .side(Side.BUY)
                .symbol(FieldRules.encodeSymbol("BRK.B"))
                .quantity(quantity)
                .price(price)
                .id(id)
                .limit());
  }

  public static LoggedRecord createCancel(int day, long account, String id, String orderId) {
    return encode(
        GATEWAY,
        CancelEncoder.TEMPLATE_ID,
        body ->
            new CancelEncoder()
                .wrap(body, 0)
                .tradingDay(day)
                .account(account)
                .id(id)
                .orderId(orderId)
                .limit());
  }

  public static LoggedRecord createDeposit(int day, long account, String id, long amount) {
    return encode(
        GATEWAY,
        DepositEncoder.TEMPLATE_ID,
        body ->
            new DepositEncoder()
                .wrap(body, 0)
                .tradingDay(day)
                .account(account)
                .amount(amount)
                .id(id)
                .limit());
  }

  public static LoggedRecord createDecisionQuery(int day, long account, String id) {
    return encode(
        GATEWAY,
        DecisionQueryEncoder.TEMPLATE_ID,
        body ->
            new DecisionQueryEncoder()
                .wrap(body, 0)
                .tradingDay(day)
                .account(account)
                .id(id)
                .limit());
  }

  public static LoggedRecord createEndOfDay(int day) {
    return encode(
        Sessions.FIRST_OPERATOR,
        EndOfDayEncoder.TEMPLATE_ID,
        body ->
            new EndOfDayEncoder()
                .wrap(body, 0)
                .tradingDay(day)
                .operator("ada")
                .cause("close")
                .limit());
  }

  public static LoggedRecord createFill(
      int day, long account, String id, String orderId, long quantity, long price) {
    return encode(
        GATEWAY,
        FillEncoder.TEMPLATE_ID,
        body ->
            new FillEncoder()
                .wrap(body, 0)
                .tradingDay(day)
                .account(account)
                .quantity(quantity)
                .price(price)
                .id(id)
                .orderId(orderId)
                .limit());
  }

  public static LoggedRecord createAccountQuery(long account) {
    return encode(
        GATEWAY,
        AccountQueryEncoder.TEMPLATE_ID,
        body -> new AccountQueryEncoder().wrap(body, 0).account(account).limit());
  }

  public static LoggedRecord createControlQuery(long cursor) {
    return encode(
        Sessions.FIRST_OPERATOR,
        ControlQueryEncoder.TEMPLATE_ID,
        body -> new ControlQueryEncoder().wrap(body, 0).cursor(cursor).limit());
  }

  public static LoggedRecord createKillSwitch(KillScope scope, long target, boolean engaged) {
    return encode(
        Sessions.FIRST_OPERATOR,
        KillSwitchEncoder.TEMPLATE_ID,
        body ->
            new KillSwitchEncoder()
                .wrap(body, 0)
                .scope(scope)
                .target(target)
                .engaged(Flags.encode(engaged))
                .operator("ada")
                .cause("")
                .limit());
  }

  public static LoggedRecord createOrderLimit(long account, long maxQuantity, long maxValue) {
    return encode(
        Sessions.FIRST_OPERATOR,
        OrderLimitEncoder.TEMPLATE_ID,
        body ->
            new OrderLimitEncoder()
                .wrap(body, 0)
                .account(account)
                .maxQuantity(maxQuantity)
                .maxValue(maxValue)
                .operator("ada")
                .cause("")
                .limit());
  }

  public static LoggedRecord createOpenOrderLimit(long maxOpenOrders, long maxAccountRows) {
    return encode(
        Sessions.SEQUENCER,
        OpenOrderLimitEncoder.TEMPLATE_ID,
        body ->
            new OpenOrderLimitEncoder()
                .wrap(body, 0)
                .maxOpenOrders(maxOpenOrders)
                .maxAccountRows(maxAccountRows)
                .limit());
  }

  /** {@code otherType} must have the same layout. */
  public LoggedRecord withType(RecordType otherType) {
    return new LoggedRecord(sessionId, otherType.getCode(), body, length);
  }

  public LoggedRecord withoutDate() {
    LoggedRecord copy = copyWithLength(length);
    copy.body.putInt(0, body.getInt(0) | RequestReader.UNDATED_FLAG);
    return copy;
  }

  public LoggedRecord withOrderDay(int orderDay) {
    LoggedRecord copy = copyWithLength(length);
    copy.body.putInt(FillEncoder.orderDayEncodingOffset(), orderDay);
    return copy;
  }

  public LoggedRecord withClient(String name) {
    LoggedRecord copy = copyWithLength(length + 1 + name.length());
    copy.body.putByte(length, (byte) copy.body.putStringWithoutLengthAscii(length + 1, name));
    return copy;
  }

  /** Must follow {@link #withClient}. An empty symbol and {@code NULL_VAL} are absent. */
  public LoggedRecord withCondition(String symbol, Side side) {
    LoggedRecord copy = copyWithLength(length + RequestReader.CANCEL_CONDITION_BYTES);
    copy.body.putByte(length, (byte) side.value());
    copy.body.putLong(length + 1, symbol.isEmpty() ? 0 : FieldRules.encodeSymbol(symbol));
    return copy;
  }

  private LoggedRecord copyWithLength(int newLength) {
    return new LoggedRecord(sessionId, type, new Buffer(body.byteArray().clone()), newLength);
  }

  public LoggedRecord withSession(int otherSessionId) {
    return new LoggedRecord(otherSessionId, type, body, length);
  }
}
