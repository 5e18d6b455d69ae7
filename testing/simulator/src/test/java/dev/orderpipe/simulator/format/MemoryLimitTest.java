package dev.orderpipe.simulator.format;

import static dev.orderpipe.simulator.format.SampleWriter.ACCOUNT;
import static dev.orderpipe.simulator.format.SampleWriter.BALANCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
