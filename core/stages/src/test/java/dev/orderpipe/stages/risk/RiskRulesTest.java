package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createClientKillSwitch;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDecisionQuery;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createKillSwitch;
import static dev.orderpipe.stages.LoggedRecord.createOpenOrderLimit;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static dev.orderpipe.stages.LoggedRecord.createOrderLimit;
import static dev.orderpipe.stages.LoggedRecord.createTradingDayChanged;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.partition.Partitions;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RiskRulesTest {
  private final StageChain chain = new StageChain(new StorageSettings(8, 8, Long.MAX_VALUE));
  private int day = 1;
  private int idCount;
  private int endOfDayCount;

  RiskRulesTest() throws IOException {
    assertDecision(createConfigure(1), "ok");
    assertDecision(createTradingDayChanged(day, day + 1, 0), "ok");
  }

  @AfterEach
  void closeChain() {
    chain.close();
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          balance,             quantity,            price,      reason,             exposure
          100,                 10,                  10,         ok,                 100
          99,                  10,                  10,         insufficient_funds, 0
          9223372036854775807, 9223372036854775807, 1,          ok,                 9223372036854775807
          9223372036854775807, 4611686018427387904, 2,          overflow,           0
          9223372036854775807, 4294967296,          4294967297, overflow,           0
          """)
  void decidesOrder(long balance, long quantity, long price, String reason, long exposure) {
    assertAmount(RecordType.DEPOSIT, 1, balance, "ok");
    assertDecision(createOrder(1, 1, "A", quantity, price), reason);
    assertThat(chain.queryAccount(1))
        .containsExactly(balance, exposure, 0L, exposure == 0 ? 0L : 1L);
  }

  @Test
  void rejectsDepositOnlyIfTheBalanceOverflows() {
    assertAmount(RecordType.DEPOSIT, 1, Long.MAX_VALUE - 1, "ok");
    assertAmount(RecordType.DEPOSIT, 1, 2, "overflow");
    assertAmount(RecordType.DEPOSIT, 1, 1, "ok");
  }

  @Test
  void cancelReleasesOnlyAnOpenOrderOfItsAccount() {
    openOrder("A");
    assertDecision(createOrder(1, 1, "B", 1, 901), "insufficient_funds");
    assertCancel(1, "B", "unknown_order");
    assertCancel(1, "unused", "unknown_order");
    assertCancel(2, "A", "unknown_order");
    assertCancel(1, "A", "ok");
    assertCancel(1, "A", "unknown_order");
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 0L, 0L, 0L);
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("cancelled 0 0");
  }

  @ParameterizedTest
  @CsvSource({
    "BRK.B, BUY, ok",
    "BRK.B, NULL_VAL, ok",
    "'', BUY, ok",
    "BRK.B, SELL, order_mismatch",
    "BRK, BUY, order_mismatch",
    "MSFT, NULL_VAL, order_mismatch",
    "'', SELL, order_mismatch"
  })
  void cancelChecksItsSymbolAndSide(String symbol, Side side, String reason) {
    openOrder("A");
    assertDecision(createCancel(1, 1, "C", "A").withClient("").withCondition(symbol, side), reason);
    assertThat(chain.queryOrder(1, 1, "A"))
        .isEqualTo(reason.equals("ok") ? "cancelled 0 0" : "open 10 0");
  }

  @Test
  void cancelsAndFillsOfOldOrdersReadNoFile() {
    openOrder("A");
    openOrder("B");
    for (int i = 0; i < 1500; i++) {
      assertAmount(RecordType.DEPOSIT, 2, 1, "ok");
    }
    long readCount = countIndexReads();
    assertCancel(1, "A", "ok");
    assertFill("B", 10, 10, "ok");
    assertThat(countIndexReads()).isEqualTo(readCount);
    assertDecision(createOrder(1, 1, "A", 10, 10), "ok, duplicate");
    assertThat(countIndexReads()).isGreaterThan(readCount);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          quantity, price,               reason,   exposure, filled, openOrders, status
          4,        9,                   ok,       96,       36,     1,          partially_filled 6 4
          10,       10,                  ok,       100,      100,    0,          filled 0 10
          12,       100,                 overfill, 1200,     1200,   0,          filled 0 12
          2,        4611686018427387904, overflow, 100,      0,      1,          open 10 0
          1,        9223372036854775800, overflow, 100,      0,      1,          open 10 0
          """)
  void fillMovesValueToTheFilledExposure(
      long quantity,
      long price,
      String reason,
      long exposure,
      long filled,
      long openOrders,
      String status) {
    openOrder("A");
    assertFill("A", quantity, price, reason);
    assertThat(chain.queryAccount(1)).containsExactly(1000L, exposure, filled, openOrders);
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo(status);
  }

  @Test
  void onlyASettlementReleasesFilledExposure() {
    openOrder("A");
    assertFill("A", 4, 10, "ok");
    assertCancel(1, "A", "ok");
    assertFill("A", 1, 1000, "late_fill");
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("cancelled 0 5");
    expireOrders();
    beginNextDay();
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 1040L, 1040L, 0L);
    assertOrder(1, 1, 1, "insufficient_funds");
    assertAmount(RecordType.WITHDRAWAL, 1, 1, "insufficient_funds");
    assertAmount(RecordType.SETTLEMENT, 1, 1041, "excess_settlement");
    assertAmount(RecordType.SETTLEMENT, 1, 1040, "ok");
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 0L, 0L, 0L);
  }

  @Test
  void fillOfAnExpiredOrderLeavesTodaysOrderWithItsIdOpen() {
    openOrder("A");
    expireOrders();
    beginNextDay();
    openOrder("A");
    LoggedRecord fill = createFill(day, 1, "F", "A", 10, 10);
    assertDecision(fill.withOrderDay(1), "late_fill");
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("closed 0 10");
    assertThat(chain.queryOrder(2, 1, "A")).isEqualTo("open 10 0");
  }

  @Test
  void onlyClosedOrdersLoseTheirFillTotalsAndTheOldestFirst() {
    List.of("open", "evicted", "unfilled", "kept").forEach(this::openOrder);
    assertFill("open", 1, 10, "ok");
    assertFill("evicted", 10, 10, "ok");
    assertFill("kept", 10, 10, "ok");
    assertCancel(1, "unfilled", "ok");
    for (int i = 0; i < 1023; i++) {
      assertFill("other-" + i, 1, 1, "late_fill");
    }
    assertThat(getRiskMetric("risk_fill_totals"))
        .isEqualTo(getRiskMetric("risk_max_fill_totals") + 1);
    assertThat(chain.queryOrder(1, 1, "open")).isEqualTo("partially_filled 9 1");
    assertThat(chain.queryOrder(1, 1, "kept")).isEqualTo("filled 0 10");
    assertThat(chain.queryOrder(1, 1, "unfilled")).isEqualTo("closed 0 -1");
    assertFill("evicted", 1, 10, "late_fill");
    assertThat(chain.queryOrder(1, 1, "evicted")).isEqualTo("closed 0 -1");
    openOrder("later");
    assertCancel(1, "later", "ok");
    assertThat(chain.queryOrder(1, 1, "later")).isEqualTo("cancelled 0 0");
  }

  @Test
  void fillTotalsOutlastTheEndOfDayAndTheReuseOfTheId() {
    openOrder("A");
    openOrder("B");
    assertFill("A", 10, 10, "ok");
    assertFill("B", 3, 10, "ok");
    expireOrders();
    beginNextDay();
    openOrder("A");
    openOrder("B");
    assertCancel(1, "A", "ok");

    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("filled 0 10");
    assertThat(chain.queryOrder(1, 1, "B")).isEqualTo("closed 0 3");
    assertThat(chain.queryOrder(2, 1, "A")).isEqualTo("cancelled 0 0");
    assertThat(chain.queryOrder(2, 1, "B")).isEqualTo("open 10 0");
  }

  @Test
  void orderOfADroppedDateKeepsItsIdAndCanBeQueriedFilledAndCancelled() {
    openOrder("A");
    for (int i = 0; i < 4; i++) {
      beginNextDay();
      assertDecision(createOrder(day, 1, "A", 1, 1), "id_in_use");
    }
    assertDecision(createOrder(1, 1, "A", 10, 10), "day_expired");
    assertThat(chain.queryOrder(0, 1, "A")).isEqualTo("open 10 0");
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("open 10 0");
    assertFill("A", 1, 10, "late_fill");
    assertDecision(createFill(day, 1, "F", "A", 2, 9).withOrderDay(1), "ok");
    assertThat(chain.cancelOrder(createCancel(0, 1, "C", "A"))).containsExactly(1L, 2L, 18L);
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("day_expired");
  }

  @Test
  void undatedRequestsKeepTheirDecisionsAfterTheirDatesAreDropped() throws IOException {
    assertDecision(createOrder(0, 1, "A", 1, 1), "insufficient_funds");
    assertDecision(createDeposit(0, 1, "D", 5), "ok");
    assertDecision(createOrder(0, 1, "B", 2, 1), "ok");
    assertDecision(createFill(0, 1, "F", "B", 1, 1), "ok");
    assertDecision(createCancel(0, 1, "C", "B"), "ok");
    for (int i = 0; i < 1500; i++) {
      if (i % 300 == 0) {
        beginNextDay();
      }
      assertDecision(createDeposit(i % 3 == 0 ? 0 : day, 2, generateId(), 1), "ok");
    }
    chain.reloadFromSnapshots();

    assertDecision(createOrder(0, 1, "A", 1, 1), "insufficient_funds, duplicate");
    assertDecision(createDeposit(0, 1, "D", 5), "ok, duplicate");
    assertDecision(createFill(0, 1, "F", "B", 1, 1), "ok, duplicate");
    assertDecision(createCancel(0, 1, "C", "B"), "ok, duplicate");
    assertThat(chain.queryOrder(0, 1, "B")).isEqualTo("cancelled 0 1");
  }

  @Test
  void endOfDayKeepsAnOrderOfTheNextDateUntilThatDateHasBegun() {
    openOrder("A");
    assertDecision(createOrder(day + 1, 1, "B", 1, 7), "ok");
    assertCancel(1, "B", "unknown_order");
    expireOrders();
    expireOrders();
    beginNextDay();
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 7L, 0L, 1L);
    expireOrders();
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 0L, 0L, 0L);
  }

  @Test
  void repeatedEndOfDayExpiresNoNewerOrder() {
    expireOrders();
    openOrder("A");
    assertDecision(createEndOfDay(endOfDayCount), "day_closed");
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("open 10 0");
  }

  @Test
  void longSymbolsAreComparedInFullAndHaveALimit() {
    String symbol = "SPXW  270115C06000000~~";
    assertDecision(createOpenOrderLimit(100_000, 1), "ok");
    assertAmount(RecordType.DEPOSIT, 1, 100_000, "ok");
    assertLongSymbolOrder("A", symbol + "A", "ok");
    assertLongSymbolOrder("B", symbol + "B", "ok");
    for (String other :
        List.of(symbol, symbol + "B", "T" + symbol.substring(1) + "A", "SPXW  27")) {
      assertDecision(
          createCancel(1, 1, generateId(), "A").withCondition(other, Side.BUY), "order_mismatch");
    }
    for (long i = 2; i < getRiskMetric("risk_max_instruments"); i++) {
      assertLongSymbolOrder(generateId(), "LONG-SYMBOL-" + i, "ok");
    }
    assertLongSymbolOrder("C", symbol + "C", "too_many_open_orders");
    assertLongSymbolOrder("D", symbol + "B", "ok");
    assertCancel(1, "A", "ok");
    assertLongSymbolOrder("E", symbol + "C", "ok");
  }

  @Test
  void statusQueryFindsOnlyOrders() {
    assertDecision(createDeposit(1, 1, "D", 5), "ok");
    assertThat(chain.queryOrder(1, 1, "D")).isEqualTo("not_found");
    assertThat(chain.queryOrder(1, 1, "unused")).isEqualTo("not_found");
  }

  @Test
  void withdrawalLeavesTheExposureCovered() {
    openOrder("A");
    assertAmount(RecordType.WITHDRAWAL, 1, 901, "insufficient_funds");
    assertAmount(RecordType.WITHDRAWAL, 1, 900, "ok");
    assertThat(chain.queryAccount(1)).containsExactly(100L, 100L, 0L, 1L);
  }

  @Test
  void massCancelClosesOnlyTheEarlierOrdersOfItsAccount() {
    openOrder("A");
    openOrder("B");
    assertAmount(RecordType.DEPOSIT, 2, 5, "ok");
    assertDecision(createOrder(1, 2, "A", 1, 5), "ok");
    assertFill("A", 1, 10, "ok");
    applyMassCancel();
    openOrder("C");
    assertThat(chain.queryAccount(1)).containsExactly(3000L, 110L, 10L, 1L);
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("cancelled 0 1");
    assertCancel(1, "A", "unknown_order");
    assertFill("B", 1, 10, "late_fill");
    assertCancel(1, "C", "ok");
    assertCancel(2, "A", "ok");
  }

  @Test
  void massCancelVisitsNoRowAndItsRowsStayBounded() throws IOException {
    int limit = 1000;
    assertDecision(createOpenOrderLimit(limit, 2), "ok");
    assertAmount(RecordType.DEPOSIT, 1, 2L * limit, "ok");
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < limit; i++) {
        assertOrder(1, 1, 1, "ok");
        assertThat(getRiskMetric("risk_order_rows"))
            .isLessThanOrEqualTo((long) (limit * OrderSweeper.MAX_ROWS_PER_OPEN_ORDER));
      }
      assertOrder(1, 1, 1, "too_many_open_orders");
      long rowCount = getRiskMetric("risk_order_rows");
      applyMassCancel();
      chain.reloadFromSnapshots();
      assertThat(getRiskMetric("risk_order_rows")).isEqualTo(rowCount);
      assertThat(getRiskMetric("risk_open_orders")).isZero();
    }
  }

  @Test
  void largeTableShrinksAfterAnEndOfDayAndKeepsItsOpenOrders() {
    assertDecision(createOpenOrderLimit(100_000, 1), "ok");
    assertAmount(RecordType.DEPOSIT, 1, 100_000, "ok");
    for (int i = 0; i < 9000; i++) {
      assertOrder(1, 1, 1, "ok");
    }
    assertDecision(createOrder(day + 1, 1, "A", 3, 1), "ok");
    expireOrders();
    assertThat(getRiskMetric("risk_order_rows")).isEqualTo(9001);
    for (int i = 0; i < 16_000; i++) {
      chain.queryAccount(1);
    }
    assertThat(getRiskMetric("risk_order_table_rows")).isLessThan(100);
    assertThat(chain.queryOrder(0, 1, "A")).isEqualTo("open 3 0");
  }

  @Test
  void rejectionsOfAnUnfundedAccountTakeNoRow() {
    assertDecision(createOpenOrderLimit(8, 1), "ok");
    assertOrder(1, 1, 1, "insufficient_funds");
    assertAmount(RecordType.WITHDRAWAL, 1, 1, "insufficient_funds");
    assertAmount(RecordType.SETTLEMENT, 1, 1, "excess_settlement");
    assertFill("A", 2, Long.MAX_VALUE, "overflow");
    applyMassCancel();
    assertAmount(RecordType.DEPOSIT, 2, 1, "ok");
    assertAmount(RecordType.DEPOSIT, 1, 1, "too_many_accounts");
    assertDecision(createOrderLimit(1, 5, 0), "ok");
    assertDecision(createOrderLimit(3, 5, 0), "too_many_accounts");
    assertDecision(createKillSwitch(KillScope.ACCOUNT, 2, true), "ok");
  }

  @Test
  void knowsOnlyTheConfiguredAccountsOfItsPartition() {
    LoggedRecord configure = createConfigure(1);
    new ConfigureEncoder()
        .wrap(configure.body(), 0)
        .partition(1)
        .partitionCount(2)
        .accountCount(100);
    assertDecision(configure, "ok");
    for (long account = -1; account <= 110; account++) {
      boolean exists = account >= 1 && account <= 100 && Partitions.getPartition(account, 2) == 1;
      assertAmount(RecordType.DEPOSIT, account, 1, exists ? "ok" : "unknown_account");
      assertAmount(RecordType.DEPOSIT, account + (1L << 32), 1, "unknown_account");
    }
    assertOrder(101, 1, 1, "unknown_account");
    assertCancel(0, "A", "unknown_account");
  }

  @Test
  void endOfDayExpiresOrdersAndKeepsBalances() {
    assertDecision(createOpenOrderLimit(1, 1), "ok");
    openOrder("A");
    assertOrder(1, 1, 10, "too_many_open_orders");
    expireOrders();
    beginNextDay();
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 0L, 0L, 0L);
    assertCancel(1, "A", "unknown_order");
    assertOrder(1, 1, 1000, "ok");
  }

  @ParameterizedTest
  @CsvSource({"FIRM, 0, kill_switch", "GATEWAY, 1, ok", "ACCOUNT, 1, ok"})
  void killSwitchBlocksOrdersAndNeverCancels(KillScope scope, long target, String otherReason) {
    openOrder("A");
    assertDecision(createKillSwitch(scope, target, true), "ok");
    assertThat(chain.listControls()).containsExactly(scope + " " + target + " 1 0");
    assertOrder(1, 1, 1, "kill_switch");
    assertCancel(1, "A", "ok");
    assertAmount(RecordType.DEPOSIT, 2, 100, "ok");
    assertDecision(createOrder(1, 2, "B", 1, 1).withSession(2), otherReason);
    assertDecision(createKillSwitch(scope, target, false), "ok");
    assertOrder(1, 1, 1, "ok");
    assertThat(chain.listControls()).isEmpty();
  }

  @Test
  void acceptedCancelHasTheFillTotalsOfItsOrder() {
    assertFill("A", 7, 1, "late_fill");
    assertFill("B", 7, 1, "late_fill");
    openOrder("A");
    openOrder("B");
    assertFill("A", 4, 9, "ok");

    assertThat(chain.cancelOrder(createCancel(1, 1, "CA", "A"))).containsExactly(1L, 4L, 36L);
    assertThat(chain.cancelOrder(createCancel(1, 1, "CB", "B"))).isEmpty();
  }

  @Test
  void acceptedCancelHasTheDayOfItsOrderUnlessThatIsItsOwn() {
    openOrder("A");
    openOrder("B");
    beginNextDay();
    assertThat(chain.cancelOrder(createCancel(2, 1, "CA", "A"))).containsExactly(1L, 0L, 0L);
    assertThat(chain.cancelOrder(createCancel(2, 1, "CB", "B").withOrderDay(1)))
        .containsExactly(1L, 0L, 0L);
  }

  @Test
  void statusIsClosedIfLateFillsCannotBeSeparatedFromThoseBeforeTheOrder() {
    assertFill("A", 7, 1, "late_fill");
    openOrder("A");
    assertCancel(1, "A", "ok");
    assertFill("A", 2, 10, "late_fill");

    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("closed 0 -1");
  }

  @Test
  void fillThatPrecedesAnOrderIsNotPartOfItsStatus() {
    assertFill("A", 7, 1, "late_fill");
    openOrder("A");
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("open 10 0");

    assertFill("A", 4, 10, "ok");
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("partially_filled 6 4");
    assertFill("A", 6, 10, "ok");
    assertThat(chain.queryOrder(1, 1, "A")).isEqualTo("filled 0 10");
  }

  @Test
  void clientKillSwitchAppliesOnEveryGateway() throws IOException {
    String client = "c".repeat(Limits.MAX_ID_LENGTH);
    openOrder("A");
    assertDecision(createClientKillSwitch(client, true), "ok");
    assertDecision(createClientKillSwitch("x", true), "ok");
    assertDecision(createOrderLimit(2, 7, 0), "ok");
    chain.reloadFromSnapshots();
    assertThat(chain.listControls())
        .containsExactly("ACCOUNT 2 0 7", "CLIENT " + client + " 1 0", "CLIENT x 1 0");
    assertDecision(createOrder(1, 1, "B", 1, 1).withClient(client).withSession(2), "kill_switch");
    assertDecision(createOrder(1, 1, "C", 1, 1).withClient("desk-b"), "ok");
    assertDecision(createClientKillSwitch(client, false), "ok");
    assertDecision(createOrder(1, 1, "D", 1, 1).withClient(client), "ok");
  }

  @Test
  void accountLimitOverridesTheFirmDefault() {
    assertAmount(RecordType.DEPOSIT, 1, 10_000, "ok");
    assertAmount(RecordType.DEPOSIT, 2, 10_000, "ok");
    assertDecision(createOrderLimit(0, 10, 100), "ok");
    assertDecision(createOrderLimit(2, 20, 0), "ok");
    assertOrder(1, 10, 10, "ok");
    assertOrder(1, 11, 1, "quantity_limit");
    assertOrder(2, 20, 5, "ok");
    assertOrder(2, 20, 6, "value_limit");
  }

  /** Deposits 1,000 to account 1, and opens an order of 10 times 10. */
  private void openOrder(String id) {
    assertAmount(RecordType.DEPOSIT, 1, 1000, "ok");
    assertDecision(createOrder(day, 1, id, 10, 10), "ok");
  }

  private void expireOrders() {
    assertDecision(createEndOfDay(++endOfDayCount), "ok");
  }

  private void beginNextDay() {
    day++;
    assertDecision(createTradingDayChanged(day, day + 1, day - 1), "ok");
  }

  private void assertLongSymbolOrder(String id, String symbol, String expected) {
    assertDecision(createOrder(day, 1, id, 1, 1).withCondition(symbol, Side.BUY), expected);
  }

  private void applyMassCancel() {
    assertDecision(
        createDecisionQuery(day, 1, generateId()).withType(RecordType.MASS_CANCEL), "ok");
  }

  private void assertOrder(long account, long quantity, long price, String expected) {
    assertDecision(createOrder(day, account, generateId(), quantity, price), expected);
  }

  private void assertCancel(long account, String orderId, String expected) {
    assertDecision(createCancel(day, account, generateId(), orderId), expected);
  }

  private void assertFill(String orderId, long quantity, long price, String expected) {
    assertDecision(
        createFill(day, 1, generateId(), orderId, quantity, price).withOrderDay(day), expected);
  }

  private void assertAmount(RecordType type, long account, long amount, String expected) {
    assertDecision(createDeposit(day, account, generateId(), amount).withType(type), expected);
  }

  private void assertDecision(LoggedRecord record, String expected) {
    assertThat(chain.decideRecord(record)).isEqualTo(expected);
  }

  private String generateId() {
    return "id-" + idCount++;
  }

  private long getRiskMetric(String name) {
    return chain.getStage(Role.RISK).getMetric(name);
  }

  private long countIndexReads() {
    StageHost order = chain.getStage(Role.ORDER);
    return order.getMetric("index_cached_reads_total")
        + order.getMetric("index_blocking_reads_total");
  }
}
