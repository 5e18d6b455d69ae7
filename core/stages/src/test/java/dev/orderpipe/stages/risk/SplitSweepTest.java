package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.stages.LoggedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each account has a limit, a group with a limit, a short position with 20 of collateral, a
 * replaced day order of 6, a good-till-cancelled order of 3, and a sell that claims a position.
 */
class SplitSweepTest {
  private static final int ACCOUNT_EXPOSURE = 29;
  private static final int DAY_EXPOSURE = 6;
  private static final int LARGE_ACCOUNT_COUNT = 1500;

  private final TradingScript script = new TradingScript();
  private List<String> accounts = List.of();
  private HashRange range = HashRange.ALL;
  private int orderCount;

  SplitSweepTest() throws IOException {}

  @AfterEach
  void closeScript() {
    script.close();
  }

  @ParameterizedTest
  @CsvSource({"false, 100, 50", "true, 100, 50", "false, -100, -50"})
  void smallPartitionIsSweptAtTheSplit(boolean isChild, int unusedBudget, int expectedShare) {
    createAccounts(40, unusedBudget);

    splitPartition(isChild);

    assertThat(getMetric("risk_split_sweep_active")).isZero();
    assertOnlyOwnRows();
    String account = listOwnAccounts().getFirst();
    script.runLine("mass_cancel " + account);
    script.runLine("end_of_day 1");
    assertUnusedBudget(expectedShare + 3 + DAY_EXPOSURE * listOwnAccounts().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largePartitionKeepsItsShareOfTheBudgetInEveryStep(boolean isChild) throws IOException {
    createAccounts(LARGE_ACCOUNT_COUNT, 100);
    splitPartition(isChild);

    assertThat(getMetric("risk_accounts")).isEqualTo(LARGE_ACCOUNT_COUNT);
    assertThat(listVisitedAccounts()).containsExactlyInAnyOrderElementsOf(listOwnAccounts());
    while (getMetric("risk_split_sweep_active") != 0) {
      assertUnusedBudget(50);
      script.chain.reloadFromSnapshots();
      applyOtherRecords(2000);
    }

    assertOnlyOwnRows();
    assertUnusedBudget(50);
  }

  @Test
  void listingTheControlsOmitsTheMovedOnesAndFinishesTheSweep() {
    createAccounts(LARGE_ACCOUNT_COUNT, 100);
    splitPartition(/* isChild= */ true);

    assertThat(script.chain.listControls()).hasSize(1 + 2 * listOwnAccounts().size());
    assertOnlyOwnRows();
  }

  @ParameterizedTest
  @ValueSource(strings = {"end_of_day 1", "kill_switch firm cancel=1"})
  void bulkCloseDuringTheSweepFreesOnlyTheOwnAccountsBudget(String command) {
    createAccounts(LARGE_ACCOUNT_COUNT, 100);
    splitPartition(/* isChild= */ false);

    script.runLine(command);
    script.runLine("kill_switch firm engaged=0");
    assertUnusedBudget(50);
    finishSweep();

    int releasedExposure = DAY_EXPOSURE + (command.startsWith("kill_switch") ? 3 : 0);
    assertUnusedBudget(50 + releasedExposure * listOwnAccounts().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondSplitDuringTheSweepDividesTheRemainingBudget(boolean isChild) {
    createAccounts(LARGE_ACCOUNT_COUNT, 100);
    splitPartition(/* isChild= */ false);

    splitPartition(isChild);
    finishSweep();

    assertOnlyOwnRows();
    assertUnusedBudget(25);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void budgetThatIsSetDuringTheSweepIsNotDivided(boolean isChild) {
    createAccounts(LARGE_ACCOUNT_COUNT, 100);
    splitPartition(isChild);

    script.runLine("exposure_limit firm " + (ACCOUNT_EXPOSURE * listOwnAccounts().size() + 7));
    finishSweep();

    assertUnusedBudget(7);
  }

  private void createAccounts(int count, int unusedBudget) {
    accounts = IntStream.range(0, count).mapToObj(i -> "G" + i + ":1").toList();
    script.runLine("reference_price IBM 10");
    script.applySteps(
        accounts.stream()
            .flatMap(
                account ->
                    """
                    open_account @ cash
                    deposit @ 1000000
                    order_limit @ quantity=1000000
                    exposure_limit # 1000000
                    set_position @ IBM 1 sell_short
                    set_position @ MSFT 5
                    order @ A buy 1 MSFT 1
                    replace @ A 2 3
                    order @ B buy 1 GE 3 tif=gtc
                    order @ C sell 2 MSFT 1\
                    """
                        .replace("@", account)
                        .replace("#", account.replace(":1", ""))
                        .lines())
            .toList());
    script.runLine("exposure_limit firm " + (ACCOUNT_EXPOSURE * count + unusedBudget));
  }

  private void splitPartition(boolean isChild) {
    long boundary = range.firstHash() + ((range.lastHash() - range.firstHash()) >>> 1);
    SplitCommit split =
        new SplitCommit(new SplitPlan(1, 0, 1, List.of()), 1, range, boundary, isChild);
    BatchWriter batch = new BatchWriter(1024);
    batch.beginBatch(1, 0);
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    int bodyOffset = batch.getBodyOffset();
    split.appendRecord(batch);
    script.chain.decideRecord(
        LoggedRecord.encode(
            Sessions.SEQUENCER,
            RecordType.SPLIT_COMMITTED.getCode(),
            body -> {
              body.putBytes(0, batch.getBuffer(), bodyOffset, batch.getLength() - bodyOffset);
              return batch.getLength() - bodyOffset;
            }));
    range = split.getOwnedRange();
    script.runLine("reference_price IBM 10");
  }

  private void finishSweep() {
    while (getMetric("risk_split_sweep_active") != 0) {
      applyOtherRecords(2000);
    }
  }

  private void applyOtherRecords(int count) {
    script.applySteps(Collections.nCopies(count, "reference_price IBM 10"));
  }

  private void assertUnusedBudget(int expected) {
    String account = listOwnAccounts().getFirst();
    String id = "N" + ++orderCount;
    script.runLine("order %s %s buy %d F 1".formatted(account, id, expected));
    script.runLine("order %s %sX buy 1 F 0.0001 | firm_limit".formatted(account, id));
    script.runLine("cancel %s %s".formatted(account, id));
  }

  private void assertOnlyOwnRows() {
    int count = listOwnAccounts().size();
    assertThat(count).isBetween(1, accounts.size() - 1);
    assertThat(
            List.of("accounts", "groups", "replaces", "order_rows", "positions", "controls")
                .stream()
                .map(name -> (int) getMetric("risk_" + name)))
        .containsExactly(count, count, count, 3 * count, 3 * count, 2 * count + 1);
    for (String account : listOwnAccounts().subList(0, 3)) {
      script.runLine("account " + account + " | 1000000 29 3");
      script.runLine("positions " + account + " | IBM -1 collateral=20, MSFT 5 claimed=2");
    }
  }

  private List<String> listOwnAccounts() {
    return accounts.stream().filter(name -> range.containsAccount(AccountIds.parse(name))).toList();
  }

  private List<String> listVisitedAccounts() {
    List<String> names = new ArrayList<>();
    ((RiskStateMachine) script.chain.getStage(Role.RISK).getMachine())
        .forEachAccount((account, _, _, _, _, _, _) -> names.add(AccountIds.format(account)));
    return names;
  }

  private long getMetric(String name) {
    return script.chain.getStage(Role.RISK).getMetric(name);
  }
}
