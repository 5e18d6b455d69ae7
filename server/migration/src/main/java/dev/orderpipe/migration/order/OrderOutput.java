package dev.orderpipe.migration.order;

import dev.orderpipe.migration.index.Lookup;
import dev.orderpipe.migration.record.DatedDecisionEncoder;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.LegacyRequestReader;
import dev.orderpipe.migration.record.NewCancelEncoder;
import dev.orderpipe.migration.record.NewDepositEncoder;
import dev.orderpipe.migration.record.NewFillEncoder;
import dev.orderpipe.migration.record.NewOrderEncoder;
import dev.orderpipe.migration.record.OrderFields;
import dev.orderpipe.migration.record.OrderLookupEncoder;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.migration.record.RetryEncoder;
import dev.orderpipe.migration.record.RulesVersion;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import org.jspecify.annotations.Nullable;

/** Encodes the order stage's output records, which contain no strings. */
final class OrderOutput {
  private final NewOrderEncoder orderKey = new NewOrderEncoder();
  private final NewFillEncoder fill = new NewFillEncoder();
  private final NewDepositEncoder amount = new NewDepositEncoder();
  private final OrderLookupEncoder orderLookup = new OrderLookupEncoder();
  private final RetryEncoder retry = new RetryEncoder();
  private final DatedDecisionEncoder datedDecision = new DatedDecisionEncoder();

  /**
   * Appends the output for a new request, or for a valid record without an ID.
   *
   * @param request the view of {@code input}'s record, if that has an ID
   * @param order the index entry of the order that it names, if that order may be migrated
   * @param defaultOrderDay the day of the order of a fill that names none
   */
  void appendForwardedRecord(
      BatchReader input,
      LegacyRequestReader request,
      PlannedRecord plan,
      @Nullable Lookup order,
      int defaultOrderDay,
      long fingerprintKey,
      BatchWriter output) {
    switch (plan.type) {
      case ORDER -> appendNewOrder(request, plan, output);
      case CANCEL -> appendNewCancel(request, plan, order, fingerprintKey, output);
      case FILL -> appendNewFill(request, plan, order, defaultOrderDay, output);
      case DEPOSIT -> appendAccountRequest(LegacyRecordType.NEW_DEPOSIT, request, plan, output);
      case WITHDRAWAL ->
          appendAccountRequest(LegacyRecordType.NEW_WITHDRAWAL, request, plan, output);
      case SETTLEMENT ->
          appendAccountRequest(LegacyRecordType.NEW_SETTLEMENT, request, plan, output);
      case MASS_CANCEL ->
          appendAccountRequest(LegacyRecordType.NEW_MASS_CANCEL, request, plan, output);
      case ACCOUNT_QUERY,
          END_OF_DAY,
          CONFIGURE,
          KILL_SWITCH,
          ORDER_LIMIT,
          CONTROL_QUERY,
          RESIZE,
          SESSION_OPENED,
          SESSION_CLOSED,
          MEMBERSHIP_CHANGED,
          CHECKPOINT,
          CHECKPOINT_STABLE,
          REWIND,
          SLOT_REPLACED,
          OPEN_ORDER_LIMIT,
          TEST_CLUSTER,
          DAY_PLANNED,
          DAY_STARTED,
          MIGRATION ->
          output.copyRecord(input);
      case DECISION_QUERY, ORDER_STATUS_QUERY -> {}
      default -> throw OutputRecords.createUnexpectedTypeError(input);
    }
  }

  private void appendNewOrder(LegacyRequestReader request, PlannedRecord plan, BatchWriter output) {
    putOrderKey(plan, output);
    output.endRecord(
        NewOrderEncoder.TEMPLATE_ID,
        OrderFields.writeOrder(request, output.getBuffer(), output.getBodyOffset()));
  }

