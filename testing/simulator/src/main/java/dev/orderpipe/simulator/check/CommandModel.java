package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.ExposureLimitDecoder;
import dev.orderpipe.protocol.record.InstrumentDecoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.MaxPriceAgeDecoder;
import dev.orderpipe.protocol.record.OpenOrderLimitDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ReferencePriceDecoder;
import dev.orderpipe.protocol.record.ResizeDecoder;
import dev.orderpipe.protocol.record.ThrottleDecoder;
import dev.orderpipe.protocol.record.VenueConfirmationDecoder;
import dev.orderpipe.workload.model.BrokerModel;
import dev.orderpipe.workload.model.ModelAccount;
import dev.orderpipe.workload.model.ModelControls;
import dev.orderpipe.workload.model.ModelLimits;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies logged controls, prices and limits to the model of a {@link TradingChecker}. */
final class CommandModel {
  private static final int VERSION = KillSwitchDecoder.SCHEMA_VERSION;

  private final TableBounds tables;
  private final BrokerModel model;
  private final ModelControls controls;

  CommandModel(TradingChecker trading) {
    tables = trading.getTables();
    model = trading.getModel();
    controls = model.getControls();
  }

  /**
   * Returns what to do with the reply to {@code record}, unless that is malformed or not permitted.
   */
  Consumer<Reason> createCheck(BatchReader record) {
    RecordType type = record.getRecordType();
    long sequence = record.getSequence();
    long timeMicros = record.getTimestampMicros();
    Buffer body = new Buffer(record.getBodyLength());
    body.putBytes(0, record.getBuffer(), record.getBodyOffset(), record.getBodyLength());
    return reason -> {
      if (tables.mayBeFull(reason)) {
        return;
      }
      Reason expected = applyCommand(type, body, timeMicros);
      if (expected != null && reason != expected) {
        throw new CheckFailure(
            CommandModel.class,
            "%s at sequence %d got %s, expected %s".formatted(type, sequence, reason, expected));
      }
    };
  }

  /** Returns null if the model does not define the reply. */
  private @Nullable Reason applyCommand(RecordType type, Buffer body, long timeMicros) {
    int length = type.getBlockLength();
    switch (type) {
      case KILL_SWITCH -> {
        return applyKillSwitch(new KillSwitchDecoder().wrap(body, 0, length, VERSION), body);
      }
      case ORDER_LIMIT -> {
        return applyOrderLimit(new OrderLimitDecoder().wrap(body, 0, length, VERSION));
      }
      case REFERENCE_PRICE -> {
        ReferencePriceDecoder update = new ReferencePriceDecoder().wrap(body, 0, length, VERSION);
        controls.setReferencePrice(update.symbol(), update.price(), timeMicros);
      }
      case INSTRUMENT ->
          applyInstrument(new InstrumentDecoder().wrap(body, 0, length, VERSION), timeMicros);
      case EXPOSURE_LIMIT -> {
        ExposureLimitDecoder limit = new ExposureLimitDecoder().wrap(body, 0, length, VERSION);
        controls.setExposureLimit(limit.group(), limit.amount());
      }
      case THROTTLE -> {
        ThrottleDecoder throttle = new ThrottleDecoder().wrap(body, 0, length, VERSION);
        throttle.skipOperator();
        throttle.skipCause();
        controls.setThrottle(throttle.client(), throttle.ordersPerSecond());
      }
      case VENUE_CONFIRMATION ->
          controls.setVenueConfirmation(
              new VenueConfirmationDecoder().wrap(body, 0, length, VERSION).enabled() != 0);
      case MAX_PRICE_AGE ->
          controls.setMaxPriceAge(
              new MaxPriceAgeDecoder().wrap(body, 0, length, VERSION).milliseconds());
      default -> {
        applyCapacity(type, body);
        return null;
      }
    }
    return Reason.OK;
  }

  private void applyCapacity(RecordType type, Buffer body) {
    int length = type.getBlockLength();
    switch (type) {
      case CONFIGURE -> {
        ConfigureDecoder configure = new ConfigureDecoder().wrap(body, 0, length, VERSION);
        model.addNumberedAccounts(configure.accountCount());
        tables.maxOpenOrders = configure.maxOpenOrders();
      }
      case RESIZE ->
          model.addNumberedAccounts(
              new ResizeDecoder().wrap(body, 0, length, VERSION).accountCount());
      case OPEN_ORDER_LIMIT -> {
        OpenOrderLimitDecoder limits = new OpenOrderLimitDecoder().wrap(body, 0, length, VERSION);
        tables.maxOpenOrders = limits.maxOpenOrders();
        tables.maxAccountRows = limits.maxAccountRows();
      }
      default -> {}
    }
  }

  private Reason applyKillSwitch(KillSwitchDecoder command, Buffer body) {
    boolean isEngaged = command.engaged() != 0;
    boolean cancelsOrders = command.cancelsOrders() != 0;
    switch (command.scope()) {
      case FIRM -> model.setFirmKillSwitch(isEngaged, cancelsOrders);
      case GATEWAY -> model.setGatewayKillSwitch((int) command.target(), isEngaged);
      case CLIENT -> {
        command.skipOperator();
        command.skipCause();
        int offset = command.limit() + 1;
        model.setClientKillSwitch(
            new TextField().wrap(body, offset, body.capacity() - offset).toString(),
            isEngaged,
            cancelsOrders);
      }
      default -> {
        ModelAccount account = model.getAccount(command.target());
        if (!model.exists(account)) {
          return Reason.UNKNOWN_ACCOUNT;
        }
        model.setAccountKillSwitch(account, isEngaged, cancelsOrders);
      }
    }
    boolean isRecall =
        cancelsOrders && command.scope() != KillScope.GATEWAY && controls.requiresConfirmation();
    return isRecall ? Reason.RECALLED : Reason.OK;
  }

  private Reason applyOrderLimit(OrderLimitDecoder command) {
    ModelAccount account = command.account() == 0 ? null : model.getAccount(command.account());
    if (account != null && !model.exists(account)) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    controls.setOrderLimits(
        account,
        new ModelLimits(
            command.maxQuantity(),
            command.maxValue(),
            command.collarBasisPoints(),
            command.maxDuplicates()));
    return Reason.OK;
  }

  private void applyInstrument(InstrumentDecoder command, long timeMicros) {
    command.skipOperator();
    command.skipCause();
    String symbol = command.symbol();
    controls.listInstrument(symbol, command.status(), command.multiplier(), command.shortable());
    if (command.referencePrice() != 0) {
      controls.setReferencePrice(symbol, command.referencePrice(), timeMicros);
    }
  }
}
