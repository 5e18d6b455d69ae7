package dev.orderpipe.systemtests;

import dev.orderpipe.systemtests.RecordedRelease.Row;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The accounts that follow from the accepted requests of a {@link RecordedRelease}. */
final class RecordedLedger {
  /** An order that is still open with {@code quantity}. */
  record OpenOrder(Row row, long quantity) {}

  private final Map<Long, Long> balances = new TreeMap<>();
  private final Map<Long, Long> filledExposures = new TreeMap<>();
  private final Map<String, OpenOrder> openOrders = new TreeMap<>();

  /** Each of {@code rows} has its decision. */
  RecordedLedger(List<Row> rows) {
    rows.stream()
        .filter(row -> List.of("ok", "late_fill").contains(row.reason()))
        .sorted(Comparator.comparingLong(Row::sequence))
        .forEach(this::applyRow);
  }

  Set<Long> getAccounts() {
    return balances.keySet();
  }

  long getBalance(long account) {
    return balances.get(account);
  }

  long getFilledExposure(long account) {
    return filledExposures.getOrDefault(account, 0L);
  }

  long getOpenValue(long account) {
    return listOpenOrders().stream()
        .filter(order -> order.row().getAccount() == account)
        .mapToLong(order -> order.quantity() * order.row().getMoney("price"))
        .sum();
  }

  List<OpenOrder> listOpenOrders() {
    return List.copyOf(openOrders.values());
  }

  private void applyRow(Row row) {
    long account = row.getAccount();
    String orderId = row.fields().get("order_id");
    switch (row.getType()) {
      case "order" -> {
        if (row.isOfOpenDay()) {
          openOrders.put(row.getId(), new OpenOrder(row, row.getQuantity()));
        }
      }
      case "cancel" -> openOrders.remove(orderId);
      case "fill" -> {
        filledExposures.merge(account, row.getQuantity() * row.getMoney("price"), Long::sum);
        if (row.reason().equals("ok")) {
          openOrders.computeIfPresent(orderId, (_, order) -> reduceOrder(order, row.getQuantity()));
        }
      }
      case "deposit" -> balances.merge(account, row.getMoney("amount"), Long::sum);
      case "withdrawal" -> balances.merge(account, -row.getMoney("amount"), Long::sum);
      case "settlement" -> filledExposures.merge(account, -row.getMoney("amount"), Long::sum);
      default -> openOrders.values().removeIf(order -> order.row().getAccount() == account);
    }
  }

  private static @Nullable OpenOrder reduceOrder(OpenOrder order, long quantity) {
    return quantity >= order.quantity()
        ? null
        : new OpenOrder(order.row(), order.quantity() - quantity);
  }
}
