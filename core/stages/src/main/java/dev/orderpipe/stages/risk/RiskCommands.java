package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.DaysChangedDecoder;
import dev.orderpipe.protocol.record.ExposureLimitDecoder;
import dev.orderpipe.protocol.record.InstrumentDecoder;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.MaxPriceAgeDecoder;
import dev.orderpipe.protocol.record.OpenOrderLimitDecoder;
import dev.orderpipe.protocol.record.OrderLimitDecoder;
import dev.orderpipe.protocol.record.ReferencePriceDecoder;
import dev.orderpipe.protocol.record.ResizeDecoder;
import dev.orderpipe.protocol.record.ThrottleDecoder;
import dev.orderpipe.protocol.record.VenueConfirmationDecoder;

/** Applies the operator commands, reference prices and control entries. */
final class RiskCommands {
  private static final int VERSION = KillSwitchDecoder.SCHEMA_VERSION;

  // The bounds of one step of a client's kill switch.
  private static final int MAX_VISITED_ROWS = 4096;
  private static final int MAX_CANCELLED_ORDERS = 1024;

  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();
  private final ExposureLimitDecoder exposureLimit = new ExposureLimitDecoder();
  private final InstrumentDecoder instrument = new InstrumentDecoder();
  private final ResizeDecoder resize = new ResizeDecoder();
  private final ConfigureDecoder configure = new ConfigureDecoder();
  private final OpenOrderLimitDecoder limits = new OpenOrderLimitDecoder();
  private final DaysChangedDecoder days = new DaysChangedDecoder();
  private final TextField symbol = new TextField();
  private final RiskState state;
  private final RiskSettings settings;
  private final Controls controls;

  RiskCommands(RiskState state) {
    this.state = state;
    settings = state.settings;
    controls = state.controls;
  }

