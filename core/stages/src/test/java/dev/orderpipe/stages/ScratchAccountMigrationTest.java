package dev.orderpipe.stages;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createOpenOrderLimit;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.ScratchAccounts;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Continues from the snapshots that commit 4346c72 wrote with a limit of 8 open orders, after a
 * deposit of 1,000 each to account 1 and to the first scratch account, and the latter's orders W0
 * to W7 of 2 times 5.
 */
class ScratchAccountMigrationTest {
  private static final long SCRATCH_ACCOUNT = ScratchAccounts.FIRST;

  private final StageChain chain = new StageChain(new StorageSettings(4, 4, 0));

  ScratchAccountMigrationTest() throws IOException {
    chain.importSnapshots("/warm-up-format-2.gz");
  }

  @AfterEach
  void closeChain() {
    chain.close();
  }

  @Test
  void remainingLogOfTheReleaseGetsItsOriginalDecisions() {
    assertDecision(createOrder(1, 1, "A", 1, 1), "too_many_open_orders");
    assertDecision(createCancel(1, SCRATCH_ACCOUNT, "C0", "W0"), "ok");
    assertDecision(createOrder(1, SCRATCH_ACCOUNT, "W8", 2, 5), "ok");
    assertDecision(createCancel(1, SCRATCH_ACCOUNT, "C8", "W8"), "ok");
    assertDecision(createOrder(1, 1, "B", 1, 1), "ok");
  }

  @Test
  void firstLoggedLimitReleasesTheirOrdersAndAccountRows() throws IOException {
    assertDecision(createCancel(1, SCRATCH_ACCOUNT, "C0", "W0"), "ok");
    assertDecision(createOrder(1, SCRATCH_ACCOUNT, "W8", 2, 5), "ok");
    assertThat(chain.decideRecord(createOpenOrderLimit(8, 2))).isEqualTo("ok");
    chain.reloadFromSnapshots();

    assertThat(chain.getStage(Role.RISK).getMetric("risk_open_orders")).isZero();
    assertDecision(createDeposit(1, SCRATCH_ACCOUNT, "E", 1), "unknown_account");
    assertDecision(createDeposit(1, 2, "D", 1), "ok");
    for (int i = 0; i < 8; i++) {
      assertDecision(createOrder(1, 1, "A" + i, 1, 1), "ok");
    }
    assertThat(chain.getStage(Role.RISK).getMetric("risk_order_rows")).isEqualTo(8);
  }

  private void assertDecision(LoggedRecord record, String expected) {
    assertThat(chain.decideRecord(record.withSession(Sessions.FIRST_OPERATOR))).isEqualTo(expected);
  }
}
