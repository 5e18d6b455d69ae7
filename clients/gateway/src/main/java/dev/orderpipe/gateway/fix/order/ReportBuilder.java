package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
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
  static final String NO_SYMBOL = "[N/A]";

  private final FieldValue scratchText = new FieldValue();

  /** FIX requires the quantities, so Text(58) names those whose 0 is only a placeholder. */
  private final FieldValue placeholderNames = new FieldValue();

  private final ExecIds execIds = new ExecIds();

  private @Nullable SessionOutput output;
  private ReplyRoute route = ReplyRoute.NONE;
  private @Nullable MessageWriter message;

  void setDestination(ReplyRoute route, SessionOutput output) {
    this.output = output;
    this.route = route;
  }

  void beginReport(char type, boolean isRepeated) {
    message = Objects.requireNonNull(output).beginReport(type, route);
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
    if (orderExists && request.orderId.isParsed()) {
      scratchText.appendText(request.orderId.text);
    } else if (orderExists && !isOrderIdUnknown(request, answer)) {
      OrderId.appendOrderId(
          scratchText,
          answer.orderDay,
          request.account,
          request.accountText,
          request.getOrderClOrdId());
    } else {
      scratchText.appendText(OrderId.NONE);
    }
    getFields().addText(FIX44Tags.OrderID, scratchText);
  }

  /** The cluster keeps no ID as text, and the request's own date may be that of another order. */
  private static boolean isOrderIdUnknown(FixRequest request, FixAnswer answer) {
    return answer.isNamedByReplace
        || (answer.isAccepted() && answer.isStatusUnknown)
        || (answer.isOrderExpired && request.type.changesOrder());
  }

  void addExecId(FixAnswer answer) {
    scratchText.clear();
    getFields()
        .addText(
            FIX44Tags.ExecID,
            answer.isDecision()
                ? execIds.appendExecId(
                    scratchText, answer.partition, answer.sequence, answer.historyId, 0)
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
    if (request.orderType.contentEquals("1")) {
      getFields().addCharacter(FIX44Tags.OrdType, OrdTypeValues.Market);
    }
    if (request.type == RequestType.ORDER
        && (request.timeInForce.contentEquals("1") || request.timeInForce.contentEquals("3"))) {
      getFields().addText(FIX44Tags.TimeInForce, request.timeInForce);
    }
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
  void addRecordedOrder(FixRequest request, FixAnswer answer) {
    OrderState order = answer.order;
    if (order == null) {
      addRequestedOrder(request);
    } else if (order.symbol() == null) {
      addUndisclosedOrder();
    } else {
      getFields().addText(FIX44Tags.Symbol, order.symbol());
      getFields()
          .addCharacter(
              FIX44Tags.Side,
              FixCodes.getSideCode(Objects.requireNonNullElse(order.side(), Side.NULL_VAL)));
      addTerms(answer);
      if (order.timeInForce() != null) {
        getFields()
            .addCharacter(FIX44Tags.TimeInForce, FixCodes.getTimeInForceCode(order.timeInForce()));
      }
    }
  }

  /** Describes the order of an accepted cancel or replace, whose symbol and side have matched. */
  void addChangedOrder(FixRequest request, FixAnswer answer) {
    getFields().addText(FIX44Tags.Symbol, request.symbol);
    getFields().addCharacter(FIX44Tags.Side, request.side);
    addTerms(answer);
  }

  /** Adds OrderQty(38) and any limit. */
  private void addTerms(FixAnswer answer) {
    if (answer.filledQuantity == 0) {
      addQuantity(FIX44Tags.OrderQty, answer.openQuantity);
    } else if (answer.filledQuantity != Result.NOT_STORED) {
      addDecimal(
          FIX44Tags.OrderQty,
          Quantities.toDecimal(answer.openQuantity)
              .add(Quantities.toDecimal(answer.filledQuantity)));
    }
    addPrice(answer.price);
  }

  /** Adds the same of an unchanged order that a cancel has closed, if they are known. */
  void addCancelledTerms(FixAnswer answer) {
    if (answer.cancelledQuantity != 0) {
      addQuantity(FIX44Tags.OrderQty, answer.cancelledQuantity);
      addPrice(answer.cancelledPrice);
    }
  }

  private void addPrice(long price) {
    if (price < 0) {
      getFields().addText(FIX44Tags.Price, Prices.format(price));
    } else if (price > 0) {
      getFields()
          .addText(FIX44Tags.Price, scratchText.clear().appendDecimal(price, Money.DECIMALS));
    }
  }

  private void addQuantity(int tag, long quantity) {
    if (quantity < 0) {
      getFields().addText(tag, Quantities.format(quantity));
    } else {
      getFields().addNumber(tag, quantity);
    }
  }

  void addUndisclosedOrder() {
    getFields().addText(FIX44Tags.Symbol, NO_SYMBOL);
    getFields().addCharacter(FIX44Tags.Side, SideValues.Undisclosed);
  }

  void addRecordedQuantities(FixAnswer answer) {
    addQuantity(FIX44Tags.LeavesQty, answer.openQuantity);
    if (answer.order != null && !answer.order.hasOpenQuantity()) {
      placeholderNames.appendText(" LeavesQty(151)");
    }
    addFillTotals(answer);
  }

  void addFillTotals(FixAnswer answer) {
    if (answer.filledQuantity == Result.NOT_STORED) {
      placeholderNames.appendText(" CumQty(14) AvgPx(6)");
    }
    if (answer.filledQuantity == 0 || answer.filledQuantity == Result.NOT_STORED) {
      getFields().addNumber(FIX44Tags.CumQty, 0);
      getFields().addNumber(FIX44Tags.AvgPx, 0);
      return;
    }
    BigDecimal filledQuantity = Quantities.toDecimal(answer.filledQuantity);
    addDecimal(FIX44Tags.CumQty, filledQuantity);
    addDecimal(
        FIX44Tags.AvgPx,
        Prices.toDecimal(answer.filledValue)
            .divide(filledQuantity, AVERAGE_PRICE_DECIMALS, RoundingMode.HALF_EVEN));
  }

  private void addDecimal(int tag, BigDecimal number) {
    getFields().addDecimal(tag, number);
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
