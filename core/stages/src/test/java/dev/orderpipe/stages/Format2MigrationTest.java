package dev.orderpipe.stages;

import static dev.orderpipe.stages.LoggedRecord.createAccountQuery;
import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createDecisionQuery;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Continues from the snapshots that commit 4346c72 wrote after these records of account 1: on day 1
 * the deposit D of 1,000; on day 2 the orders A0 to A39 of 2 times 5, the cancel C of A0, a limit
 * of 50 on the quantity, and a kill switch of account 2 that was released again.
 */
class Format2MigrationTest {
  private final StageChain chain = new StageChain(new StorageSettings(4, 4, 0));

  Format2MigrationTest() throws IOException {
    chain.importSnapshots("/stages-format-2.gz");
  }

  @AfterEach
  void closeChain() {
    chain.close();
  }

  @Test
  void storedEntriesMatchEveryClient() {
    assertDecision(createDeposit(1, 1, "D", 1000).withClient("desk-a"), "ok, duplicate");
    assertDecision(createDeposit(2, 1, "D", 1000).withoutDate(), "ambiguous_day");
    assertDecision(createOrder(2, 1, "A1", 2, 5).withClient("desk-b"), "ok, duplicate");
    assertDecision(createOrder(2, 1, "A1", 2, 6), "id_conflict");
    assertDecision(
        createCancel(2, 1, "C", "A0").withClient("desk-a").withCondition("BRK.B", Side.BUY),
        "ok, duplicate");
  }

  @Test
  void keepsBalancesAndControls() {
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 390L, 0L, 39L);
    assertThat(chain.listControls()).containsExactly("ACCOUNT 1 0 50");
    assertDecision(createOrder(2, 1, "B", 51, 1), "quantity_limit");
  }

  @Test
  void migratedOrdersCanBeCancelledAndFilledAfterAnotherSnapshot() throws IOException {
    chain.reloadFromSnapshots();
    assertDecision(createCancel(2, 1, "C0", "A0"), "unknown_order");
    assertDecision(
        createCancel(2, 1, "C1", "A1").withClient("").withCondition("BRK.B", Side.BUY), "ok");
    assertDecision(createFill(2, 1, "F1", "A2", 1, 4), "ok");
    assertThat(chain.queryOrder(2, 1, "A2")).isEqualTo("partially_filled 0 1");
    assertDecision(createFill(2, 1, "F2", "A2", 1, 6), "ok");
    assertThat(chain.queryOrder(2, 1, "A2")).isEqualTo("filled 0 2");
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 380L, 10L, 37L);
    assertDecision(createEndOfDay(2), "ok");
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 10L, 10L, 0L);
  }

  @ParameterizedTest
  @CsvSource({
    "BRK.B, BUY, ok",
    "BRK.B, NULL_VAL, ok",
    "BRK.B, SELL, order_mismatch",
    "MSFT, BUY, order_mismatch",
    "MSFT, NULL_VAL, order_mismatch",
    "'', BUY, order_mismatch"
  })
  void cancelOfAMigratedOrderIsCheckedAlsoAfterAFill(String symbol, Side side, String expected)
      throws IOException {
    assertDecision(createFill(2, 1, "F", "A2", 1, 3), "ok");
    chain.reloadFromSnapshots();

    for (String orderId : List.of("A1", "A2")) {
      assertDecision(
          createCancel(2, 1, "C" + orderId, orderId).withClient("").withCondition(symbol, side),
          expected);
    }
    assertThat(chain.queryAccount(1).getLast()).isEqualTo(expected.equals("ok") ? 37 : 39);
  }

  @Test
  void migratedOrderCanBeCancelledAfterAFillAboveItsValue() {
    assertDecision(createFill(2, 1, "F", "A1", 1, 11), "ok");
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 391L, 11L, 39L);
    assertDecision(createCancel(2, 1, "C1", "A1"), "ok");
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 391L, 11L, 38L);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, ok", "2, 2, unknown_order", "2, 1, ok"})
  void cancelWithASymbolFindsThatAMigratedOrderIsFilled(
      int rulesVersion, int fillQuantity, String expected) {
    assertDecision(LoggedRecord.createSessionOpened(rulesVersion), "ok");
    assertDecision(createFill(2, 1, "F", "A1", fillQuantity, 4), "ok");

    assertDecision(
        createCancel(2, 1, "C1", "A1").withClient("").withCondition("BRK.B", Side.BUY), expected);
  }

  @Test
  @ExpectedToFail(
      value =
          "Format 2 has the order's quantity only in a hash with its symbol, which a fill lacks",
      withExceptions = AssertionError.class)
  void completeFillAtAnotherPriceClosesAMigratedOrder() {
    assertDecision(LoggedRecord.createSessionOpened(RulesVersion.CURRENT), "ok");
    assertDecision(createFill(2, 1, "F", "A1", 2, 4), "ok");

    assertDecision(createCancel(2, 1, "C1", "A1"), "unknown_order");
  }

  @Test
  void massCancelClosesMigratedOrdersAndLaterOrdersFreeTheirRows() {
    assertDecision(createDecisionQuery(2, 1, "M").withType(RecordType.MASS_CANCEL), "ok");
    assertDecision(createCancel(2, 1, "C1", "A1"), "unknown_order");
    for (int i = 0; i < 10; i++) {
      assertDecision(createOrder(2, 1, "B" + i, 1, 1), "ok");
    }
    assertThat(chain.queryAccount(1)).containsExactly(1000L, 10L, 0L, 10L);
    assertThat(chain.getStage(Role.RISK).getMetric("risk_order_rows")).isEqualTo(10);
  }

  /** A log of format 1 reserved 24 bytes for each record's body, or the logged length. */
  @Test
  void outputForRecordsOfFormat1FitsTheirBatches() throws IOException {
    List<LoggedRecord> records =
        List.of(
            createOrder(2, 1, "x", Long.MAX_VALUE, Long.MAX_VALUE),
            createCancel(2, 1, "y", "x"),
            createAccountQuery(1));
    BatchReader orderOutput = chain.getStage(Role.ORDER).applyRecords(records);
    for (BatchReader output :
        List.of(orderOutput, chain.getStage(Role.RISK).applyBatch(orderOutput))) {
      output.reset();
      for (LoggedRecord record : records) {
        output.next();
        assertThat(output.getBodyLength()).isLessThanOrEqualTo(Math.max(24, record.length()));
      }
    }
  }

  private void assertDecision(LoggedRecord record, String expected) {
    assertThat(chain.decideRecord(record)).isEqualTo(expected);
  }
}
