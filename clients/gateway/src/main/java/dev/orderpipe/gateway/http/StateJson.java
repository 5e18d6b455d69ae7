package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.input.FieldParser.formatConstant;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.client.Instrument;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Page;
import dev.orderpipe.client.Position;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.Side;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that answer queries. A quantity is a JSON number, and a price or an amount a string.
 */
final class StateJson {
  private StateJson() {}

  static ObjectNode formatAccount(long account, Result state, int currentDay) {
    ObjectNode body = createAccountObject(account);
    body.put("balance", Money.format(state.getBalance()))
        .put("exposure", Money.format(state.getExposure()))
        .put("filled_exposure", Money.format(state.getFilledExposure()))
        .put("open_orders", state.getOpenOrderCount())
        .put("trading_day", currentDay);
    putConstant(body, "account_type", state.getAccountType());
    putConstant(body, "account_status", state.getAccountStatus());
    return body;
  }

  static ObjectNode createAccountObject(long account) {
    return AccountIds.isNamed(account)
        ? createObject().put("account", AccountIds.format(account))
        : createObject().put("account", account);
  }

  static ObjectNode formatOrder(OrderState order) {
    ObjectNode body =
        createObject()
            .put("status", formatConstant(order.status()))
            .put("reason", order.decision().toString())
            .put("sequence", order.sequence())
            .put("trading_day", order.orderDay());
    if (order.hasFillTotals()) {
      body.put("filled_quantity", order.decimalFilledQuantity())
          .put("filled_value", Prices.format(order.packedFilledValue()));
    }
    if (order.side() != null) {
      body.put("symbol", order.symbol())
          .put("side", formatConstant(order.side()))
          .put("open_quantity", order.decimalOpenQuantity());
      putConstant(body, "order_type", order.orderType());
      putConstant(body, "time_in_force", order.timeInForce());
    }
    if (order.packedPrice() != 0) {
      body.put("price", Prices.format(order.packedPrice()));
    }
    if (order.packedPendingPrice() != 0) {
      body.put("pending_price", Prices.format(order.packedPendingPrice()))
          .put("pending_open_quantity", Quantities.toDecimal(order.packedPendingOpenQuantity()));
    }
    return body;
  }

  static ObjectNode formatOrderPage(Page<OrderState> page, Map<Long, String> idsBySequence) {
    return formatPage(
        "orders",
        page,
        order -> {
          String id = idsBySequence.get(order.sequence());
          return id == null ? formatOrder(order) : formatOrder(order).put("id", id);
        });
  }

  static ObjectNode formatPosition(Position position) {
    return createObject()
        .put("symbol", position.symbol())
        .put("side", formatConstant(position.isShort() ? Side.SELL_SHORT : Side.BUY))
        .put("quantity", position.quantity())
        .put("claimed_quantity", position.claimedQuantity())
        .put("collateral", Money.format(position.collateral()));
  }

  static ObjectNode formatInstrument(Instrument instrument) {
    ObjectNode body =
        createObject()
            .put("listed", instrument.isListed())
            .put("status", formatConstant(instrument.status()))
            .put("multiplier", instrument.multiplier())
            .put("shortable", instrument.isShortable());
    if (instrument.referencePrice() != null) {
      body.put("reference_price", instrument.referencePrice().toPlainString())
          .put(
              "price_time",
              Instant.EPOCH.plus(instrument.priceTimeMicros(), ChronoUnit.MICROS).toString())
          .put("fresh", instrument.isFresh());
    }
    return body;
  }

  /** The cursor is a string, because JavaScript rounds a 64-bit number. */
  static <T> ObjectNode formatPage(String name, Page<T> page, Function<T, ObjectNode> formatter) {
    ObjectNode body = createObject();
    body.putArray(name).addAll(page.entries().stream().map(formatter).toList());
    return page.nextCursor() == 0
        ? body
        : body.put("next_cursor", Long.toUnsignedString(page.nextCursor()));
  }

  private static void putConstant(ObjectNode body, String name, @Nullable Enum<?> constant) {
    if (constant != null) {
      body.put(name, formatConstant(constant));
    }
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
