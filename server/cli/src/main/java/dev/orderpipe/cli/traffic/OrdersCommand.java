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
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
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
    Map<Long, String> ids = new HashMap<>();
    try {
      Map<Integer, TreeSet<Long>> sequencesByPartition =
          orders.stream()
              .map(OrderState::sequence)
              .collect(
                  Collectors.groupingBy(
                      sequence -> map.getLoggingPartition(map.getPartition(account), sequence),
                      Collectors.toCollection(TreeSet::new)));
      FeedAccess access = FeedAccess.read(options.getDirectory());
      for (var entry : sequencesByPartition.entrySet()) {
        OrderIdReader.readIds(access, entry.getKey(), entry.getValue(), options.getTimeout(), ids);
      }
    } catch (IOException e) {
      throw CommandException.forFailure(
          "some orders are listed without their IDs: " + e.getMessage());
    } finally {
      for (OrderState order : orders) {
        spec.commandLine()
            .getOut()
            .println(options.formatFields(describeOrder(order, ids.get(order.sequence()))));
      }
    }
    return 0;
  }

  private static ObjectNode describeOrder(OrderState order, @Nullable String id) {
    ObjectNode fields =
        JsonNodeFactory.instance
            .objectNode()
            .put("sequence", order.sequence())
            .put("trading_day", order.orderDay())
            .put("status", order.status().toString())
            .put("side", formatConstant(order.side()))
            .put("order_type", formatConstant(order.orderType()))
            .put("time_in_force", formatConstant(order.timeInForce()))
            .put("open_quantity", Quantities.format(order.packedOpenQuantity()));
    if (order.hasFillTotals()) {
      fields.put("filled_quantity", Quantities.format(order.packedFilledQuantity()));
    }
    if (order.packedPrice() != 0) {
      fields.put("price", Prices.format(order.packedPrice()));
    }
    fields.put("symbol", order.symbol());
    return id == null ? fields : fields.put("id", id);
  }

  private static @Nullable String formatConstant(@Nullable Enum<?> constant) {
    return constant == null ? null : constant.name().toLowerCase(Locale.ROOT);
  }
}
