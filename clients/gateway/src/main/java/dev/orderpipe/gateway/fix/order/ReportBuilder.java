package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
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

  private final FieldValue scratchText = new FieldValue();

  /** FIX requires the quantities, so Text(58) names those whose 0 is only a placeholder. */
  private final FieldValue placeholderNames = new FieldValue();

  /** A restored cluster reuses sequence numbers, but has a new ID. */
  private final FieldValue execIdSuffix;

  private @Nullable SessionOutput output;
  private @Nullable PendingRequest pending;
  private @Nullable MessageWriter message;

  ReportBuilder(long clusterId) {
    execIdSuffix = new FieldValue().appendText("-%016x".formatted(clusterId));
  }

  void setRequest(PendingRequest pending, SessionOutput output) {
    this.output = output;
    this.pending = pending;
  }

  void beginReport(char type, boolean isRepeated) {
    message = Objects.requireNonNull(output).beginReport(type, Objects.requireNonNull(pending));
    placeholderNames.clear();
    if (isRepeated) {
      getFields().addFlag(FIX44Tags.PossResend);
    }
  }

  MessageWriter getFields() {
    return Objects.requireNonNull(message);
  }

  void addRequestIds(FixRequest request) {
    getFields().addText(FIX44Tags.Account, request.accountText);
    getFields().addText(FIX44Tags.ClOrdID, request.id);
    getFields().addText(FIX44Tags.OrigClOrdID, request.originalId);
    getFields().addText(FIX44Tags.OrdStatusReqID, request.statusRequestId);
  }

  void addOrderId(FixRequest request, FixAnswer answer, boolean orderExists) {
    scratchText.clear();
    getFields()
        .addText(
            FIX44Tags.OrderID,
            orderExists && !isOrderDayUnknown(request, answer)
                ? OrderIds.appendOrderId(
                    scratchText,
                    request.orderDay == 0 ? answer.orderDay : request.orderDay,
                    request.account,
                    request.getOrderClOrdId())
                : scratchText.appendText(FixRequest.NO_ORDER_ID));
  }

  /** A cancel's own date may be that of a later order with the same ClOrdID. */
  private static boolean isOrderDayUnknown(FixRequest request, FixAnswer answer) {
    return answer.isOrderExpired && request.type == RequestType.CANCEL && request.orderDay == 0;
  }

  void addExecId(FixAnswer answer) {
    scratchText.clear();
    boolean isDecision = answer.error == null && answer.pendingText == null;
    getFields()
        .addText(
            FIX44Tags.ExecID,
            isDecision
                ? scratchText
                    .appendNumber(answer.partition)
                    .appendCharacter('-')
                    .appendNumber(answer.sequence)
                    .appendText(execIdSuffix)
                : scratchText.appendText(UUID.randomUUID().toString()));
  }

  void addStatus(char execType, char orderStatus) {
    getFields().addExecutionStatus(execType, orderStatus);
  }

  /** Repeats the request's description of the order. */
  void addRequestedOrder(FixRequest request) {
    getFields().addText(FIX44Tags.Symbol, request.symbol);
    getFields().addCharacter(FIX44Tags.Side, request.side);
    addDecimal(FIX44Tags.OrderQty, request.quantity);
    addDecimal(FIX44Tags.Price, request.price);
  }

  /** Omits a malformed {@code text}, for which a validating engine would discard the report. */
  private void addDecimal(int tag, FieldValue text) {
    if (isFixFloat(text)) {
      getFields().addText(tag, text);
    }
  }

  private static boolean isFixFloat(FieldValue text) {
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
      getFields().addText(FIX44Tags.Symbol, order.symbol());
      getFields()
          .addCharacter(
              FIX44Tags.Side, order.side() == Side.BUY ? SideValues.Buy : SideValues.Sell);
      if (order.hasFillTotals()) {
        getFields().addNumber(FIX44Tags.OrderQty, order.openQuantity() + order.filledQuantity());
      }
      getFields().addText(FIX44Tags.Price, Money.format(order.price()));
    }
  }

  void addUndisclosedOrder() {
    getFields().addText(FIX44Tags.Symbol, NO_SYMBOL);
    getFields().addCharacter(FIX44Tags.Side, SideValues.Undisclosed);
  }

  void addRecordedQuantities(FixAnswer answer) {
    getFields()
        .addNumber(FIX44Tags.LeavesQty, answer.order == null ? 0 : answer.order.openQuantity());
    if (answer.order != null && !answer.order.hasOpenQuantity()) {
      placeholderNames.appendText(" LeavesQty(151)");
    }
    addFillTotals(answer);
  }

  void addFillTotals(FixAnswer answer) {
    if (answer.filledQuantity == Result.NOT_STORED) {
      placeholderNames.appendText(" CumQty(14) AvgPx(6)");
    }
    if (answer.filledQuantity <= 0) {
      getFields().addNumber(FIX44Tags.CumQty, 0);
      getFields().addNumber(FIX44Tags.AvgPx, 0);
      return;
    }
    BigDecimal averagePrice =
        Money.toDecimal(answer.filledValue)
            .divide(
                BigDecimal.valueOf(answer.filledQuantity),
                AVERAGE_PRICE_DECIMALS,
                RoundingMode.HALF_EVEN);
    getFields().addNumber(FIX44Tags.CumQty, answer.filledQuantity);
    getFields().addText(FIX44Tags.AvgPx, averagePrice.stripTrailingZeros().toPlainString());
  }

  /** Adds Text(58), after the quantities. {@code cause} may be empty. */
  void addExplanation(String cause) {
    scratchText.clear();
    scratchText.appendText(cause);
    if (!placeholderNames.isEmpty()) {
      scratchText
          .appendText(cause.isEmpty() ? "" : "; ")
          .appendText("not stored:")
          .appendText(placeholderNames);
    }
    getFields().addText(FIX44Tags.Text, scratchText);
  }
}
