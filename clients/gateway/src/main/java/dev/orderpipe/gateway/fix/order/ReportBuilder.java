package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.OrderState;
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

  private final StringBuilder scratchText = new StringBuilder();
  private final SessionOutput output;
  private @Nullable FIXMessage message;

  ReportBuilder(SessionOutput output) {
    this.output = output;
  }

  void beginReport(char type, boolean isRepeated) {
    message = output.beginMessage(type);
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
  }

  void addOrderId(FixRequest request, FixAnswer answer, boolean orderExists) {
    scratchText.setLength(0);
    addText(
        FIX44Tags.OrderID,
        orderExists
            ? OrderIds.appendOrderId(
                scratchText, answer.tradingDay, request.account, request.getOrderClOrdId())
            : FixRequest.NO_ORDER_ID);
  }

  void addExecId(FixAnswer answer) {
    scratchText.setLength(0);
    boolean isDecision = answer.error == null && answer.pendingText == null;
    addText(
        FIX44Tags.ExecID,
        isDecision
            ? scratchText.append(answer.partition).append('-').append(answer.sequence)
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
    addText(FIX44Tags.OrderQty, request.quantity);
    addText(FIX44Tags.Price, request.price);
  }

  /** The cluster keeps symbol, side and price only while an order is open. */
  void addRecordedOrder(FixRequest request, @Nullable OrderState order) {
    if (order == null || order.symbol() == null) {
      addRequestedOrder(request);
    } else {
      addText(FIX44Tags.Symbol, order.symbol());
      addField(FIX44Tags.Side).setChar(order.side() == Side.BUY ? SideValues.Buy : SideValues.Sell);
      addText(
          FIX44Tags.OrderQty, Long.toUnsignedString(order.openQuantity() + order.filledQuantity()));
      addText(FIX44Tags.Price, Money.format(order.price()));
    }
  }

  void addUnfilledQuantities(CharSequence openQuantity) {
    addText(FIX44Tags.LeavesQty, openQuantity);
    addField(FIX44Tags.CumQty).setInt(0);
    addField(FIX44Tags.AvgPx).setInt(0);
  }

  void addRecordedQuantities(@Nullable OrderState order) {
    if (order == null || order.filledQuantity() == 0) {
      addUnfilledQuantities(order == null ? "0" : Long.toString(order.openQuantity()));
      return;
    }
    BigDecimal averagePrice =
        Money.toDecimal(order.filledValue())
            .divide(
                BigDecimal.valueOf(order.filledQuantity()),
                AVERAGE_PRICE_DECIMALS,
                RoundingMode.HALF_EVEN);
    addField(FIX44Tags.LeavesQty).setInt(order.openQuantity());
    addField(FIX44Tags.CumQty).setInt(order.filledQuantity());
    addText(FIX44Tags.AvgPx, averagePrice.stripTrailingZeros().toPlainString());
  }
}
