package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDecisionQuery;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createOpenOrderLimit;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static dev.orderpipe.stages.LoggedRecord.createTradingDayChanged;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Compares the stages, which close orders lazily, with a list of open orders that closes them at
 * once and recomputes every sum.
 */
class RiskModelTest {
  private static final int MAX_OPEN_ORDERS = 40;
  private static final long BALANCE = 1_000_000_000;

  private static final class Order {
    final int account;
    final String id;
    final int day;
    final String symbol;
    final long price;
    long openQuantity;
    long filledQuantity;
    boolean isEarly;

    Order(int account, String id, int day, String symbol, long price, long quantity) {
      this.account = account;
      this.id = id;
      this.day = day;
      this.symbol = symbol;
      this.price = price;
      openQuantity = quantity;
    }
  }

  private final List<Order> openOrders = new ArrayList<>();
  private final Set<String> usedKeys = new HashSet<>();
  private final long[] filledExposures = new long[4];
  private SplittableRandom random;
  private StageChain chain;
  private int day;
  private int endOfDayCount;
  private int idCount;

  @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
  void everyAnswerEqualsThatOfTheModel(@ForAll long seed) throws IOException {
    try (StageChain newChain = new StageChain(new StorageSettings(8, 8, Long.MAX_VALUE))) {
      startRun(seed, newChain);
      for (int step = 0; step < 2500; step++) {
        int account = 1 + random.nextInt(3);
        applyRandomEvent(account);
        assertAccount(1 + random.nextInt(3));
      }
    }
  }

  private void startRun(long seed, StageChain newChain) {
    random = new SplittableRandom(seed);
    chain = newChain;
    openOrders.clear();
    usedKeys.clear();
    day = 100;
    endOfDayCount = 0;
    assertDecision(createConfigure(seed | 1), "ok");
    assertDecision(createOpenOrderLimit(MAX_OPEN_ORDERS, 3), "ok");
    assertDecision(createTradingDayChanged(day, day + 1, day - 1), "ok");
    for (int account = 1; account <= 3; account++) {
      filledExposures[account] = 0;
      assertDecision(createDeposit(day, account, "funding", BALANCE), "ok");
    }
  }

  private void applyRandomEvent(int account) throws IOException {
    int choice = random.nextInt(200);
    if (choice < 2) {
      assertDecision(createEndOfDay(++endOfDayCount), "ok");
      openOrders.removeIf(order -> !order.isEarly);
    } else if (choice < 4) {
      day++;
      assertDecision(createTradingDayChanged(day, day + 1, day - 1), "ok");
      openOrders.forEach(order -> order.isEarly = false);
    } else if (choice < 6) {
      assertDecision(
          createDecisionQuery(day, account, generateId()).withType(RecordType.MASS_CANCEL), "ok");
      openOrders.removeIf(order -> order.account == account);
    } else if (choice < 7) {
      chain.reloadFromSnapshots();
    } else if (choice < 130) {
      submitOrder(account, "order-" + random.nextInt(60));
    } else if (!openOrders.isEmpty()) {
      Order order = openOrders.get(random.nextInt(openOrders.size()));
      assertThat(chain.queryOrder(0, order.account, order.id))
          .endsWith(" " + order.openQuantity + " " + order.filledQuantity);
      assertThat(chain.getQueriedSymbol()).isEqualTo(order.symbol);
      if (choice < 165) {
        cancelOrder(order);
      } else {
        fillOrder(order);
      }
    }
  }

  private void submitOrder(int account, String id) {
    int orderDay = day + random.nextInt(2);
    if (!usedKeys.add(orderDay + "/" + account + "/" + id)) {
      return;
    }
    String symbol = "S".repeat(random.nextInt(24)) + random.nextInt(2);
    Order order =
        new Order(account, id, orderDay, symbol, random.nextLong(1, 99), random.nextLong(1, 9));
    order.isEarly = orderDay > day;
    String expected = openOrders.size() < MAX_OPEN_ORDERS ? "ok" : "too_many_open_orders";
    if (openOrders.stream().anyMatch(open -> open.account == account && open.id.equals(id))) {
      expected = "id_in_use";
    }
    assertDecision(
        createOrder(orderDay, account, id, order.openQuantity, order.price)
            .withCondition(symbol, Side.SELL),
        expected);
    if (expected.equals("ok")) {
      openOrders.add(order);
    }
  }

  private void cancelOrder(Order order) {
    boolean isTooEarly = order.day > day;
    assertDecision(
        createCancel(day, order.account, generateId(), order.id)
            .withCondition(order.symbol, Side.SELL),
        isTooEarly ? "unknown_order" : "ok");
    if (isTooEarly) {
      assertDecision(createCancel(0, order.account, generateId(), order.id), "ok");
    }
    openOrders.remove(order);
  }

  private void fillOrder(Order order) {
    boolean namesOrder = random.nextInt(5) > 0;
    long quantity = random.nextLong(1, 6);
    String openReason = quantity > order.openQuantity ? "overfill" : "ok";
    assertDecision(
        createFill(day, order.account, generateId(), order.id, quantity, 7)
            .withOrderDay(namesOrder ? order.day : order.day - 1),
        namesOrder ? openReason : "late_fill");
    filledExposures[order.account] += 7 * quantity;
    if (namesOrder) {
      order.openQuantity -= quantity;
      order.filledQuantity += quantity;
      openOrders.removeIf(open -> open.openQuantity <= 0);
    }
  }

  private void assertAccount(int account) {
    List<Order> orders = openOrders.stream().filter(order -> order.account == account).toList();
    long openValue = orders.stream().mapToLong(order -> order.openQuantity * order.price).sum();
    long filled = filledExposures[account];
    assertThat(chain.queryAccount(account))
        .containsExactly(BALANCE, filled + openValue, filled, (long) orders.size());
    assertThat(chain.getStage(Role.RISK).getMetric("risk_open_orders"))
        .isEqualTo(openOrders.size());
  }

  private void assertDecision(LoggedRecord record, String expected) {
    assertThat(chain.decideRecord(record)).isEqualTo(expected);
  }

  private String generateId() {
    return "id-" + idCount++;
  }
}
