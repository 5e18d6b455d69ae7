package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassStatusReqTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.events.EventCursor;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.Reason;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers an OrderMassStatusRequest from the gateway's book, with the state that the events so far
 * have given each order, as fast as the client reads. An empty report ends the list.
 */
final class MassStatus {
  static final String MESSAGE_TYPE = "AF";

  /** FIX 4.2 lacks that message, so an OrderStatusRequest with this OrderID(37) stands for it. */
  private static final String ALL_ORDERS_ID = "*";

  private static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_REPORTS_PER_STEP = 256;

  private final PendingRequest pending;
  private final ReplyRoute route;
  private final long sequenceNumber;
  private final String messageType;
  private final String requestId;
  private final long startDeadlineNs;

  // What the request selects. Each is 0 or empty for all.
  private final long account;
  private final String symbol;
  private final int sideCode;

  /** The list has every decision before it. */
  private final Barrier barrier;

  private @Nullable EventCursor cursor;
  private long reportCount;
  private boolean isFinished;

  /**
   * Reads {@code message}.
   *
   * @throws IllegalArgumentException if it selects orders in an unsupported way
   * @throws PermissionException if {@code client} may not use its account
   */
  MassStatus(
      InboundMessage message, Client client, PendingRequest pending, Barrier barrier, long nowNs) {
    this.pending = pending;
    this.barrier = barrier;
    route = pending.getRoute();
    startDeadlineNs = nowNs + START_TIMEOUT_NS;
    sequenceNumber = message.getUnsignedLong(FIX44Tags.MsgSeqNum);
    messageType = message.getTypeText().toString();
    boolean isMassRequest = messageType.equals(MESSAGE_TYPE);
    requestId =
        message.getValue(isMassRequest ? FIX44Tags.MassStatusReqID : FIX44Tags.ClOrdID).toString();
    long type = isMassRequest ? message.getUnsignedLong(FIX44Tags.MassStatusReqType) : 0;
    boolean selectsSymbol = type == MassStatusReqTypeValues.StatusForOrdersForASecurity;
    if (isMassRequest && !selectsSymbol && type != MassStatusReqTypeValues.StatusForAllOrders) {
      throw new UnsupportedFieldException(
          FIX44Tags.MassStatusReqType, String.valueOf(type), "1 (a security), 7 (all orders)");
    }
    symbol = selectsSymbol ? message.getValue(FIX44Tags.Symbol).toString() : "";
    sideCode =
        isMassRequest && message.findValue(FIX44Tags.Side) != null
            ? FixCodes.findSide(message.getCode(FIX44Tags.Side, FixRequest.FIX_SIDES)).value()
            : 0;
    FieldValue accountText = message.findValue(FIX44Tags.Account);
    account =
        accountText == null
            ? 0
            : client
                .permissions()
                .checkAccount(FieldParser.parseAccount("Account(1)", accountText));
  }

  static boolean isRequestedBy(InboundMessage message) {
    if (message.getType() != FIX44MsgTypes.OrderStatusRequest) {
      return message.getTypeText().contentEquals(MESSAGE_TYPE);
    }
    FieldValue orderId = message.findValue(FIX44Tags.OrderID);
    return orderId != null && orderId.contentEquals(ALL_ORDERS_ID);
  }

  boolean isFinished() {
    return isFinished;
  }

  void finish() {
    isFinished = true;
    pending.finish();
  }

  /** Returns false if it must wait. */
  boolean runStep(ClientReports client, ReportRouter router) {
    if (cursor == null && barrier.isPassedBy(client::hasPassed) && client.hasHistory()) {
      cursor = router.events.createCursor().seekOldest();
    }
    if (cursor == null) {
      return rejectIfOverdue(client, router);
    }
    for (int count = 0; count < MAX_REPORTS_PER_STEP; count++) {
      OrderEvent order = cursor.nextState(router.getOffset(), client.subscription);
      if (order == null) {
        break;
      }
      if (isSelected(order) && client.client.permissions().accounts().contains(order.account)) {
        MessageWriter report = beginReport(client.output);
        router.eventWriter.addState(report, order, client.subscription);
        report.addText(
            FIX44Tags.Text, order.decision == Reason.OK ? "" : order.decision.toString());
        client.output.sendMessage();
        reportCount++;
      }
    }
    if (cursor.getOffset() >= router.getOffset()) {
      sendEndOfList(client.output);
      finish();
    }
    return true;
  }

  private boolean rejectIfOverdue(ClientReports client, ReportRouter router) {
    if (router.getNowNs() < startDeadlineNs) {
      return false;
    }
    String cause =
        client.hasHistory()
            ? "unavailable: the cluster's order events do not reach this gateway; ask again"
            : "unavailable: this gateway is still reading the history of your orders; ask again";
    router.answerWriter.sendBusinessReject(
        new ReportWriter.Reference(sequenceNumber, messageType, requestId),
        BusinessRejectReasonValues.ApplicationNotAvailable,
        cause,
        route,
        client.output);
    finish();
    return true;
  }

  private boolean isSelected(OrderEvent order) {
    return (account == 0 || order.account == account)
        && (sideCode == 0 || order.sideCode == sideCode)
        && (symbol.isEmpty() || symbol.equals(order.symbol.toString()));
  }

  private MessageWriter beginReport(SessionOutput output) {
    return output
        .beginReport(FIX44MsgTypes.ExecutionReport, route)
        .addText(FIX44Tags.MassStatusReqID, requestId);
  }

  /** The last order is not known in advance, because the list follows concurrent changes. */
  private void sendEndOfList(SessionOutput output) {
    MessageWriter report = beginReport(output);
    report.addText(FIX44Tags.OrderID, OrderId.NONE).addNumber(FIX44Tags.ExecID, 0);
    report.addExecutionStatus(ExecTypeValues.OrderStatus, OrdStatusValues.Rejected);
    report.addText(FIX44Tags.Symbol, ReportBuilder.NO_SYMBOL);
    report.addCharacter(FIX44Tags.Side, SideValues.Undisclosed);
    report
        .addNumber(FIX44Tags.LeavesQty, 0)
        .addNumber(FIX44Tags.CumQty, 0)
        .addNumber(FIX44Tags.AvgPx, 0);
    report.addNumber(FIX44Tags.TotNumReports, reportCount).addFlag(FIX44Tags.LastRptRequested);
    report.addText(FIX44Tags.Text, "end of " + reportCount + " status reports");
    output.sendMessage();
  }
}
