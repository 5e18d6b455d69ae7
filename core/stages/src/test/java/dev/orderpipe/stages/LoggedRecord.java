package dev.orderpipe.stages;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.CancelEncoder;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.DecisionQueryEncoder;
import dev.orderpipe.protocol.record.DepositEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.OrderEncoder;
import dev.orderpipe.protocol.record.Side;
import java.util.function.ToIntFunction;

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

  public LoggedRecord withSession(int otherSessionId) {
    return new LoggedRecord(otherSessionId, type, body, length);
  }
}
