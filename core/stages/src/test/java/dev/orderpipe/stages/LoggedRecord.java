package dev.orderpipe.stages;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.ControlQueryEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.OpenOrderLimitEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TradingDayChangedEncoder;
import dev.orderpipe.protocol.record.UndatedIdLimitEncoder;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** One input record of the order stage. */
public record LoggedRecord(int sessionId, int type, Buffer body, int length) {
  public static final int GATEWAY = 1;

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

  /** All three are epoch days. */
  public static LoggedRecord createTradingDayChanged(
      int currentDay, int latestDay, int retainedDay) {
    return encode(
        Sessions.SEQUENCER,
        TradingDayChangedEncoder.TEMPLATE_ID,
        body ->
            new TradingDayChangedEncoder()
                .wrap(body, 0)
                .currentDay(currentDay)
                .latestDay(latestDay)
                .retainedDay(retainedDay)
                .limit());
  }

  public static LoggedRecord createUndatedIdLimit(long maxUndatedIds) {
    return encode(
        Sessions.SEQUENCER,
        UndatedIdLimitEncoder.TEMPLATE_ID,
        body -> new UndatedIdLimitEncoder().wrap(body, 0).maxUndatedIds(maxUndatedIds).limit());
  }

  /** {@code day} is an epoch day, or 0. */
  public static LoggedRecord createRequest(int day, RequestEncoder request) {
    Buffer record = request.setEpochDay(day).getRecord();
    int length = request.getRecordLength() - BatchLayout.RECORD_HEADER_BYTES;
    Buffer body = new Buffer(BatchLayout.MAX_BODY_BYTES);
    body.putBytes(0, record, BatchLayout.RECORD_HEADER_BYTES, length);
    return new LoggedRecord(GATEWAY, BatchLayout.getRecordType(record, 0), body, length);
  }

  public static LoggedRecord createOrder(
      int day, long account, String id, long quantity, long price) {
    return createRequest(
        day,
        new RequestEncoder()
            .encodeOrder(
                account, TextField.of(id), TextField.of("BRK.B"), Side.BUY, quantity, price));
  }

  public static LoggedRecord createCancel(int day, long account, String id, String orderId) {
    return createRequest(
        day,
        new RequestEncoder()
            .encodeCancel(account, TextField.of(id), TextField.of(orderId), null, Side.NULL_VAL));
  }

  public static LoggedRecord createDeposit(int day, long account, String id, long amount) {
    return createRequest(
        day,
        new RequestEncoder().encodeTransfer(RecordType.DEPOSIT, account, TextField.of(id), amount));
  }

  public static LoggedRecord createDecisionQuery(int day, long account, String id) {
    return createRequest(
        day,
        new RequestEncoder().encodeIdentity(RecordType.DECISION_QUERY, account, TextField.of(id)));
  }

  public static LoggedRecord createEndOfDay(int number) {
    return encode(
        Sessions.FIRST_OPERATOR,
        EndOfDayEncoder.TEMPLATE_ID,
        body ->
            new EndOfDayEncoder()
                .wrap(body, 0)
                .number(number)
                .operator("ada")
                .cause("close")
                .limit());
  }

  public static LoggedRecord createFill(
      int day, long account, String id, String orderId, long quantity, long price) {
    return createRequest(
        day,
        new RequestEncoder()
            .encodeFill(account, TextField.of(id), TextField.of(orderId), quantity, price));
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

  public static LoggedRecord createClientKillSwitch(String client, boolean engaged) {
    LoggedRecord record = createKillSwitch(KillScope.CLIENT, 0, engaged);
    int length = TextField.of(client).encodeTo(record.body, record.length);
    return new LoggedRecord(record.sessionId, record.type, record.body, length);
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
    return withDay(0);
  }

  public LoggedRecord withDay(int epochDay) {
    return changeRequest(encoder -> encoder.setEpochDay(epochDay));
  }

  public LoggedRecord withOrderDay(int epochDay) {
    return changeRequest(encoder -> encoder.setOrderEpochDay(epochDay));
  }

  public LoggedRecord withClient(String name) {
    return changeRequest(encoder -> encoder.setClient(TextField.of(name)));
  }

  /** Replaces the symbol and side. An empty symbol and {@code NULL_VAL} are absent. */
  public LoggedRecord withCondition(String symbol, Side side) {
    return toRecord(encodeAgain(TextField.of(symbol), side));
  }

  private LoggedRecord changeRequest(UnaryOperator<RequestEncoder> change) {
    RequestReader request = readRequest();
    return toRecord(change.apply(encodeAgain(request.getSymbol(), request.getSide())));
  }

  private LoggedRecord toRecord(RequestEncoder encoder) {
    int day = new RequestReader().wrap(encoder.getRecord(), 0).getEpochDay();
    return createRequest(day, encoder).withSession(sessionId);
  }

  private RequestReader readRequest() {
    Buffer record = new Buffer(BatchLayout.MAX_RECORD_BYTES);
    BatchLayout.putRecordHeader(record, 0, type, length);
    record.putBytes(BatchLayout.RECORD_HEADER_BYTES, body, 0, length);
    return new RequestReader().wrap(record, 0);
  }

  private RequestEncoder encodeAgain(TextField symbol, Side side) {
    RequestReader request = readRequest();
    RequestEncoder encoder = new RequestEncoder();
    long account = request.getAccount();
    TextField id = request.decodeId();
    long quantity = request.getQuantity();
    long price = request.getPriceOrAmount();
    switch (request.getType()) {
      case ORDER -> encoder.encodeOrder(account, id, symbol, side, quantity, price);
      case CANCEL ->
          encoder.encodeCancel(
              account, id, request.decodeOrderId(), symbol.getLength() == 0 ? null : symbol, side);
      case FILL -> encoder.encodeFill(account, id, request.decodeOrderId(), quantity, price);
      default -> encoder.encodeTransfer(request.getType(), account, id, price);
    }
    return encoder
        .setEpochDay(request.getEpochDay())
        .setOrderEpochDay(request.getOrderEpochDay())
        .setPossibleResend(request.isPossibleResend())
        .setClient(TextField.of(request.getClient()));
  }

  public LoggedRecord withSession(int otherSessionId) {
    return new LoggedRecord(otherSessionId, type, body, length);
  }
}
