package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.ActivateVersionDecoder;
import dev.orderpipe.protocol.record.AdmissionChangedDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.ExposureLimitDecoder;
import dev.orderpipe.protocol.record.InstrumentDecoder;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.KeyChangeCodec;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.MaxPriceAgeDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.ResizeDecoder;
import dev.orderpipe.protocol.record.ThrottleDecoder;
import dev.orderpipe.protocol.record.TimelineStartedDecoder;
import dev.orderpipe.protocol.record.VenueConfirmationDecoder;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Timeline;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.StringJoiner;

/** Copies the fields of the valid operator command that {@code record} is on to an event. */
final class CommandFields {
  /** The value of a limit that a command does not name. */
  static final int UNCHANGED = -1;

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
    if (command.cancelsOrders() != 0) {
      event.cancelScope = command.scope();

      event.setting += ", cancels orders";
    }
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
    putLimitSetting(
        command.account(),
        command.maxQuantity(),
        command.maxValue(),
        command.collarBasisPoints(),
        command.maxDuplicates(),
        event);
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

  static void putKeyChange(BatchReader record, FeedEvent event) {
    var command = KeyChangeCodec.wrapRecord(record);
    putOrigin(command.operator(), command.cause(), event);
    event.setting = KeyChangeCodec.decodeChange(record).describeChange();
  }

  static void putInstrument(BatchReader record, FeedEvent event) {
    var command =
        new InstrumentDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                InstrumentDecoder.BLOCK_LENGTH,
                VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.symbol = command.symbol();
    event.price = command.referencePrice();
    StringJoiner setting = new StringJoiner(" ");
    if (command.status() != InstrumentStatus.NULL_VAL) {
      setting.add("status=" + command.status().name().toLowerCase(Locale.ROOT));
    }
    if (command.multiplier() != UNCHANGED) {
      setting.add("multiplier=" + command.multiplier());
    }
    if (command.shortable() != UNCHANGED) {
      setting.add("shortable=" + (command.shortable() != 0));
    }
    event.setting = setting.toString();
  }

  static void putExposureLimit(BatchReader record, FeedEvent event) {
    var command =
        new ExposureLimitDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                ExposureLimitDecoder.BLOCK_LENGTH,
                VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.setting =
        (command.group() == AccountIds.NO_GROUP
                ? "firm"
                : "group " + AccountIds.formatGroup(command.group()))
            + ": max_exposure="
            + (command.amount() < 0 ? "none" : Money.format(command.amount()));
  }

  static void putThrottle(BatchReader record, FeedEvent event) {
    var command =
        new ThrottleDecoder()
            .wrap(
                record.getBuffer(), record.getBodyOffset(), ThrottleDecoder.BLOCK_LENGTH, VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.client = command.client();
    putSetting(KillScope.CLIENT, 0, "orders_per_second=" + command.ordersPerSecond(), event);
  }

  static void putVenueConfirmation(BatchReader record, FeedEvent event) {
    var command =
        new VenueConfirmationDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                VenueConfirmationDecoder.BLOCK_LENGTH,
                VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.setting = command.enabled() == 0 ? "disabled" : "enabled";
  }

  static void putMaxPriceAge(BatchReader record, FeedEvent event) {
    var command =
        new MaxPriceAgeDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                MaxPriceAgeDecoder.BLOCK_LENGTH,
                VERSION);
    putOrigin(command.operator(), command.cause(), event);
    event.setting = "milliseconds=" + command.milliseconds();
  }

  static void putTimeline(BatchReader record, FeedEvent event) {
    var started =
        new TimelineStartedDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                TimelineStartedDecoder.BLOCK_LENGTH,
                VERSION);
    event.setting =
        "timeline=%s parent=%s data_loss=%s"
            .formatted(
                Timeline.formatId(started.timelineId()),
                Timeline.formatId(started.parentId()),
                started.losesData() != 0);
  }

  static void putAdmission(BatchReader record, FeedEvent event) {
    byte code =
        record
            .getBuffer()
            .getByte(record.getBodyOffset() + AdmissionChangedDecoder.admissionEncodingOffset());
    event.setting = Admission.fromCode(code).name().toLowerCase(Locale.ROOT);
  }

  static void putOrigin(String operator, String cause, FeedEvent event) {

    event.operator = operator;
    event.cause = cause;
  }

  static void putSwitchSetting(KillScope scope, long target, boolean isEngaged, FeedEvent event) {
    putSetting(scope, target, isEngaged ? "engaged" : "released", event);
  }

  static void putLimitSetting(
      long account,
      long maxQuantity,
      long maxValue,
      int collarBasisPoints,
      int maxDuplicates,
      FeedEvent event) {
    StringJoiner limits = new StringJoiner(" ");
    if (maxQuantity != UNCHANGED) {
      limits.add("max_quantity=" + maxQuantity);
    }
    if (maxValue != UNCHANGED) {
      limits.add("max_value=" + Money.format(maxValue));
    }
    if (collarBasisPoints != UNCHANGED) {
      limits.add("collar_percent=" + BigDecimal.valueOf(collarBasisPoints, 2));
    }
    if (maxDuplicates != UNCHANGED) {
      limits.add("max_duplicates=" + maxDuplicates);
    }
    putSetting(
        account == 0 ? KillScope.FIRM : KillScope.ACCOUNT, account, limits.toString(), event);
  }

  static void putSizeSetting(
      long accountCount, int gatewayCount, long maxOpenOrders, FeedEvent event) {
    event.setting =
        "accounts=%s gateways=%s max_open_orders=%s"
            .formatted(accountCount, gatewayCount, maxOpenOrders);
  }

  private static void putSetting(KillScope scope, long target, String setting, FeedEvent event) {
    String name = scope == KillScope.CLIENT ? event.client : AccountIds.format(target);
    String subject =
        scope.name().toLowerCase(Locale.ROOT) + (scope == KillScope.FIRM ? "" : " " + name);
    event.setting = subject + ": " + setting;
    event.account = scope == KillScope.ACCOUNT ? target : 0;
  }
}
