package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejResponseToValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PartyIDSourceValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PartyRoleValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.events.OrderChange;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.events.Subscription;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Sends the reports of an {@link OrderEvent}: of its change, or of its order's state. */
final class EventWriter {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  private static final int CLIENT_ID_OF_FIX_42 = 109;

  private final FieldValue text = new FieldValue();
  private final FieldValue accountText = new FieldValue();
  private final FieldValue idText = new FieldValue();
  private final FieldValue timeText = new FieldValue();
  private final ExecIds execIds = new ExecIds();
  private final Pipeline pipeline;
  private long timeMillis;

  EventWriter(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  /** {@code request} is the viewer's unanswered one that has caused the event, if any. */
  void sendChange(
      OrderEvent event,
      Subscription viewer,
      @Nullable FixRequest request,
      ReplyRoute route,
      SessionOutput output) {
    boolean hasOwnCancel = event.hasCancel() && event.cancelClientHash == viewer.getClientHash();
    boolean hasOwnReplace =
        event.hasReplaceRequest() && event.replaceClientHash == viewer.getClientHash();
    OrderChange change = event.change;
    if ((viewer.coversOrder(event.clientHash, event.account)
            || event.answersRequestOf(viewer.getClientHash()))
        && !(change == OrderChange.CANCEL_REJECTED && hasOwnCancel)
        && !(change == OrderChange.REPLACE_REJECTED && hasOwnReplace)) {
      MessageWriter report = output.beginReport(FIX44MsgTypes.ExecutionReport, route);
      addChangeIds(report, event, viewer, request);
      addExecution(report, event);
      addOrder(report, event, viewer);
      report.addText(FIX44Tags.Text, describeChange(event, viewer, request));
      output.sendMessage();
    }
    // A request that was pending gets its final report, also if its order has closed first.
    if (hasOwnCancel && !event.isCancelPending() && change != OrderChange.CANCELLED) {
      sendCancelReject(event, event.cancelId, /* isReplace= */ false, route, output);
    }
    if (event.supersededClientHash == viewer.getClientHash()) {
      sendCancelReject(event, event.detailId, /* isReplace= */ false, route, output);
    }
    if (hasOwnReplace && !event.isReplacePending() && change != OrderChange.REPLACED) {
      sendCancelReject(event, event.pendingReplaceId, /* isReplace= */ true, route, output);
    }
  }

  /** Adds the fields of an Order Status report. */
  void addState(MessageWriter report, OrderEvent order, Subscription viewer) {
    addOrderIds(report, order, null);
    TextField pendingId = order.isCancelPending() ? order.cancelId : order.pendingReplaceId;
    boolean isPending =
        order.isCancelPending()
            ? order.cancelClientHash == order.clientHash
            : order.isReplacePending();
    addClOrdIds(report, isPending ? pendingId : null, order.getCurrentId());
    report.addNumber(FIX44Tags.ExecID, 0);
    report.addExecutionStatus(ExecTypeValues.OrderStatus, getOrderStatus(order));
    addOrder(report, order, viewer);
  }

  private void addChangeIds(
      MessageWriter report, OrderEvent event, Subscription viewer, @Nullable FixRequest request) {
    addOrderIds(report, event, request);
    if (request != null) {
      report
          .addText(FIX44Tags.ClOrdID, request.id)
          .addText(FIX44Tags.OrigClOrdID, request.originalId);
      return;
    }
    long requesterHash = viewer.isDropCopy() ? event.clientHash : viewer.getClientHash();
    boolean answersCancel = event.hasCancel() && event.cancelClientHash == requesterHash;
    switch (event.change) {
      case REPLACED -> addClOrdIds(report, event.replaceId, event.detailId);
      case PENDING_REPLACE -> addClOrdIds(report, event.pendingReplaceId, event.getCurrentId());
      case PENDING_CANCEL, CANCELLED ->
          addClOrdIds(report, answersCancel ? event.cancelId : null, event.getCurrentId());
      default -> addClOrdIds(report, null, event.getCurrentId());
    }
  }

  private void addClOrdIds(MessageWriter report, @Nullable TextField requestId, TextField orderId) {
    if (requestId != null) {
      addText(report, FIX44Tags.ClOrdID, requestId);
    }
    addText(report, requestId == null ? FIX44Tags.ClOrdID : FIX44Tags.OrigClOrdID, orderId);
  }

  private void addOrderIds(MessageWriter report, OrderEvent order, @Nullable FixRequest request) {
    accountText.clear().appendText(AccountIds.format(order.account));
    report.addText(
        FIX44Tags.Account,
        request == null || request.accountText.isEmpty() ? accountText : request.accountText);
    text.clear();
    if (order.decision.outcome() == Outcome.ACCEPTED) {
      int day = TradingDays.fromEpochDay(order.day);
      OrderId.appendOrderId(
          text, day, order.account, accountText, idText.clear().appendText(order.id));
    } else {
      text.appendText(OrderId.NONE);
    }
    report.addText(FIX44Tags.OrderID, text);
  }

  private void addExecution(MessageWriter report, OrderEvent event) {
    long orderSequence = event.isBulk() ? event.orderSequence : 0;
    addExecId(report, FIX44Tags.ExecID, event.partition, event.sequence, orderSequence);
    report.addExecutionStatus(getExecType(event.change), getOrderStatus(event));
    if (event.bustedSequence != 0) {
      addExecId(report, FIX44Tags.ExecRefID, event.bustedPartition, event.bustedSequence, 0);
    }
    if (event.change == OrderChange.FILL || event.change == OrderChange.BUST) {
      addText(report, FIX44Tags.SecondaryExecID, event.detailId);
      report.addText(FIX44Tags.LastQty, Quantities.format(event.lastQuantity));
      report.addText(FIX44Tags.LastPx, Prices.format(event.lastPrice));
    }
  }

  private void addExecId(
      MessageWriter report, int tag, int partition, long sequence, long orderSequence) {
    long historyId = pipeline.findHistoryId(partition, sequence);
    report.addText(
        tag, execIds.appendExecId(text.clear(), partition, sequence, historyId, orderSequence));
  }

  private void addOrder(MessageWriter report, OrderEvent order, Subscription viewer) {
    addText(report, FIX44Tags.Symbol, order.symbol);
    report.addCharacter(FIX44Tags.Side, FixCodes.getSideCode(Side.get((short) order.sideCode)));
    report.addText(FIX44Tags.OrderQty, Quantities.format(order.quantity));
    report.addCharacter(
        FIX44Tags.OrdType, order.price == 0 ? OrdTypeValues.Market : OrdTypeValues.Limit);
    report.addText(FIX44Tags.Price, order.price == 0 ? "" : Prices.format(order.price));
    report.addCharacter(FIX44Tags.TimeInForce, FixCodes.getTimeInForceCode(order.timeInForce));
    report.addDecimal(FIX44Tags.LeavesQty, order.computeOpenQuantity());
    report.addDecimal(FIX44Tags.CumQty, order.filledQuantity);
    report.addDecimal(FIX44Tags.AvgPx, order.computeAveragePrice());
    if (order.timeMicros / 1000 != timeMillis || timeText.isEmpty()) {
      timeMillis = order.timeMicros / 1000;
      timeText.clear().appendText(TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis)));
    }
    report.addText(FIX44Tags.TransactTime, timeText);
    if (order.closure == OrderEvent.Closure.REJECTED) {
      report.addNumber(FIX44Tags.OrdRejReason, FixCodes.getOrderRejectReason(order.decision));
    }
    if (viewer.isDropCopy()) {
      addOwner(report, order);
    }
  }

  private void addOwner(MessageWriter report, OrderEvent order) {
    report.addFlag(FIX44Tags.CopyMsgIndicator);
    if (report.isFix42()) {
      addText(report, CLIENT_ID_OF_FIX_42, order.client);
    } else if (order.client.getLength() > 0) {
      addText(report.addNumber(FIX44Tags.NoPartyIDs, 1), FIX44Tags.PartyID, order.client);
      report.addCharacter(FIX44Tags.PartyIDSource, PartyIDSourceValues.Proprietary);
      report.addNumber(FIX44Tags.PartyRole, PartyRoleValues.ClientID);
    }
  }

  private void sendCancelReject(
      OrderEvent event, TextField id, boolean isReplace, ReplyRoute route, SessionOutput output) {
    boolean isRejectedByVenue =
        event.change == (isReplace ? OrderChange.REPLACE_REJECTED : OrderChange.CANCEL_REJECTED);
    MessageWriter reject = output.beginReport(FIX44MsgTypes.OrderCancelReject, route);
    addOrderIds(reject, event, null);
    addClOrdIds(reject, id, event.getCurrentId());
    reject.addCharacter(FIX44Tags.OrdStatus, getOrderStatus(event));
    reject.addCharacter(
        FIX44Tags.CxlRejResponseTo,
        isReplace
            ? CxlRejResponseToValues.OrderCancelReplaceRequest
            : CxlRejResponseToValues.OrderCancelRequest);
    reject.addNumber(
        FIX44Tags.CxlRejReason,
        isRejectedByVenue ? CxlRejReasonValues.BrokerCredit : CxlRejReasonValues.TooLateToCancel);
    reject.addText(FIX44Tags.Text, isRejectedByVenue ? "venue_reject" : "the order has closed");
    output.sendMessage();
  }

  private void addText(MessageWriter report, int tag, TextField value) {
    report.addText(tag, text.clear().appendText(value));
  }

  /** Names the reason of a request, or the type of a record that no client has sent. */
  private static String describeChange(
      OrderEvent event, Subscription viewer, @Nullable FixRequest request) {
    if (request != null && request.type == RequestType.REPLACE) {
      return ReportWriter.describeReplace(request, event.reason == Reason.PENDING);
    }
    if (event.change == OrderChange.UNMATCHED_TRADE) {
      return describeUnmatchedTrade(event);
    }
    if (event.cause == RecordType.CANCEL
        && event.cancelClientHash != event.clientHash
        && event.cancelClientHash != viewer.getClientHash()) {
      return DisconnectCanceller.isOwnCancel(event) ? "cancel_on_disconnect" : "cancel_by_other";
    }
    return switch (event.cause) {
      case ORDER, CANCEL, REPLACE, FILL, BUST ->
          event.reason == Reason.OK ? "" : event.reason.toString();
      default -> event.cause.name().toLowerCase(Locale.ROOT);
    };
  }

  /**
   * The trade's values are only in this text, because an engine would add LastQty(32) to the order.
   */
  private static String describeUnmatchedTrade(OrderEvent event) {
    return "unmatched_trade: %s %s has side=%s symbol=%s quantity=%s price=%s"
        .formatted(
            event.cause.name().toLowerCase(Locale.ROOT),
            event.detailId,
            event.lastSideCode == 0
                ? ""
                : Side.get((short) event.lastSideCode).name().toLowerCase(Locale.ROOT),
            event.lastSymbol,
            Quantities.format(event.lastQuantity),
            Prices.format(event.lastPrice));
  }

  private static char getExecType(OrderChange change) {
    return switch (change) {
      case NEW -> ExecTypeValues.New;
      case REJECTED -> ExecTypeValues.Rejected;
      case FILL -> ExecTypeValues.Trade;
      case BUST -> ExecTypeValues.TradeCancel;
      case PENDING_CANCEL -> ExecTypeValues.PendingCancel;
      case PENDING_REPLACE -> ExecTypeValues.PendingReplace;
      case CANCELLED -> ExecTypeValues.Canceled;
      case EXPIRED -> ExecTypeValues.Expired;
      case REPLACED -> ExecTypeValues.Replaced;
      case CANCEL_REJECTED, REPLACE_REJECTED, UNMATCHED_TRADE, NONE -> ExecTypeValues.Restated;
    };
  }

  private static char getOrderStatus(OrderEvent order) {
    return order.closure == OrderEvent.Closure.EXPIRED
        ? OrdStatusValues.Expired
        : FixCodes.getOrderStatus(order.getStatus());
  }
}
