package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.ControlRecord.Resize;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenOrderLimitPolicyTest {
  private static final long CEILING = 50_000_000;

  private final PolicyRunner runner = new PolicyRunner(new OpenOrderLimitPolicy());

  @Test
  void followsTheSmallestCapacityUpToTheCeiling() {
    configureAccounts(60_000);

    assertThat(reportCapacities(9_000_000, 0, 0)).isEmpty();
    assertThat(reportCapacities(9_000_000, 0, 5_000_000))
        .containsExactly(new OpenOrderLimit(4_680_000, 160_000));
    assertThat(reportCapacities(9_000_000, 1_000_000, 5_000_000))
        .containsExactly(new OpenOrderLimit(680_000, 160_000));
    assertThat(reportCapacities(90_000_000, 1_000_000, 60_000_000)).isEmpty();
    assertThat(reportCapacities(90_000_000, 70_000_000, 60_000_000))
        .containsExactly(new OpenOrderLimit(CEILING, 5_000_000));
  }

  /** A new leader has no report of a replica that is down. */
  @Test
  void lowersButDoesNotRaiseTheLimitWithoutAReportOfEveryReplica() {
    configureAccounts(60_000);
    reportCapacities(9_000_000, 1_000_000, 5_000_000);

    assertThat(reportCapacities(9_000_000, 0, 5_000_000)).isEmpty();
    assertThat(reportCapacities(9_000_000, 0, 900_000))
        .containsExactly(new OpenOrderLimit(580_000, 160_000));
  }

  @Test
  void addsTheAccountsOfAResizeWithoutAReportOfEveryReplica() {
    configureAccounts(500_000);
    runner.log.appendRecord(new OpenOrderLimit(3_680_000, 160_000));

    assertThat(reportCapacities(9_000_000, 0, 5_000_000))
        .containsExactly(new OpenOrderLimit(2_800_000, 600_000));
  }

  @Test
  void addsTheAccountsOfAResizeUnderALowCeilingWithoutAReportOfEveryReplica() {
    runner.log.appendRecord(new Configure(new PartitionSettings(0, 1, 60_000, 8), 1, 2));
    reportCapacities(9_000_000, 3_000_000, 5_000_000);

    runner.log.appendRecord(new Resize(500_000, 1, 8));
    reportCapacities(9_000_000, 0, 5_000_000);

    assertThat(runner.log.getState().getOpenOrderLimit()).isEqualTo(new OpenOrderLimit(8, 750_000));
  }

  @Test
  void keepsALowCeilingWithoutAReportOfEveryReplica() {
    runner.log.appendRecord(new Configure(new PartitionSettings(0, 1, 60_000, 8), 1, 2));

    assertThat(reportCapacities(9_000_000, 0, 5_000_000))
        .containsExactly(new OpenOrderLimit(8, 1_250_000));
  }

  @Test
  void unusedAccountRowsAreNotRequiredOfASpareAndYieldToAHigherCeiling() {
    runner.log.appendRecord(new Configure(new PartitionSettings(0, 1, 60_000, 8), 1, 2));
    reportCapacities(9_000_000, 3_000_000, 5_000_000);
    assertThat(OpenOrderLimitPolicy.computeUsableCapacity(runner.log.getState()))
        .isEqualTo(320_008);

    runner.log.appendRecord(new Resize(60_000, 1, CEILING));

    assertThat(runner.runForMillis(100)).containsExactly(new OpenOrderLimit(2_680_000, 160_000));
  }

  @Test
  void accountsThatFitGetTheirMemoryFirstAndKeepItAfterAResizeThatDoesNotFit() {
    configureAccounts(50_000_000);
    long capacity = OpenOrderLimitPolicy.computeRequiredCapacity(50_000_000, 20_000_000);
    assertThat(reportCapacities(capacity, capacity, capacity))
        .containsExactly(new OpenOrderLimit(20_000_000, 50_100_000));

    runner.log.appendRecord(new Resize(1_000_000_000, 1, CEILING));

    assertThat(runner.runForMillis(100)).isEmpty();
  }

  @Test
  void accountsThatDoNotFitGetHalfOfTheMemory() {
    configureAccounts(1_000_000_000);

    assertThat(reportCapacities(4_000_000, 4_000_000, 4_000_000))
        .containsExactly(new OpenOrderLimit(2_000_000, 1_000_000));
    assertThat(runner.log.getState().getOpenOrderLimit().getRequiredCapacity())
        .isEqualTo(4_000_000);
  }

  private void configureAccounts(long accountCount) {
    runner.log.appendRecord(
        new Configure(new PartitionSettings(0, 1, accountCount, CEILING), 1, 2));
  }

  private List<ControlRecord> reportCapacities(long... capacitiesByReplica) {
    for (int replicaIndex = 0; replicaIndex < capacitiesByReplica.length; replicaIndex++) {
      runner.health.tableCapacities.put(
          NodeId.of(Role.RISK, replicaIndex), capacitiesByReplica[replicaIndex]);
    }
    return runner.runForMillis(100);
  }
}
