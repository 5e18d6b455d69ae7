package dev.orderpipe.audit;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CancelDecoder;
import dev.orderpipe.protocol.record.DepositDecoder;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.OrderDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.ReplyDecoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** A reusable row of an export: one logged request or command, and its decision. */
public final class AuditRow {
  private static final int VERSION = OrderDecoder.SCHEMA_VERSION;

  private final RecordValidator validator = new RecordValidator();
  private final Map<AuditColumn, Object> values = new EnumMap<>(AuditColumn.class);

  /** Returns the columns that have a value. */
  public Map<AuditColumn, Object> getValues() {
    return values;
  }

  /** Returns false for a query, which decides nothing and has no row. */
  public boolean decodeRecord(int partition, BatchReader request, ReplyDecoder reply) {
    values.clear();
    if (validator.validate(request) == Reason.OK) {
      decodeFields(request.getType(), request.getBuffer(), request.getBodyOffset());
    } else {
      values.put(AuditColumn.TYPE, "invalid");
    }
    values.put(AuditColumn.PARTITION, partition);
    values.put(AuditColumn.SEQUENCE, request.getSequence());
    values.put(
        AuditColumn.TIME, Instant.EPOCH.plus(request.getTimestampMicros(), ChronoUnit.MICROS));
    if (Sessions.isGateway(request.getSessionId())) {
      values.put(AuditColumn.GATEWAY, request.getSessionId());
    }
    Reason reason = Objects.requireNonNull(Reason.fromCode(reply.reason()));
    values.put(AuditColumn.OUTCOME, reason.outcome());
    values.put(AuditColumn.REASON, reason);
    if (reply.duplicate() != 0) {
      values.put(AuditColumn.DUPLICATE_OF, reply.sequence());
    }
    return values.containsKey(AuditColumn.TYPE);
  }

  private void decodeFields(int type, Buffer buffer, int offset) {
    switch (type) {
      case OrderDecoder.TEMPLATE_ID ->
          putOrder(new OrderDecoder().wrap(buffer, offset, OrderDecoder.BLOCK_LENGTH, VERSION));
      case CancelDecoder.TEMPLATE_ID ->
          putCancel(new CancelDecoder().wrap(buffer, offset, CancelDecoder.BLOCK_LENGTH, VERSION));
      case DepositDecoder.TEMPLATE_ID ->
          putDeposit(
              new DepositDecoder().wrap(buffer, offset, DepositDecoder.BLOCK_LENGTH, VERSION));
      case EndOfDayDecoder.TEMPLATE_ID ->
          putEndOfDay(
              new EndOfDayDecoder().wrap(buffer, offset, EndOfDayDecoder.BLOCK_LENGTH, VERSION));
      case KillSwitchDecoder.TEMPLATE_ID ->
          putKillSwitch(
              new KillSwitchDecoder()
                  .wrap(buffer, offset, KillSwitchDecoder.BLOCK_LENGTH, VERSION));
      case OrderLimitDecoder.TEMPLATE_ID ->
          putOrderLimit(
              new OrderLimitDecoder()
                  .wrap(buffer, offset, OrderLimitDecoder.BLOCK_LENGTH, VERSION));
      default -> {}
    }
  }

  private void putOrder(OrderDecoder order) {
    putIdentity("order", order.tradingDay(), order.account(), order.id());
    values.put(AuditColumn.SYMBOL, FieldRules.decodeSymbol(order.symbol()));
    values.put(AuditColumn.SIDE, order.side().name().toLowerCase(Locale.ROOT));
    values.put(AuditColumn.QUANTITY, order.quantity());
    values.put(AuditColumn.PRICE, Money.format(order.price()));
  }

  private void putCancel(CancelDecoder cancel) {
    putIdentity("cancel", cancel.tradingDay(), cancel.account(), cancel.id());
    values.put(AuditColumn.ORDER_ID, cancel.orderId());
  }

  private void putDeposit(DepositDecoder deposit) {
    putIdentity("deposit", deposit.tradingDay(), deposit.account(), deposit.id());
    values.put(AuditColumn.AMOUNT, Money.format(deposit.amount()));
  }

  private void putEndOfDay(EndOfDayDecoder command) {
    putCommand("end_of_day", command.operator(), command.cause());
    values.put(AuditColumn.TRADING_DAY, command.tradingDay());
  }

  private void putKillSwitch(KillSwitchDecoder command) {
    putCommand("kill_switch", command.operator(), command.cause());
    putSetting(command.scope(), command.target(), command.engaged() == 0 ? "released" : "engaged");
  }

  private void putOrderLimit(OrderLimitDecoder command) {
    putCommand("order_limit", command.operator(), command.cause());
    putSetting(
        command.account() == 0 ? KillScope.FIRM : KillScope.ACCOUNT,
        command.account(),
        "max_quantity=" + command.maxQuantity() + " max_value=" + Money.format(command.maxValue()));
  }

  private void putIdentity(String type, int tradingDay, long account, String id) {
    values.put(AuditColumn.TYPE, type);
    values.put(AuditColumn.TRADING_DAY, tradingDay);
    values.put(AuditColumn.ACCOUNT, account);
    values.put(AuditColumn.ID, id);
  }

  private void putCommand(String type, String operator, String cause) {
    values.put(AuditColumn.TYPE, type);
    values.put(AuditColumn.OPERATOR, operator);
    values.put(AuditColumn.CAUSE, cause);
  }

  private void putSetting(KillScope scope, long target, String setting) {
    String subject =
        scope.name().toLowerCase(Locale.ROOT) + (scope == KillScope.FIRM ? "" : " " + target);
    values.put(AuditColumn.SETTING, subject + ": " + setting);
    if (scope == KillScope.ACCOUNT) {
      values.put(AuditColumn.ACCOUNT, target);
    }
  }
}
