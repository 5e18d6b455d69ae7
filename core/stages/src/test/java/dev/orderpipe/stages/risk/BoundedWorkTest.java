package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.stages.LoggedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The requests that take several steps or pages, and the tables at their limits. */
class BoundedWorkTest {
  private final TradingScript script = new TradingScript();

  BoundedWorkTest() throws IOException {
    runLines("open_account C cash", "deposit C 100000", "deposit 1 100000");
  }

  @AfterEach
  void closeScript() {
    script.close();
  }

  @Test
  void clientKillSwitchCancelsInStepsAlsoAfterALoad() throws IOException {
    applySteps(3000, i -> "order C D" + i + " buy 1 IBM 1 client=desk");
    applySteps(5000, i -> "order C E" + i + " buy 1 IBM 2 client=other");
    String command = "kill_switch client client=desk cancel=1";

    runLines(command + "| pending", "account C | 100000 13000 8000");
    runLines(command + "| pending", "account C | 100000 11976 6976");
    script.chain.reloadFromSnapshots();
    runLines(command + "| pending", command + "| ok", "account C | 100000 10000 5000");
  }

  @Test
  void listHasEveryOpenOrderWhileTheTableShrinks() {
    applySteps(3000, i -> "order 1 A" + i + " buy 1 IBM 1");
    applySteps(600, i -> "order C S" + i + " buy 1 STALE 1");
    applySteps(40, i -> "order C G" + i + " buy 1 LONG-SYMBOL-" + i + " 1 tif=gtc");
    List<String> entries = new ArrayList<>();
    long cursor = script.readPage("open_orders_query C", 0, entries);
    runLines("end_of_day 1");
    while (cursor != 0) {
      cursor = script.readPage("open_orders_query C", cursor, entries);
    }

    assertThat(script.chain.getStage(Role.RISK).getMetric("risk_order_table_rows")).isLessThan(200);
    assertThat(Set.copyOf(entries)).hasSize(40).allMatch(entry -> entry.startsWith("LONG"));
    assertThat(script.listEntries("open_orders_query C")).hasSize(40);
    assertThat(script.listEntries("open_orders_query 1")).isEmpty();
  }

  @Test
  void listFindsOrdersOnBothSidesOfManyOthers() {
    script.chain.decideRecord(LoggedRecord.createOpenOrderLimit(200_000, 0));
    runLines("order C A buy 1 IBM 1");
    applySteps(140_000, i -> "order 1 A" + i + " buy 1 IBM 0.0001");
    runLines("order C B buy 1 MSFT 1");
    List<String> entries = new ArrayList<>();

    long cursor = script.readPage("open_orders_query C", 0, entries);
    assertThat(entries).containsExactly("MSFT open open=1 filled=0 value=0");
    assertThat(script.readPage("open_orders_query C", cursor, entries)).isZero();
    assertThat(entries).hasSize(2).endsWith("IBM open open=1 filled=0 value=0");
  }

  @Test
  void listOfPositionsStartsAgainIfItsCursorHasLeftIt() {
    applySteps(90, i -> "set_position C S" + i + " 1");
    List<String> entries = new ArrayList<>();
    long cursor = script.readPage("positions_query C", 0, entries);
    runLines("set_position C S" + (89 - entries.size()) + " 0");
    while (cursor != 0) {
      cursor = script.readPage("positions_query C", cursor, entries);
    }

    assertThat(Set.copyOf(entries)).hasSize(89);
    runLines("positions_query 1 cursor=" + Long.MAX_VALUE, "positions_query C cursor=99999");
    runLines("open_orders_query C cursor=-7", "positions_query UNKNOWN | unknown_account");
  }

  @Test
  void fullPositionTableRejectsOrdersButNotFills() {
    script.chain.decideRecord(LoggedRecord.createOpenOrderLimit(100, 0));
    runLines("open_account D cash", "order C A buy 1 IBM 1");
    applySteps(
        (int) getMetric("risk_max_positions"),
        i -> "set_position " + (i % 2 == 0 ? "C" : "D") + " S" + i / 2 + " 1");

    runLines(
        "order C B buy 1 MSFT 1 | too_many_positions",
        "set_position C MSFT 1 | too_many_positions",
        "order C E buy 1 S1 1",
        "fill C A 1 1",
        "fill C X 1 1 buy MSFT | late_fill");
  }

  @Test
  void fullInstrumentTableStillTakesPricesOfItsSymbols() {
    applySteps((int) getMetric("risk_max_instruments"), i -> "reference_price S" + i + " 1");

    runLines(
        "reference_price IBM 1 | too_many_instruments",
        "instrument IBM 1 | too_many_instruments",
        "order C A buy 1 IBM 1 | too_many_positions",
        "order 1 A buy 1 IBM 1",
        "reference_price S1 2");
  }

  @Test
  void duplicateWindowsReuseTheRowsOfEndedOnes() {
    runLines("order_limit firm duplicates=1");
    for (int tenth = 1; tenth <= 100; tenth++) {
      int firstId = 100 * tenth;
      runLines("time " + 100_000 * tenth);
      applySteps(50, i -> "order 1 A" + (firstId + i) + " buy " + (firstId + i) + " IBM 0.0001");
      runLines("order 1 B" + tenth + " buy " + firstId + " IBM 0.0001 | duplicate_order");
      runLines(
          "order 1 C" + tenth + " buy 1 MSFT 1 | " + (tenth % 10 == 1 ? "ok" : "duplicate_order"));
    }

    assertThat(getMetric("risk_duplicate_windows")).isBetween(500L, 1000L);
  }

  @Test
  void gaugesFollowAccountsOverTheirLimitAndStalePrices() throws IOException {
    runLines("reference_price IBM 1", "order 1 A buy 100 IBM 1", "set_balance 1 99");
    runLines("fill C A 200000 1 buy IBM | late_fill");
    script.chain.reloadFromSnapshots();
    waitForMetric("risk_accounts_over_limit", 2);
    waitForMetric("risk_stale_prices", 1);

    runLines("end_of_day 1", "time " + Long.MAX_VALUE / 2, "reference_price IBM 1");
    waitForMetric("risk_accounts_over_limit", 1);
    waitForMetric("risk_stale_prices", 0);
  }

  private void waitForMetric(String name, long expected) throws IOException {
    script.chain.getStage(Role.RISK).waitUntil(() -> getMetric(name) == expected);
  }

  private long getMetric(String name) {
    return script.chain.getStage(Role.RISK).getMetric(name);
  }

  private void applySteps(int count, IntFunction<String> createText) {
    script.applySteps(IntStream.range(0, count).mapToObj(createText).toList());
  }

  private void runLines(String... lines) {
    List.of(lines).forEach(script::runLine);
  }
}