  Reason decideKillSwitch(BatchReader input) {
    Buffer buffer = input.getBuffer();
    killSwitch.wrap(buffer, input.getBodyOffset(), KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    boolean isEngaged = killSwitch.engaged() != 0;
    KillScope scope = killSwitch.scope();
    Reason reason =
        scope == KillScope.CLIENT
            ? state.clients.decideSwitch(buffer, KillSwitchClient.getNameOffset(input), isEngaged)
            : controls.decideControl(
                scope, killSwitch.target(), ControlField.KILL_SWITCH, Flags.encode(isEngaged));
    if (reason != Reason.OK || killSwitch.cancelsOrders() == 0) {
      return reason;
    }
    boolean isRecall = controls.requiresConfirmation();
    if (scope == KillScope.CLIENT) {
      return cancelClientOrders(input.getSequence(), isRecall);
    } else if (scope == KillScope.FIRM) {
      endOrders(input.getSequence(), /* isEndOfDay= */ false, isRecall);
    } else if (scope == KillScope.ACCOUNT) {
      state.accounts.selectAccount(killSwitch.target(), ABSENT);
      state.orders.endAccountOrders(input.getSequence(), isRecall);
    }
    return isRecall && scope != KillScope.GATEWAY ? Reason.RECALLED : Reason.OK;
  }

  Reason decideOrderLimit(BatchReader input) {
    orderLimit.wrap(
        input.getBuffer(), input.getBodyOffset(), OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return controls.decideOrderLimit(
        orderLimit.account(),
        orderLimit.maxQuantity(),
        orderLimit.maxValue(),
        orderLimit.collarBasisPoints(),
        orderLimit.maxDuplicates());
  }

  Reason decideExposureLimit(BatchReader input) {
    exposureLimit.wrap(
        input.getBuffer(), input.getBodyOffset(), ExposureLimitDecoder.BLOCK_LENGTH, VERSION);
    long group = exposureLimit.group();
    if (group == AccountIds.NO_GROUP) {
      controls.setFirmBudget(exposureLimit.amount());
      return Reason.OK;
    }
    return controls.decideControl(
        KillScope.GROUP, group, ControlField.MAX_EXPOSURE, exposureLimit.amount() + 1);
  }

  Reason decideThrottle(BatchReader input) {
    return state.clients.decideThrottle(
        input.getBuffer(),
        KillSwitchClient.getNameOffset(input),
        readInt(input, ThrottleDecoder.ordersPerSecondEncodingOffset()));
  }

  Reason decideVenueConfirmation(BatchReader input) {
    int offset = input.getBodyOffset() + VenueConfirmationDecoder.enabledEncodingOffset();
    long value = Flags.encode(input.getBuffer().getByte(offset) != 0);
    return controls.decideControl(KillScope.FIRM, 0, ControlField.VENUE_CONFIRMATION, value);
  }

  Reason decideMaxPriceAge(BatchReader input) {
    int millis = readInt(input, MaxPriceAgeDecoder.millisecondsEncodingOffset());
    return controls.decideControl(KillScope.FIRM, 0, ControlField.MAX_PRICE_AGE_MILLIS, millis);
  }

  Reason decideInstrument(BatchReader input) {
    instrument.wrap(
        input.getBuffer(), input.getBodyOffset(), InstrumentDecoder.BLOCK_LENGTH, VERSION);
    if (!selectSymbol(input, KillSwitchClient.getNameOffset(input))) {
      return Reason.TOO_MANY_INSTRUMENTS;
    }
    Instruments current = state.instruments;
    current.setListing(
        instrument.status() == InstrumentStatus.NULL_VAL
            ? current.getStatus()
            : instrument.status(),
        instrument.multiplier() == Limits.UNSPECIFIED
            ? current.getMultiplier()
            : instrument.multiplier(),
        instrument.shortable() == Limits.UNSPECIFIED
            ? current.isShortable()
            : instrument.shortable() != 0);
    if (instrument.referencePrice() != 0) {
      state.instruments.setPrice(instrument.referencePrice(), input.getTimestampMicros());
    }
    return Reason.OK;
  }

  Reason decideReferencePrice(BatchReader input) {
    if (!selectSymbol(input, input.getBodyOffset() + ReferencePriceDecoder.BLOCK_LENGTH)) {
      return Reason.TOO_MANY_INSTRUMENTS;
    }
    int offset = input.getBodyOffset() + ReferencePriceDecoder.priceEncodingOffset();
    state.instruments.setPrice(input.getBuffer().getLong(offset), input.getTimestampMicros());
    return Reason.OK;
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

  Reason decideEndOfDay(BatchReader input) {
    boolean isRecall = controls.requiresConfirmation();
    endOrders(input.getSequence(), /* isEndOfDay= */ true, isRecall);
    return isRecall ? Reason.RECALLED : Reason.OK;
  }

  private void endOrders(long sequence, boolean isEndOfDay, boolean isRecall) {
    long exposure = state.firm.getTotal();
    state.orders.endOrders(sequence, isEndOfDay, isRecall);
    state.division.withholdRelease(exposure - state.firm.getTotal());
  }

  /**
   * Takes one step for the selected client, which can add no order. It descends, because a table
   * that shrinks moves rows to lower ordinals.
   */
  private Reason cancelClientOrders(long sequence, boolean isRecall) {
    OpenOrders orders = state.orders;
    Clients client = state.clients;
    int ordinal = orders.getRowCount();
    if (client.getCancelOrdinal() != 0) {
      ordinal = Math.min(ordinal, client.getCancelOrdinal());
    }
    int endOrdinal = Math.max(0, ordinal - MAX_VISITED_ROWS);
    for (int count = 0; ordinal > endOrdinal; ordinal--) {
      if (orders.moveToOrdinal(ordinal - 1)
          && orders.getClientHash() == client.getNameHash()
          && !orders.isStale()
          && !settings.hasMoved(state.tables.accounts().getValue(orders.getAccountRow(), 0))) {
        if (count++ == MAX_CANCELLED_ORDERS) {
          break;
        }
        orders.selectCurrentRow();
        if (isRecall) {
          orders.setFlag(OrderRows.IS_RECALLED, true);
        } else {
          orders.cancelOrder(sequence);
        }
      }
    }
    client.setCancelOrdinal(ordinal);
    if (ordinal != 0) {
      return Reason.PENDING;
    }
    return isRecall ? Reason.RECALLED : Reason.OK;
  }

  /** Returns whether the symbol whose length byte is at {@code offset} can have a row. */
  private boolean selectSymbol(BatchReader input, int offset) {
    Buffer buffer = input.getBuffer();
    state.instruments.selectSymbol(symbol.wrap(buffer, offset + 1, buffer.getByte(offset)));
    return state.instruments.hasRoom(/* mayUseReserve= */ false);
  }

  private static int readInt(BatchReader input, int fieldOffset) {
    return input.getBuffer().getInt(input.getBodyOffset() + fieldOffset);
  }
}