  private void appendNewCancel(
      LegacyRequestReader request,
      PlannedRecord plan,
      @Nullable Lookup order,
      long fingerprintKey,
      BatchWriter output) {
    putOrderKey(plan, output);
    int length = OrderFields.writeCancel(request, output.getBuffer(), output.getBodyOffset());
    if (order != null) {
      length =
          OrderFields.appendOrderEntry(
              plan.rulesVersion > RulesVersion.FIRST ? -order.getSequence() : order.getSequence(),
              order.getFingerprint(),
              fingerprintKey,
              output,
              length);
    }
    output.endRecord(NewCancelEncoder.TEMPLATE_ID, length);
  }

  private void appendNewFill(
      LegacyRequestReader request,
      PlannedRecord plan,
      @Nullable Lookup order,
      int defaultOrderDay,
      BatchWriter output) {
    putOrderKey(plan, output);
    fill.wrap(output.getBuffer(), output.getBodyOffset())
        .orderSequence(order == null ? 0 : order.getSequence())
        .orderDay(request.getOrderDay() == 0 ? defaultOrderDay : request.getOrderDay())
        .quantity(request.getQuantity())
        .price(request.getPrice());
    OutputRecords.endRecord(output, LegacyRecordType.NEW_FILL);
  }

  /** {@code type} has the fields of {@code NewDeposit}, or only the account. */
  private void appendAccountRequest(
      LegacyRecordType type, LegacyRequestReader request, PlannedRecord plan, BatchWriter output) {
    amount
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(plan.account)
        .amount(request.getAmount());
    OutputRecords.endRecord(output, type);
  }

  void appendOrderLookup(
      PlannedRecord plan, Lookup entry, long earlierSequence, BatchWriter output) {
    putOrderKey(plan, output);
    orderLookup
        .wrap(output.getBuffer(), output.getBodyOffset())
        .orderSequence(entry.getSequence())
        .orderDay(entry.getDay())
        .earlierSequence(earlierSequence);
    OutputRecords.endRecord(output, LegacyRecordType.ORDER_LOOKUP);
  }

  void appendRetry(Lookup entry, BatchWriter output) {
    retry
        .wrap(output.getBuffer(), output.getBodyOffset())
        .originalSequence(entry.getSequence())
        .tradingDay(entry.getDay());
    OutputRecords.endRecord(output, LegacyRecordType.RETRY);
  }

  /** {@code day} is later than the request's if its gateway has missed several closes. */
  void appendDayClosed(PlannedRecord request, int day, BatchWriter output) {
    boolean isOrder = request.type == LegacyRecordType.ORDER;
    if (day != request.tradingDay) {
      int flag = isOrder ? OutputRecords.ORDER_DECISION_FLAG : 0;
      appendDatedDecision((byte) (LegacyReason.DAY_CLOSED.code() | flag), day, output);
    } else if (isOrder) {
      OutputRecords.appendOrderDecision(output, LegacyReason.DAY_CLOSED);
    } else {
      OutputRecords.appendDecision(output, LegacyReason.DAY_CLOSED);
    }
  }

  /** A gateway that only assumed a closed {@code day} must learn that the next one is open. */
  void appendConflict(PlannedRecord request, int day, BatchWriter output) {
    if (request.searchesEarlierDays && day < request.currentDay) {
      appendDatedDecision(LegacyReason.ID_CONFLICT, -day, output);
    } else if (day == request.tradingDay) {
      OutputRecords.appendDecision(output, LegacyReason.ID_CONFLICT);
    } else {
      appendDatedDecision(LegacyReason.ID_CONFLICT, day, output);
    }
  }

  void appendDatedDecision(LegacyReason reason, int tradingDay, BatchWriter output) {
    appendDatedDecision(reason.code(), tradingDay, output);
  }

  private void appendDatedDecision(byte reasonField, int tradingDay, BatchWriter output) {
    datedDecision
        .wrap(output.getBuffer(), output.getBodyOffset())
        .reason(reasonField)
        .tradingDay(tradingDay);
    OutputRecords.endRecord(output, LegacyRecordType.DATED_DECISION);
  }

  /** Every record that names an order starts with the fields of {@code NewOrder}. */
  private void putOrderKey(PlannedRecord plan, BatchWriter output) {
    orderKey
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(plan.account)
        .keyHigh(plan.orderKeyHigh)
        .keyLow(plan.orderKeyLow);
  }
}
