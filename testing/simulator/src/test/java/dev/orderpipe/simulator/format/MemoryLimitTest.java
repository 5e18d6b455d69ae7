package dev.orderpipe.simulator.format;

import static dev.orderpipe.simulator.format.SampleWriter.ACCOUNT;
import static dev.orderpipe.simulator.format.SampleWriter.BALANCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.node.memory.MemoryBudget;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.ClusterRules;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P14 on all 12 nodes. A capacity of 4n holds 2n open orders and n accounts. */
class MemoryLimitTest {
  @Test
  void rejectsWhatExceedsTheSmallestMemory() throws IOException {
    SampleCluster cluster = startWithFourOpenOrders();

    assertThat(submitOrder(cluster, 5)).isEqualTo(Reason.TOO_MANY_OPEN_ORDERS);
    assertThat(submitDeposit(cluster, ACCOUNT + 1)).isEqualTo(Reason.OK);
    assertThat(submitDeposit(cluster, ACCOUNT + 2)).isEqualTo(Reason.TOO_MANY_ACCOUNTS);
  }

  @Test
  void restartWithLessMemoryLowersTheLimitAndEvictsNothing(@TempDir Path directory)
      throws IOException {
    Path archive = directory.resolve("cluster.zip");
    startWithFourOpenOrders().writeArchive(archive);

    SampleCluster cluster = SampleCluster.startFromArchive(archive, 4, 4, 400);

    for (int number = 1; number <= 3; number++) {
      assertThat(submitOrder(cluster, 10 + number)).isEqualTo(Reason.TOO_MANY_OPEN_ORDERS);
      Request cancel = new Request().setCancel(ACCOUNT, "cancel-" + number, "order-" + number);
      assertThat(cluster.submitRequest(cancel).getReason()).isEqualTo(Reason.OK);
    }
    assertThat(submitOrder(cluster, 20)).isEqualTo(Reason.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaThatIsTooSmallSaysSoAndRejoinsAfterTheClose(
      boolean ordersAreInSnapshot, @TempDir Path directory) throws IOException {
    SampleCluster original = SampleCluster.startEmpty();
    original.submitRequest(new Request().setDeposit(ACCOUNT, "deposit", 10_000 * BALANCE));
    original.waitForCheckpoint();
    original.submitAcceptedRequests(5000, number -> SampleWriter.createOrder(ACCOUNT, number, 1));
    if (ordersAreInSnapshot) {
      original.waitForCheckpoint();
    }
    Path archive = directory.resolve("cluster.zip");
    original.writeArchive(archive);

    SampleCluster cluster = SampleCluster.startFromArchive(archive, 400, 100_000, 100_000);

    cluster.waitUntil(
        "risk-1 states its shortage",
        () -> cluster.getStatus("risk-1").detail().startsWith("too little memory"));
    assertThat(submitOrder(cluster, 6000)).isEqualTo(Reason.TOO_MANY_OPEN_ORDERS);
    assertThat(cluster.submitRequest(new Request().setEndOfDay(1, "test", "close")).getReason())
        .isEqualTo(Reason.OK);
    cluster.waitUntil("risk-1 has rejoined", () -> cluster.getStatus("risk-1").caughtUp());
    assertThat(cluster.sumMetric("replica_corrupt_snapshots_total")).isZero();
  }

  @Test
  void benchDemandsNoMoreThanTheSmallestMemoryHolds() {
    assertThat(ClusterRules.MIN_OPEN_ORDER_CAPACITY)
        .isLessThanOrEqualTo(MemoryBudget.MIN_OPEN_ORDER_CAPACITY);
  }

  private static SampleCluster startWithFourOpenOrders() throws IOException {
    SampleCluster cluster = SampleCluster.startEmpty(400, 8, 16);
    assertThat(submitDeposit(cluster, ACCOUNT)).isEqualTo(Reason.OK);
    cluster.waitForCheckpoint();
    for (int number = 1; number <= 4; number++) {
      assertThat(submitOrder(cluster, number)).isEqualTo(Reason.OK);
    }
    return cluster;
  }

  private static Reason submitDeposit(SampleCluster cluster, long account) {
    return cluster.submitRequest(new Request().setDeposit(account, "deposit", BALANCE)).getReason();
  }

  private static Reason submitOrder(SampleCluster cluster, int number) {
    return cluster.submitRequest(SampleWriter.createOrder(ACCOUNT, number, 1)).getReason();
  }
}
