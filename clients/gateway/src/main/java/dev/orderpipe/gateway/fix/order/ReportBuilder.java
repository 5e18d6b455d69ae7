package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.Side;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Adds the groups of fields that several reports share. */
final class ReportBuilder {
  private static final int AVERAGE_PRICE_DECIMALS = 8;

  /** What FIX 4.4 prescribes where the required Symbol(55) has no value. */
  private static final String NO_SYMBOL = "[N/A]";

  private final StringBuilder scratchText = new StringBuilder();

  /** FIX requires the quantities, so Text(58) names those whose 0 is only a placeholder. */
  private final StringBuilder placeholderNames = new StringBuilder();

  /** A restored cluster reuses sequence numbers, but has a new ID. */
  private final String execIdSuffix;

  private @Nullable SessionOutput output;
  private @Nullable PendingRequest pending;
  private @Nullable FIXMessage message;

  ReportBuilder(long clusterId) {
    execIdSuffix = "-%016x".formatted(clusterId);
  }

  void setRequest(PendingRequest pending, SessionOutput output) {
    this.output = output;
    this.pending = pending;
  }

  void beginReport(char type, boolean isRepeated) {
    message = Objects.requireNonNull(output).beginReport(type, Objects.requireNonNull(pending));
    placeholderNames.setLength(0);
    if (isRepeated) {
      addField(FIX44Tags.PossResend).setBoolean(true);
    }
  }

  FIXValue addField(int tag) {
    return Objects.requireNonNull(message).addField(tag);
  }

  /** Omits an empty {@code text}. */
  void addText(int tag, CharSequence text) {
    if (!text.isEmpty()) {
      addField(tag).setString(text);
    }
  }

  void addRequestIds(FixRequest request) {
    addText(FIX44Tags.Account, request.accountText);
    addText(FIX44Tags.ClOrdID, request.id);
    addText(FIX44Tags.OrigClOrdID, request.originalId);
    addText(FIX44Tags.OrdStatusReqID, request.statusRequestId);
  }

  void addOrderId(FixRequest request, FixAnswer answer, boolean orderExists) {
    scratchText.setLength(0);
    addText(
        FIX44Tags.OrderID,
        orderExists && !isOrderDayUnknown(request, answer)
            ? OrderIds.appendOrderId(
                scratchText, answer.orderDay, request.account, request.getOrderClOrdId())
            : FixRequest.NO_ORDER_ID);
  }

  /** A cancel's own date may be that of a later order with the same ClOrdID. */
  private static boolean isOrderDayUnknown(FixRequest request, FixAnswer answer) {
    return answer.isOrderExpired && request.type == RequestType.CANCEL && request.orderDay == 0;
  }

  void addExecId(FixAnswer answer) {
    scratchText.setLength(0);
    boolean isDecision = answer.error == null && answer.pendingText == null;
    addText(
        FIX44Tags.ExecID,
        isDecision
            ? scratchText
                .append(answer.partition)
                .append('-')
                .append(answer.sequence)
                .append(execIdSuffix)
            : UUID.randomUUID().toString());
  }

  void addStatus(char execType, char orderStatus) {
    addField(FIX44Tags.ExecType).setChar(execType);
    addField(FIX44Tags.OrdStatus).setChar(orderStatus);
  }

  /** Repeats the request's description of the order. */
  void addRequestedOrder(FixRequest request) {
    addText(FIX44Tags.Symbol, request.symbol);
    addField(FIX44Tags.Side).setChar(request.side);
    addNumber(FIX44Tags.OrderQty, request.quantity);
    addNumber(FIX44Tags.Price, request.price);
  }

  /** Omits a malformed {@code text}, for which a validating engine would discard the report. */
  private void addNumber(int tag, CharSequence text) {
    if (isFixFloat(text)) {
      addText(tag, text);
    }
  }

  private static boolean isFixFloat(CharSequence text) {
    int start = !text.isEmpty() && text.charAt(0) == '-' ? 1 : 0;
    int pointCount = 0;
    for (int index = start; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '.') {
        pointCount++;
      } else if (character < '0' || character > '9') {
        return false;
      }
    }
    return pointCount <= 1 && text.length() > start + pointCount;
  }

  /**
   * Describes the order that the report names. The cluster keeps its fields only while it is open.
   */
  void addRecordedOrder(FixRequest request, @Nullable OrderState order) {
    if (order == null) {
      addRequestedOrder(request);
    } else if (order.symbol() == null) {
      addUndisclosedOrder();
    } else {
      addText(FIX44Tags.Symbol, order.symbol());
      addField(FIX44Tags.Side).setChar(order.side() == Side.BUY ? SideValues.Buy : SideValues.Sell);
      if (order.hasFillTotals()) {
        addField(FIX44Tags.OrderQty).setInt(order.openQuantity() + order.filledQuantity());
      }
      addText(FIX44Tags.Price, Money.format(order.price()));
    }
  }

  void addUndisclosedOrder() {
    addText(FIX44Tags.Symbol, NO_SYMBOL);
    addField(FIX44Tags.Side).setChar(SideValues.Undisclosed);
  }

  void addRecordedQuantities(FixAnswer answer) {
    addField(FIX44Tags.LeavesQty).setInt(answer.order == null ? 0 : answer.order.openQuantity());
    if (answer.order != null && !answer.order.hasOpenQuantity()) {
      placeholderNames.append(" LeavesQty(151)");
    }
    addFillTotals(answer);
  }

  void addFillTotals(FixAnswer answer) {
    if (answer.filledQuantity == Result.NOT_STORED) {
      placeholderNames.append(" CumQty(14) AvgPx(6)");
    }
    if (answer.filledQuantity <= 0) {
      addField(FIX44Tags.CumQty).setInt(0);
      addField(FIX44Tags.AvgPx).setInt(0);
      return;
    }
    BigDecimal averagePrice =
        Money.toDecimal(answer.filledValue)
            .divide(
                BigDecimal.valueOf(answer.filledQuantity),
                AVERAGE_PRICE_DECIMALS,
                RoundingMode.HALF_EVEN);
    addField(FIX44Tags.CumQty).setInt(answer.filledQuantity);
    addText(FIX44Tags.AvgPx, averagePrice.stripTrailingZeros().toPlainString());
  }

  /** Adds Text(58), after the quantities. {@code cause} may be empty. */
  void addExplanation(String cause) {
    scratchText.setLength(0);
    scratchText.append(cause);
    if (!placeholderNames.isEmpty()) {
      scratchText
          .append(cause.isEmpty() ? "" : "; ")
          .append("not stored:")
          .append(placeholderNames);
    }
    addText(FIX44Tags.Text, scratchText);
  }
}
