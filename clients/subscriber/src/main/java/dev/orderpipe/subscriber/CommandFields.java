package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.ResizeDecoder;
import java.util.Locale;

/** Copies the fields of the valid operator command at {@code offset} to an event. */
final class CommandFields {
  private static final int VERSION = EndOfDayDecoder.SCHEMA_VERSION;

  private CommandFields() {}

  static void putEndOfDay(Buffer buffer, int offset, FeedEvent event) {
    var command = new EndOfDayDecoder().wrap(buffer, offset, EndOfDayDecoder.BLOCK_LENGTH, VERSION);
    putOrigin(EventType.END_OF_DAY, command.operator(), command.cause(), event);
    event.tradingDay = command.tradingDay();
  }

  static void putKillSwitch(Buffer buffer, int offset, FeedEvent event) {
    var command =
        new KillSwitchDecoder().wrap(buffer, offset, KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    putOrigin(EventType.KILL_SWITCH, command.operator(), command.cause(), event);
    putSetting(
        command.scope(), command.target(), command.engaged() == 0 ? "released" : "engaged", event);
  }

  static void putOrderLimit(Buffer buffer, int offset, FeedEvent event) {
    var command =
        new OrderLimitDecoder().wrap(buffer, offset, OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    putOrigin(EventType.ORDER_LIMIT, command.operator(), command.cause(), event);
    putSetting(
        command.account() == 0 ? KillScope.FIRM : KillScope.ACCOUNT,
        command.account(),
        "max_quantity=" + command.maxQuantity() + " max_value=" + Money.format(command.maxValue()),
        event);
  }

  static void putResize(Buffer buffer, int offset, FeedEvent event) {
    var command = new ResizeDecoder().wrap(buffer, offset, ResizeDecoder.BLOCK_LENGTH, VERSION);
    putOrigin(EventType.RESIZE, command.operator(), command.cause(), event);
    event.setting =
        "accounts=%s gateways=%s max_open_orders=%s"
            .formatted(command.accountCount(), command.gatewayCount(), command.maxOpenOrders());
  }

  private static void putOrigin(EventType type, String operator, String cause, FeedEvent event) {
    event.type = type;
    event.operator = operator;
    event.cause = cause;
  }

  private static void putSetting(KillScope scope, long target, String setting, FeedEvent event) {
    String subject =
        scope.name().toLowerCase(Locale.ROOT) + (scope == KillScope.FIRM ? "" : " " + target);
    event.setting = subject + ": " + setting;
    event.account = scope == KillScope.ACCOUNT ? target : 0;
  }
}
