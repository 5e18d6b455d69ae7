package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejResponseToValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelResponseValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends the answers to requests. */
final class ReportWriter {
  /** What a BusinessMessageReject repeats of its request. {@code id} may be empty. */
  record Reference(long sequenceNumber, String messageType, String id) {}

  private static final FieldValue ZERO = new FieldValue().appendNumber(0);

  private final ReportBuilder report = new ReportBuilder();

  void sendBusinessReject(
      Reference request, int reason, String cause, ReplyRoute route, SessionOutput output) {
    report.setDestination(route, output);
    buildBusinessReject(request.sequenceNumber, request.messageType, reason);
    report
        .getFields()
        .addText(FIX44Tags.BusinessRejectRefID, request.id)
        .addText(FIX44Tags.Text, cause);
    output.sendMessage();
  }

  /** For an order, a cancel or a replace that has no decision yet. */
  void sendPendingReport(
      FixRequest request, FixAnswer answer, ReplyRoute route, SessionOutput output) {
    report.setDestination(route, output);
    char status =
        request.type == RequestType.ORDER
            ? OrdStatusValues.PendingNew
            : OrdStatusValues.PendingCancel;
    buildExecutionReport(
        request,
        answer,
        request.type == RequestType.REPLACE ? OrdStatusValues.PendingReplace : status,
        ZERO);
    report.addExplanation(Objects.requireNonNull(answer.pendingText));
    output.sendMessage();
  }

  /** Sends the last report of {@code request}. */
  void sendReport(FixRequest request, FixAnswer answer, ReplyRoute route, SessionOutput output) {
    report.setDestination(route, output);
    if (answer.pendingText != null) {
      buildRequestReject(request, answer);
      report.addExplanation(answer.pendingText);
    } else if (answer.isRejected()) {
      buildRejection(request, answer);
      report.addExplanation(answer.getRejectionText());
    } else if (request.type == RequestType.STATUS_QUERY && lacksQuantities(answer.order)) {
      buildRequestReject(request, answer);
      report.addExplanation(describeUnstoredQuantities(Objects.requireNonNull(answer.order)));
    } else {
      buildAcceptance(request, answer);
      report.addExplanation(getAcceptanceText(request, answer));
    }
    output.sendMessage();
  }

  private void buildAcceptance(FixRequest request, FixAnswer answer) {
    if (isSuperseded(request, answer)) {
      buildCurrentStateReport(request, answer);
      return;
    }
    switch (request.type) {
      case ORDER -> buildExecutionReport(request, answer, OrdStatusValues.New, request.quantity);
      case CANCEL -> {
        if (answer.reason == Reason.PENDING) {
          buildChangeReport(request, answer, ExecTypeValues.PendingCancel);
        } else {
          buildExecutionReport(request, answer, OrdStatusValues.Canceled, ZERO);
        }
      }
      case REPLACE ->
          buildChangeReport(
              request,
              answer,
              answer.reason == Reason.PENDING
                  ? ExecTypeValues.PendingReplace
                  : ExecTypeValues.Replaced);
      case MASS_CANCEL -> buildMassCancelReport(request, answer);
      case STATUS_QUERY -> buildStatusReport(request, answer);
    }
  }

  /** Returns whether the original report of a repeated acceptance has another OrdStatus. */
  private static boolean isSuperseded(FixRequest request, FixAnswer answer) {
    OrderStatus status = answer.order == null ? null : answer.order.status();
    return switch (request.type) {
      case ORDER ->
          answer.isOrderExpired
              || (status != null
                  && !(status == OrderStatus.OPEN
                      && (Objects.requireNonNull(answer.order).decimalPrice().signum() == 0
                          || hasRequestedTerms(request, answer.order))));
      case CANCEL ->
          answer.reason == Reason.PENDING
              ? answer.isDuplicate && status != OrderStatus.PENDING_CANCEL
              : status == OrderStatus.FILLED;
      case REPLACE ->
          answer.isDuplicate
              && (answer.reason == Reason.PENDING
                  ? status != OrderStatus.PENDING_REPLACE
                  : !hasRequestedTerms(request, answer.order));
      case MASS_CANCEL, STATUS_QUERY -> false;
    };
  }

