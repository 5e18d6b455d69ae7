package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.DaysChangedDecoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.OpenOrderLimitDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.ResizeDecoder;

/** Applies the operator commands and control entries that change the risk stage's state. */
final class RiskCommands {
  private static final int VERSION = KillSwitchDecoder.SCHEMA_VERSION;

  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();
  private final ResizeDecoder resize = new ResizeDecoder();
  private final ConfigureDecoder configure = new ConfigureDecoder();
  private final OpenOrderLimitDecoder limits = new OpenOrderLimitDecoder();
  private final DaysChangedDecoder days = new DaysChangedDecoder();
  private final RiskState state;
  private final RiskSettings settings;

  RiskCommands(RiskState state) {
    this.state = state;
    settings = state.settings;
  }

  Reason decideKillSwitch(BatchReader input) {
    Buffer buffer = input.getBuffer();
    killSwitch.wrap(buffer, input.getBodyOffset(), KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    boolean isEngaged = killSwitch.engaged() != 0;
    return killSwitch.scope() == KillScope.CLIENT
        ? state.clientSwitches.decideSwitch(
            buffer, KillSwitchClient.getNameOffset(input), isEngaged)
        : state.controls.decideKillSwitch(killSwitch.scope(), killSwitch.target(), isEngaged);
  }

  Reason decideOrderLimit(BatchReader input) {
    orderLimit.wrap(
        input.getBuffer(), input.getBodyOffset(), OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return state.controls.decideOrderLimit(
        orderLimit.account(), orderLimit.maxQuantity(), orderLimit.maxValue());
  }

  Reason decideResize(BatchReader input) {
    resize.wrap(input.getBuffer(), input.getBodyOffset(), ResizeDecoder.BLOCK_LENGTH, VERSION);
    settings.accountCount.set(Math.max(settings.accountCount.get(), resize.accountCount()));
    return Reason.OK;
  }

  void applyConfigure(BatchReader input) {
    configure.wrap(
        input.getBuffer(), input.getBodyOffset(), ConfigureDecoder.BLOCK_LENGTH, VERSION);
    settings.partition.set(configure.partition());
    settings.partitionCount.set(configure.partitionCount());
    settings.accountCount.set(configure.accountCount());
    settings.maxOpenOrders.set(configure.maxOpenOrders());
  }

  void applyOpenOrderLimit(BatchReader input) {
    limits.wrap(
        input.getBuffer(), input.getBodyOffset(), OpenOrderLimitDecoder.BLOCK_LENGTH, VERSION);
    settings.maxOpenOrders.set(limits.maxOpenOrders());
    settings.maxAccountRows.set(limits.maxAccountRows());
  }

  void applyDaysChanged(BatchReader input) {
    days.wrap(input.getBuffer(), input.getBodyOffset(), DaysChangedDecoder.BLOCK_LENGTH, VERSION);
    if (state.orders.beginDay(days.currentDay(), input.getSequence())) {
      settings.dayFillTotalCount.set(0);
    }
  }
}
