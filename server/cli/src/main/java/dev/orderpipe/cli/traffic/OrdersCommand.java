package dev.orderpipe.cli.traffic;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.cli.support.AccountConverter;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.OrderState;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.OrderIdReader;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code orders} command. */
@Command(name = "orders", description = "List an account's open orders, one per line.")
public final class OrdersCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SingleRequestOptions options;

  @Parameters(
      index = "1",
      paramLabel = "ACCOUNT",
      converter = AccountConverter.class,
      description = "The account's number or name.")
  private long account;

  @Override
  public Integer call() throws IOException {
    List<OrderState> orders;
    PartitionMap map;
    try (GatewayClient client = options.connectOperator()) {
      orders = SingleRequestOptions.awaitList(account, client.listOpenOrders(account));
      map = client.getPartitionMap();
    }
    Map<Long, String> ids = Map.of();
    try {
      ids =
          new OrderIdReader(FeedAccess.read(options.getDirectory()), options.getTimeout())
              .readIds(map, account, orders.stream().map(OrderState::sequence).toList());
    } catch (IOException e) {
      throw CommandException.forFailure(
          "the orders are listed without their IDs: " + e.getMessage());
    } finally {
      for (OrderState order : orders) {
        spec.commandLine()
            .getOut()
            .println(options.formatFields(describeOrder(order, ids.get(order.sequence()))));
      }
    }
    if (ids.size() < orders.size()) {
      spec.commandLine()
          .getErr()
          .printf(
              "The feed no longer retains the IDs of %,d orders.%n", orders.size() - ids.size());
    }
    return 0;
  }

  /** Omits what is not stored: an order of release 0.1.0 has no symbol, side or quantity. */
  static ObjectNode describeOrder(OrderState order, @Nullable String id) {
    ObjectNode fields =
        JsonNodeFactory.instance
            .objectNode()
            .put("sequence", order.sequence())
            .put("trading_day", order.orderDay())
            .put("status", order.status().toString());
    putConstant(fields, "side", order.side());
    putConstant(fields, "order_type", order.orderType());
    putConstant(fields, "time_in_force", order.timeInForce());
    if (order.hasOpenQuantity()) {
      fields.put("open_quantity", Quantities.format(order.packedOpenQuantity()));
    }
    if (order.hasFillTotals()) {
      fields.put("filled_quantity", Quantities.format(order.packedFilledQuantity()));
    }
    if (order.packedPrice() != 0) {
      fields.put("price", Prices.format(order.packedPrice()));
    }
    if (order.symbol() != null) {
      fields.put("symbol", order.symbol());
    }
    return id == null ? fields : fields.put("id", id);
  }

  private static void putConstant(ObjectNode fields, String name, @Nullable Enum<?> constant) {
    if (constant != null) {
      fields.put(name, constant.name().toLowerCase(Locale.ROOT));
    }
  }
}
