package dev.orderpipe.gateway.fix;

import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.util.UUID;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LeavesQty;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.fix44.ExecutionReport;
import quickfix.fix44.OrderCancelReject;

/** Builds the ExecutionReport or OrderCancelReject that answers a request. */
final class FixReports {
  private static final String NO_ORDER_ID = "NONE";

  private FixReports() {}

  static Message reportAnswer(FixRequest request, long account, Answer answer) {
    return switch (answer) {
      case Answer.Decided(Result result) -> reportDecision(request, account, result);
      case Answer.Undecided undecided -> reportPending(request, undecided);
    };
  }

  /** Rejects a request that the gateway did not submit because of {@code error}. */
  static Message reportInvalid(FixRequest request, RuntimeException error) {
    int orderRejectReason =
        switch (error) {
          case FixRequest.UnsupportedValueException _ ->
              OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC;
          case PermissionException _ -> OrdRejReason.UNKNOWN_ACCOUNT;
          default -> OrdRejReason.OTHER;
        };
    Message report =
        request.isCancel()
            ? rejectCancel(request, CxlRejReason.OTHER)
            : rejectOrder(request, generateExecId(), orderRejectReason);
    report.setString(Text.FIELD, error.getMessage());
    return report;
  }

  private static Message reportDecision(FixRequest request, long account, Result result) {
    String execId = result.getPartition() + "-" + result.getSequence();
    Message report;
    if (result.getOutcome() == Outcome.ACCEPTED) {
      report = reportAcceptance(request, execId, result.getTradingDay() + "-" + account + "-");
    } else {
      report =
          request.isCancel()
              ? rejectCancel(request, toCancelRejectReason(result.getReason()))
              : rejectOrder(request, execId, toOrderRejectReason(result.getReason()));
      report.setString(Text.FIELD, result.getReason().toString());
    }
    if (result.isDuplicate()) {
      report.getHeader().setBoolean(PossResend.FIELD, true);
    }
    return report;
  }

  private static Message reportAcceptance(FixRequest request, String execId, String orderIdPrefix) {
    Message source = request.message();
    Message report =
        createExecutionReport(
            request, execId, request.isCancel() ? OrdStatus.CANCELED : OrdStatus.NEW);
    int orderIdTag = request.isCancel() ? OrigClOrdID.FIELD : ClOrdID.FIELD;
    report.setString(
        OrderID.FIELD, orderIdPrefix + source.getOptionalString(orderIdTag).orElseThrow());
    if (request.isOrder()) {
      report.setString(LeavesQty.FIELD, source.getOptionalString(OrderQty.FIELD).orElseThrow());
    }
    return report;
  }

  /** A refusal is pending too, because an earlier attempt may have been accepted. */
  private static Message reportPending(FixRequest request, Answer.Undecided answer) {
    char status = request.isCancel() ? OrdStatus.PENDING_CANCEL : OrdStatus.PENDING_NEW;
    Message report = createExecutionReport(request, generateExecId(), status);
    report.setString(Text.FIELD, answer.outcome() + ": " + answer.reason());
    return report;
  }

  private static Message rejectOrder(FixRequest request, String execId, int reason) {
    Message report = createExecutionReport(request, execId, OrdStatus.REJECTED);
    report.setInt(OrdRejReason.FIELD, reason);
    return report;
  }

  private static Message rejectCancel(FixRequest request, int reason) {
    Message report = new OrderCancelReject();
    copyFields(request, report, Account.FIELD, ClOrdID.FIELD, OrigClOrdID.FIELD);
    report.setString(OrderID.FIELD, NO_ORDER_ID);
    report.setChar(OrdStatus.FIELD, OrdStatus.REJECTED);
    report.setChar(CxlRejResponseTo.FIELD, CxlRejResponseTo.ORDER_CANCEL_REQUEST);
    report.setInt(CxlRejReason.FIELD, reason);
    return report;
  }

  /** ExecType and OrdStatus have the same code for every {@code status} that is used here. */
  private static Message createExecutionReport(FixRequest request, String execId, char status) {
    Message report = new ExecutionReport();
    copyFields(request, report, Account.FIELD, ClOrdID.FIELD, OrigClOrdID.FIELD);
    copyFields(request, report, Symbol.FIELD, FixRequest.SIDE_TAG, OrderQty.FIELD, Price.FIELD);
    report.setString(OrderID.FIELD, NO_ORDER_ID);
    report.setString(ExecID.FIELD, execId);
    report.setChar(ExecType.FIELD, status);
    report.setChar(OrdStatus.FIELD, status);
    report.setInt(LeavesQty.FIELD, 0);
    report.setInt(CumQty.FIELD, 0);
    report.setInt(AvgPx.FIELD, 0);
    return report;
  }

  private static void copyFields(FixRequest request, Message report, int... tags) {
    for (int tag : tags) {
      request.message().getOptionalString(tag).ifPresent(value -> report.setString(tag, value));
    }
  }

  private static String generateExecId() {
    return UUID.randomUUID().toString();
  }

  private static int toOrderRejectReason(Reason reason) {
    return switch (reason) {
      case INSUFFICIENT_FUNDS, OVERFLOW, QUANTITY_LIMIT, VALUE_LIMIT, TOO_MANY_OPEN_ORDERS ->
          OrdRejReason.ORDER_EXCEEDS_LIMIT;
      case UNKNOWN_ACCOUNT -> OrdRejReason.UNKNOWN_ACCOUNT;
      case ID_CONFLICT -> OrdRejReason.DUPLICATE_ORDER;
      case DAY_CLOSED -> OrdRejReason.TOO_LATE_TO_ENTER;
      default -> OrdRejReason.OTHER;
    };
  }

  private static int toCancelRejectReason(Reason reason) {
    return switch (reason) {
      case UNKNOWN_ORDER -> CxlRejReason.UNKNOWN_ORDER;
      case ID_CONFLICT -> CxlRejReason.DUPLICATE_CLORDID_RECEIVED;
      case DAY_CLOSED -> CxlRejReason.TOO_LATE_TO_CANCEL;
      default -> CxlRejReason.OTHER;
    };
  }
}