  private static boolean hasRequestedTerms(FixRequest request, @Nullable OrderState order) {
    return order != null
        && (order.status() == OrderStatus.OPEN || order.status() == OrderStatus.PARTIALLY_FILLED)
        && order.hasFillTotals()
        && order.decimalPrice().compareTo(Prices.toDecimal(Prices.parse(request.price))) == 0
        && order
                .decimalOpenQuantity()
                .add(order.decimalFilledQuantity())
                .compareTo(Quantities.toDecimal(Quantities.parse(request.quantity)))
            == 0;
  }

  /** While a cancel or a replace is pending, its report has the order's earlier terms. */
  private void buildChangeReport(FixRequest request, FixAnswer answer, char execType) {
    report.beginReport(FIX44MsgTypes.ExecutionReport, answer.isDuplicate);
    report.addRequestIds(request);
    report.addOrderId(request, answer, /* orderExists= */ true);
    report.addExecId(answer);
    report.addStatus(
        execType,
        execType == ExecTypeValues.Replaced ? FixCodes.getReplacedStatus(answer) : execType);
    report.addChangedOrder(request, answer);
    report.addRecordedQuantities(answer);
  }

  private void buildCurrentStateReport(FixRequest request, FixAnswer answer) {
    beginOrderReport(FIX44MsgTypes.ExecutionReport, request, answer);
    report.addExecId(answer);
    report.addStatus(ExecTypeValues.OrderStatus, FixCodes.getOrderStatus(answer));
    if (request.type == RequestType.ORDER
        && (answer.order == null
            || !answer.order.status().isOpen()
            || answer.order.symbol() == null)) {
      report.addRequestedOrder(request);
    } else if (answer.order == null) {
      report.addUndisclosedOrder();
    } else {
      report.addRecordedOrder(request, answer);
    }
    report.addRecordedQuantities(answer);
  }

  private void buildRejection(FixRequest request, FixAnswer answer) {
    switch (request.type) {
      case ORDER -> buildOrderReject(request, answer);
      case CANCEL, REPLACE -> buildCancelReject(request, answer);
      case MASS_CANCEL -> buildMassCancelReport(request, answer);
      case STATUS_QUERY -> buildRequestReject(request, answer);
    }
  }

  /** ExecType and OrdStatus have the same code for every {@code status} that is used here. */
  private void buildExecutionReport(
      FixRequest request, FixAnswer answer, char status, FieldValue openQuantity) {
    boolean isDecided = answer.pendingText == null;
    report.beginReport(FIX44MsgTypes.ExecutionReport, isDecided && answer.isDuplicate);
    report.addRequestIds(request);
    report.addOrderId(request, answer, isDecided);
    report.addExecId(answer);
    report.addStatus(status, status);
    if (status == OrdStatusValues.Canceled && answer.isDuplicate) {
      // The original may have had no symbol and side, and then those of this request are unchecked.
      report.addUndisclosedOrder();
    } else {
      report.addRequestedOrder(request);
      report.addCancelledTerms(answer);
    }
    report.getFields().addText(FIX44Tags.LeavesQty, openQuantity);
    report.addFillTotals(answer);
  }

  private void buildOrderReject(FixRequest request, FixAnswer answer) {
    beginOrderReport(FIX44MsgTypes.ExecutionReport, request, answer);
    report.addExecId(answer);
    report.addStatus(ExecTypeValues.Rejected, FixCodes.getOrderStatus(answer));
    report.addRecordedOrder(request, answer);
    report.addRecordedQuantities(answer);
    report.getFields().addNumber(FIX44Tags.OrdRejReason, FixCodes.getOrderRejectReason(answer));
  }

  private void buildCancelReject(FixRequest request, FixAnswer answer) {
    beginOrderReport(FIX44MsgTypes.OrderCancelReject, request, answer);
    report.getFields().addCharacter(FIX44Tags.OrdStatus, FixCodes.getOrderStatus(answer));
    report
        .getFields()
        .addCharacter(
            FIX44Tags.CxlRejResponseTo,
            request.type == RequestType.CANCEL
                ? CxlRejResponseToValues.OrderCancelRequest
                : CxlRejResponseToValues.OrderCancelReplaceRequest);
    report.getFields().addNumber(FIX44Tags.CxlRejReason, FixCodes.getCancelRejectReason(answer));
  }

