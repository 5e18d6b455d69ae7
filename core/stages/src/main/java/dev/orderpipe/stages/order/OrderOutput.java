package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DatedDecisionEncoder;
import dev.orderpipe.protocol.record.NewCancelEncoder;
import dev.orderpipe.protocol.record.NewDepositEncoder;
import dev.orderpipe.protocol.record.NewFillEncoder;
import dev.orderpipe.protocol.record.NewOrderEncoder;
import dev.orderpipe.protocol.record.OrderFields;
import dev.orderpipe.protocol.record.OrderLookupEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RetryEncoder;
import dev.orderpipe.storage.index.Lookup;
import org.jspecify.annotations.Nullable;

/** Encodes the order stage's output records, which contain no strings. */
final class OrderOutput {
  private final NewOrderEncoder orderKey = new NewOrderEncoder();
  private final NewFillEncoder fill = new NewFillEncoder();
  private final NewDepositEncoder amount = new NewDepositEncoder();
  private final OrderLookupEncoder orderLookup = new OrderLookupEncoder();
  private final RetryEncoder retry = new RetryEncoder();
  private final DatedDecisionEncoder datedDecision = new DatedDecisionEncoder();

  void appendNewOrder(int account, RequestReader request, PlannedRecord plan, BatchWriter output) {
    putOrderKey(account, plan, output);
    output.endRecord(
        NewOrderEncoder.TEMPLATE_ID,
        OrderFields.writeOrder(request, output.getBuffer(), output.getBodyOffset()));
  }

  /** {@code order} is the order's index entry if the order may be migrated. */
  void appendNewCancel(
      int account,
      RequestReader request,
      PlannedRecord plan,
      @Nullable Lookup order,
      long fingerprintKey,
      BatchWriter output) {
    putOrderKey(account, plan, output);
    int length = OrderFields.writeCancel(request, output.getBuffer(), output.getBodyOffset());
    if (order != null) {
      length =
          OrderFields.appendOrderEntry(
              order.getSequence(), order.getFingerprint(), fingerprintKey, output, length);
    }
    output.endRecord(NewCancelEncoder.TEMPLATE_ID, length);
  }

  void appendNewFill(
      int account,
      RequestReader request,
      PlannedRecord plan,
      @Nullable Lookup order,
      BatchWriter output) {
    putOrderKey(account, plan, output);
    fill.wrap(output.getBuffer(), output.getBodyOffset())
        .orderSequence(order == null ? 0 : order.getSequence())
        .orderDay(request.getOrderDay() == 0 ? plan.currentDay : request.getOrderDay())
        .quantity(request.getQuantity())
        .price(request.getPrice());
    output.endRecord(RecordType.NEW_FILL);
  }

  /** {@code type} has the fields of {@code NewDeposit}, or only the account. */
  void appendAccountRequest(
      RecordType type, int account, RequestReader request, BatchWriter output) {
    amount
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(account)
        .amount(request.getAmount());
    output.endRecord(type);
  }

  void appendOrderLookup(int account, PlannedRecord plan, Lookup entry, BatchWriter output) {
    putOrderKey(account, plan, output);
    orderLookup
        .wrap(output.getBuffer(), output.getBodyOffset())
        .orderSequence(entry.getSequence())
        .orderDay(entry.getDay());
    output.endRecord(RecordType.ORDER_LOOKUP);
  }

  void appendRetry(Lookup entry, BatchWriter output) {
    retry
        .wrap(output.getBuffer(), output.getBodyOffset())
        .originalSequence(entry.getSequence())
        .tradingDay(entry.getDay());
    output.endRecord(RecordType.RETRY);
  }

  void appendDatedDecision(Reason reason, int tradingDay, BatchWriter output) {
    datedDecision
        .wrap(output.getBuffer(), output.getBodyOffset())
        .reason(reason.code())
        .tradingDay(tradingDay);
    output.endRecord(RecordType.DATED_DECISION);
  }

  /** Every record that names an order starts with the fields of {@code NewOrder}. */
  private void putOrderKey(int account, PlannedRecord plan, BatchWriter output) {
    orderKey
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(account)
        .keyHigh(plan.orderKeyHigh)
        .keyLow(plan.orderKeyLow);
  }
}
