package dev.orderpipe.migration.risk;

import dev.orderpipe.migration.record.AccountNumbers;
import dev.orderpipe.migration.record.AccountQueryDecoder;
import dev.orderpipe.migration.record.AccountStateEncoder;
import dev.orderpipe.migration.record.ControlQueryDecoder;
import dev.orderpipe.migration.record.ControlStateEncoder;
import dev.orderpipe.migration.record.Instruments;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.OrderLookupDecoder;
import dev.orderpipe.migration.record.OrderStateEncoder;
import dev.orderpipe.migration.record.OrderStatus;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.migration.record.Side;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;

/** Answers the queries that the risk stage receives. They change no state. */
final class RiskQueries {
  private final OrderLookupDecoder lookup = new OrderLookupDecoder();
  private final AccountStateEncoder accountState = new AccountStateEncoder();
  private final OrderStateEncoder orderState = new OrderStateEncoder();
  private final ControlStateEncoder controlState = new ControlStateEncoder();
  private final OrderKey key;
  private final RiskTables tables;

  RiskQueries(RiskTables tables) {
    this.tables = tables;
    key = new OrderKey(tables.settings);
  }

  void answerAccountQuery(BatchReader input, BatchWriter output) {
    int account =
        AccountNumbers.narrow(
            input
                .getBuffer()
                .getLong(input.getBodyOffset() + AccountQueryDecoder.accountEncodingOffset()),
            input.getSessionId());
    if (!tables.settings.hasAccount(account)) {
      OutputRecords.appendDecision(output, LegacyReason.UNKNOWN_ACCOUNT);
      return;
    }
    Accounts accounts = tables.accounts;
    accounts.selectAccount(account);
    accountState
        .wrap(output.getBuffer(), output.getBodyOffset())
        .balance(accounts.getBalance())
        .exposure(accounts.getExposure())
        .openOrderCount((int) accounts.getOpenOrderCount())
        .tradingDay((int) tables.settings.getTradingDay())
        .filledExposure(accounts.getFilledExposure());
    output.endRecord(
        AccountStateEncoder.TEMPLATE_ID,
        accounts.getFilledExposure() == 0
            ? AccountStateEncoder.filledExposureEncodingOffset()
            : AccountStateEncoder.BLOCK_LENGTH);
  }

  void answerControlQuery(BatchReader input, BatchWriter output) {
    long cursor =
        input
            .getBuffer()
            .getLong(input.getBodyOffset() + ControlQueryDecoder.cursorEncodingOffset());
    controlState.wrap(output.getBuffer(), output.getBodyOffset());
    if (tables.controls.encodeNextControl(cursor, controlState)) {
      output.endRecord(ControlStateEncoder.TEMPLATE_ID, controlState.encodedLength());
    } else {
      OutputRecords.appendDecision(output, LegacyReason.NOT_FOUND);
    }
  }

  void answerOrderLookup(BatchReader input, BatchWriter output) {
    lookup.wrap(
        input.getBuffer(),
        input.getBodyOffset(),
        OrderLookupDecoder.BLOCK_LENGTH,
        OrderLookupDecoder.SCHEMA_VERSION);
    key.read(input);
    orderState
        .wrap(output.getBuffer(), output.getBodyOffset())
        .sequence(lookup.orderSequence())
        .earlierSequence(lookup.earlierSequence())
        .tradingDay(lookup.orderDay())
        .status(OrderStatus.CLOSED.code())
        .decision(LegacyReason.OK.code())
        .side(Side.NULL_VAL)
        .symbol(0)
        .price(0)
        .openQuantity(0)
        .filledQuantity(0)
        .filledValue(0);
    if (lookup.orderDay() == tables.settings.getTradingDay()
        && tables.settings.hasAccount(key.getAccount())) {
      encodeOrderOfToday();
    }
    OutputRecords.endRecord(output, LegacyRecordType.ORDER_STATE);
  }

  private void encodeOrderOfToday() {
    OpenOrders orders = tables.orders;
    orderState
        .filledQuantity(tables.fills.getQuantity(key, lookup.orderSequence()))
        .filledValue(tables.fills.getValue(key, lookup.orderSequence()));
    tables.accounts.selectAccount(key.getAccount());
    if (!orders.selectOrder(key, lookup.orderSequence())) {
      orderState.status(tables.fills.getClosedStatus(key, lookup.orderSequence()).code());
      return;
    }
    long instrument = orders.getInstrument();
    orderState.status((orders.hasFill() ? OrderStatus.PARTIALLY_FILLED : OrderStatus.OPEN).code());
    if (instrument != 0) {
      orderState
          .side(Instruments.getSide(instrument))
          .symbol(Instruments.getSymbol(instrument))
          .price(orders.getPrice())
          .openQuantity(orders.getOpenQuantity());
    }
  }
}
