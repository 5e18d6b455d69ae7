package dev.orderpipe.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.order.ExecIds;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.Side;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** The data of an {@link EventStream}, in the conventions of {@link StateJson}. */
final class EventJson {
  private EventJson() {}

  static ObjectNode formatState(OrderEvent order) {
    ObjectNode body = StateJson.createAccountObject(order.account);
    body.put("order_id", order.id.toString())
        .put("order_day", TradingDays.fromEpochDay(order.day))
        .put("client", order.client.toString())
        .put("status", formatStatus(order))
        .put("symbol", order.symbol.toString())
        .put("side", formatName(Side.get((short) order.sideCode)))
        .put("time_in_force", formatName(order.timeInForce))
        .put("quantity", Quantities.toDecimal(order.quantity))
        .put("open_quantity", toPlainNumber(order.computeOpenQuantity()))
        .put("filled_quantity", toPlainNumber(order.filledQuantity))
        .put("average_price", toPlainNumber(order.computeAveragePrice()).toPlainString());
    if (order.price != 0) {
      body.put("price", Prices.format(order.price));
    }
    if (order.decision != Reason.OK) {
      body.put("reason", order.decision.toString());
    }
    putText(body, "replace_id", order.replaceId);
    if (order.isReplacePending()) {
      body.put("pending_quantity", Quantities.toDecimal(order.pendingQuantity))
          .put("pending_price", Prices.format(order.pendingPrice));
    }
    return body;
  }

  static void addChange(ObjectNode body, OrderEvent event, SharedPipeline pipeline) {
    long orderSequence = event.isBulk() ? event.orderSequence : 0;
    body.put("change", formatName(event.change))
        .put("cause", formatName(event.cause))
        .put("reason", event.reason.toString())
        .put("exec_id", formatExecId(event.partition, event.sequence, orderSequence, pipeline))
        .put("partition", event.partition)
        .put("sequence", event.sequence)
        .put("time", Instant.EPOCH.plus(event.timeMicros, ChronoUnit.MICROS).toString());
    putText(body, "cancel_id", event.cancelId);
    putText(body, "pending_replace_id", event.pendingReplaceId);
    if (event.hasTrade()) {
      body.put("trade_id", event.detailId.toString())
          .put("last_quantity", Quantities.toDecimal(event.lastQuantity))
          .put("last_price", Prices.format(event.lastPrice));
    }
    putText(body, "last_symbol", event.lastSymbol);
    if (event.lastSideCode != 0) {
      body.put("last_side", formatName(Side.get((short) event.lastSideCode)));
    }
    if (event.bustedSequence != 0) {
      body.put(
          "busted_exec_id", formatExecId(event.bustedPartition, event.bustedSequence, 0, pipeline));
    }
  }

  private static String formatExecId(
      int partition, long sequence, long orderSequence, SharedPipeline pipeline) {
    long historyId = pipeline.findHistoryId(partition, sequence);
    return new ExecIds()
        .appendExecId(new FieldValue(), partition, sequence, historyId, orderSequence)
        .toString();
  }

  private static String formatStatus(OrderEvent order) {
    return formatName(
        order.closure == OrderEvent.Closure.EXPIRED ? order.closure : order.getStatus());
  }

  private static BigDecimal toPlainNumber(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    return stripped.setScale(Math.max(0, stripped.scale()));
  }

  private static void putText(ObjectNode body, String name, TextField text) {
    if (text.getLength() > 0) {
      body.put(name, text.toString());
    }
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
