package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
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
import dev.orderpipe.protocol.record.RulesVersion;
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

  /**
   * Appends the output for a new request, or for a valid record without an ID.
   *
   * @param request the view of {@code input}'s record, if that has an ID
   * @param order the index entry of the order that it names, if that order may be migrated
   * @param defaultOrderDay the day of the order of a fill that names none
   */
  void appendForwardedRecord(
      BatchReader input,
      RequestReader request,
      PlannedRecord plan,
      @Nullable Lookup order,
      int defaultOrderDay,
      long fingerprintKey,
      BatchWriter output) {
    // With a case for null the compiler requires one for every type.
    switch (plan.type) {
      case ORDER -> appendNewOrder(request, plan, output);
      case CANCEL -> appendNewCancel(request, plan, order, fingerprintKey, output);
      case FILL -> appendNewFill(request, plan, order, defaultOrderDay, output);
      case DEPOSIT -> appendAccountRequest(RecordType.NEW_DEPOSIT, request, plan, output);
      case WITHDRAWAL -> appendAccountRequest(RecordType.NEW_WITHDRAWAL, request, plan, output);
      case SETTLEMENT -> appendAccountRequest(RecordType.NEW_SETTLEMENT, request, plan, output);
      case MASS_CANCEL -> appendAccountRequest(RecordType.NEW_MASS_CANCEL, request, plan, output);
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
          TRADING_DAY_CHANGED,
          DAY_BOUNDARIES,
          UNDATED_ID_LIMIT,
          ACTIVATE_VERSION,
          VERSION_ACTIVATED,
          DAY_PLANNED,
          DAY_STARTED ->
          output.copyRecord(input);
      case DECISION_QUERY, ORDER_STATUS_QUERY -> {}
      case NEW_ORDER,
          NEW_CANCEL,
          NEW_FILL,
          ORDER_LOOKUP,
          NEW_DEPOSIT,
          NEW_WITHDRAWAL,
          NEW_SETTLEMENT,
          NEW_MASS_CANCEL,
          RETRY,
          DATED_DECISION,
          DAYS_CHANGED,
          DECISION,
          ACCOUNT_STATE,
          ORDER_STATE,
          CONTROL_STATE,
          REPLY,
          UNKNOWN ->
          throw input.createUnexpectedTypeError();
      case null -> throw input.createUnexpectedTypeError();
    }
  }

  private void appendNewOrder(RequestReader request, PlannedRecord plan, BatchWriter output) {
    putOrderKey(plan, output);
    output.endRecord(
        NewOrderEncoder.TEMPLATE_ID,
        OrderFields.writeOrder(request, output.getBuffer(), output.getBodyOffset()));
  }

  private void appendNewCancel(
      RequestReader request,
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
      RequestReader request,
      PlannedRecord plan,
      @Nullable Lookup order,
      int defaultOrderDay,
      BatchWriter output) {
    putOrderKey(plan, output);
    fill.wrap(output.getBuffer(), output.getBodyOffset())
        .orderSequence(order == null ? 0 : order.getSequence())
        .orderDay(request.getOrderEpochDay() == 0 ? defaultOrderDay : request.getOrderEpochDay())
        .quantity(request.getQuantity())
        .price(request.getPrice());
    output.endRecord(RecordType.NEW_FILL);
  }

  /** {@code type} has the fields of {@code NewDeposit}, or only the account. */
  private void appendAccountRequest(
      RecordType type, RequestReader request, PlannedRecord plan, BatchWriter output) {
    amount
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(plan.account)
        .amount(request.getAmount());
    output.endRecord(type);
  }

  void appendOrderLookup(
      PlannedRecord plan, Lookup entry, long earlierSequence, BatchWriter output) {
    putOrderKey(plan, output);
    orderLookup
        .wrap(output.getBuffer(), output.getBodyOffset())
        .orderSequence(entry.getSequence())
        .orderDay(entry.getDay())
        .earlierSequence(earlierSequence);
    output.endRecord(RecordType.ORDER_LOOKUP);
  }

  void appendRetry(Lookup entry, BatchWriter output) {
    retry
        .wrap(output.getBuffer(), output.getBodyOffset())
        .originalSequence(entry.getSequence())
        .tradingDay(entry.getDay());
    output.endRecord(RecordType.RETRY);
  }

  /** {@code day} is later than the request's if its gateway has missed several closes. */
  void appendDayClosed(PlannedRecord request, int day, BatchWriter output) {
    boolean isOrder = request.type == RecordType.ORDER;
    if (day != request.tradingDay) {
      int flag = isOrder ? BatchWriter.ORDER_DECISION_FLAG : 0;
      appendDatedDecision((byte) (Reason.DAY_CLOSED.code() | flag), day, output);
    } else if (isOrder) {
      output.appendOrderDecision(Reason.DAY_CLOSED);
    } else {
      output.appendDecision(Reason.DAY_CLOSED);
    }
  }

  /** A gateway that only assumed a closed {@code day} must learn that the next one is open. */
  void appendConflict(PlannedRecord request, int day, BatchWriter output) {
    if (request.searchesEarlierDays && day < request.currentDay) {
      appendDatedDecision(Reason.ID_CONFLICT, -day, output);
    } else if (day == request.tradingDay) {
      output.appendDecision(Reason.ID_CONFLICT);
    } else {
      appendDatedDecision(Reason.ID_CONFLICT, day, output);
    }
  }

  void appendDatedDecision(Reason reason, int tradingDay, BatchWriter output) {
    appendDatedDecision(reason.code(), tradingDay, output);
  }

  private void appendDatedDecision(byte reasonField, int tradingDay, BatchWriter output) {
    datedDecision
        .wrap(output.getBuffer(), output.getBodyOffset())
        .reason(reasonField)
        .tradingDay(tradingDay);
    output.endRecord(RecordType.DATED_DECISION);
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