  private void buildStatusReport(FixRequest request, FixAnswer answer) {
    beginOrderReport(FIX44MsgTypes.ExecutionReport, request, answer);
    report.getFields().addNumber(FIX44Tags.ExecID, 0);
    report.addStatus(ExecTypeValues.OrderStatus, FixCodes.getOrderStatus(answer));
    report.addRecordedOrder(request, answer);
    report.addRecordedQuantities(answer);
    if (answer.order == null) {
      report.getFields().addNumber(FIX44Tags.OrdRejReason, OrdRejReasonValues.UnknownOrder);
    }
  }

  /** An ExecutionReport must have the quantities. A rejected order never had any. */
  private static boolean lacksQuantities(@Nullable OrderState order) {
    return order != null
        && order.status() != OrderStatus.REJECTED
        && !(order.hasFillTotals() && order.hasOpenQuantity());
  }

  private static String describeUnstoredQuantities(OrderState order) {
    return "status: "
        + order.status().name().toLowerCase(Locale.ROOT)
        + (order.decimalOpenQuantity().signum() > 0
            ? "; open quantity: " + order.decimalOpenQuantity()
            : "")
        + "; not stored:"
        + (order.hasOpenQuantity() ? "" : " LeavesQty(151)")
        + (order.hasFillTotals() ? "" : " CumQty(14) AvgPx(6)");
  }

  private static String getAcceptanceText(FixRequest request, FixAnswer answer) {
    if (answer.isStatusUnknown) {
      return "this ClOrdID no longer names the order, so ask for its status with its OrderID(37)";
    }
    if (request.type != RequestType.STATUS_QUERY) {
      boolean isPending = answer.reason == Reason.PENDING && !isSuperseded(request, answer);
      if (request.type == RequestType.REPLACE) {
        return describeReplace(request, isPending);
      }
      return isPending ? "pending" : "";
    }
    if (answer.order == null) {
      return Reason.NOT_FOUND.toString();
    }
    return answer.order.status() == OrderStatus.REJECTED ? answer.order.decision().toString() : "";
  }

  static String describeReplace(FixRequest request, boolean isPending) {
    if (request.timeInForce.isEmpty()) {
      return isPending ? "pending" : "";
    }
    return (isPending ? "pending; " : "") + "the order keeps its TimeInForce(59)";
  }

  private void beginOrderReport(char type, FixRequest request, FixAnswer answer) {
    report.beginReport(type, answer.isDuplicate);
    report.addRequestIds(request);
    report.addOrderId(request, answer, answer.order != null || answer.isOrderExpired);
  }

  private void buildMassCancelReport(FixRequest request, FixAnswer answer) {
    report.beginReport(FIX44MsgTypes.OrderMassCancelReport, answer.isDuplicate);
    report.getFields().addText(FIX44Tags.ClOrdID, request.id);
    report.addOrderId(request, answer, !answer.isRejected());
    report.getFields().addCharacter(FIX44Tags.MassCancelRequestType, request.massCancelType);
    if (answer.isRejected()) {
      report
          .getFields()
          .addCharacter(
              FIX44Tags.MassCancelResponse, MassCancelResponseValues.CancelRequestRejected);
      report
          .getFields()
          .addText(FIX44Tags.MassCancelRejectReason, FixCodes.getMassCancelRejectReason(answer));
    } else {
      report
          .getFields()
          .addCharacter(FIX44Tags.MassCancelResponse, MassCancelResponseValues.CancelAllOrders);
    }
  }

  private void buildRequestReject(FixRequest request, FixAnswer answer) {
    buildBusinessReject(
        request.sequenceNumber,
        String.valueOf(request.type.messageType),
        FixCodes.getBusinessRejectReason(answer));
    report.getFields().addText(FIX44Tags.BusinessRejectRefID, request.id);
  }

  private void buildBusinessReject(long sequenceNumber, String messageType, int reason) {
    report.beginReport(FIX44MsgTypes.BusinessMessageReject, /* isRepeated= */ false);
    report.getFields().addNumber(FIX44Tags.RefSeqNum, sequenceNumber);
    report.getFields().addText(FIX44Tags.RefMsgType, messageType);
    report.getFields().addNumber(FIX44Tags.BusinessRejectReason, reason);
  }
}
