package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.ActivateVersionDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.ResizeDecoder;
import java.util.Locale;

/** Copies the fields of the valid operator command that {@code record} is on to an event. */
final class CommandFields {
  private static final int VERSION = EndOfDayDecoder.SCHEMA_VERSION;

  private CommandFields() {}

  static void putEndOfDay(BatchReader record, FeedEvent event) {
    var command =
        new EndOfDayDecoder()
            .wrap(
                record.getBuffer(), record.getBodyOffset(), EndOfDayDecoder.BLOCK_LENGTH, VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.tradingDay = TradingDays.fromEpochDay(command.tradingDay());
  }

  static void putKillSwitch(BatchReader record, FeedEvent event) {
    var command =
        new KillSwitchDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                KillSwitchDecoder.BLOCK_LENGTH,
                VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.client = KillSwitchClient.getName(record);
    putSwitchSetting(command.scope(), command.target(), command.engaged() != 0, event);
  }

  static void putOrderLimit(BatchReader record, FeedEvent event) {
    var command =
        new OrderLimitDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                OrderLimitDecoder.BLOCK_LENGTH,
                VERSION);
    putOrigin(command.operator(), command.cause(), event);
    putLimitSetting(command.account(), command.maxQuantity(), command.maxValue(), event);
  }

  static void putResize(BatchReader record, FeedEvent event) {
    var command =
        new ResizeDecoder()
            .wrap(record.getBuffer(), record.getBodyOffset(), ResizeDecoder.BLOCK_LENGTH, VERSION);
    putOrigin(command.operator(), command.cause(), event);
    putSizeSetting(command.accountCount(), command.gatewayCount(), command.maxOpenOrders(), event);
  }

  static void putActivateVersion(BatchReader record, FeedEvent event) {
    var command =
        new ActivateVersionDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                ActivateVersionDecoder.BLOCK_LENGTH,
                VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.setting = "version=" + command.version();
  }

  static void putOrigin(String operator, String cause, FeedEvent event) {

    event.operator = operator;
    event.cause = cause;
  }

  static void putSwitchSetting(KillScope scope, long target, boolean isEngaged, FeedEvent event) {
    putSetting(scope, target, isEngaged ? "engaged" : "released", event);
  }

  static void putLimitSetting(long account, long maxQuantity, long maxValue, FeedEvent event) {
    putSetting(
        account == 0 ? KillScope.FIRM : KillScope.ACCOUNT,
        account,
        "max_quantity=" + maxQuantity + " max_value=" + Money.format(maxValue),
        event);
  }

  static void putSizeSetting(
      long accountCount, int gatewayCount, long maxOpenOrders, FeedEvent event) {
    event.setting =
        "accounts=%s gateways=%s max_open_orders=%s"
            .formatted(accountCount, gatewayCount, maxOpenOrders);
  }

  private static void putSetting(KillScope scope, long target, String setting, FeedEvent event) {
    String name = scope == KillScope.CLIENT ? event.client : Long.toString(target);
    String subject =
        scope.name().toLowerCase(Locale.ROOT) + (scope == KillScope.FIRM ? "" : " " + name);
    event.setting = subject + ": " + setting;
    event.account = scope == KillScope.ACCOUNT ? target : 0;
  }
}
