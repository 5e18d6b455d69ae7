package dev.orderpipe.simulator.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.nio.file.Path;

/** Writes the sample of a new format version to the path given as the only argument. */
final class SampleWriter {
  static final long ACCOUNT = 1;
  static final long KILLED_ACCOUNT = 2;
  static final long BALANCE = 1_000_000;
  static final long PRICE = 100;
  static final long MAX_QUANTITY = 5;
  static final int ORDER_COUNT = 70;

  /** The last 10 orders are in the log only. */
  private static final int ORDERS_PER_CHECKPOINT = 20;

  private SampleWriter() {}

  static void main(String[] arguments) throws IOException {
    writeSample(Path.of(arguments[0]));
  }

  static void writeSample(Path archive) throws IOException {
    SampleCluster cluster = SampleCluster.startEmpty();
    submitAccepted(cluster, createDeposit());
    submitAccepted(cluster, new Request().setEndOfDay(1, "operator", "sample").setPartition(0));
    submitAccepted(
        cluster,
        new Request()
            .setKillSwitch(
                KillScope.ACCOUNT, KILLED_ACCOUNT, /* engaged= */ true, "operator", "sample"));
    submitAccepted(
        cluster, new Request().setOrderLimit(ACCOUNT, MAX_QUANTITY, 0, "operator", "sample"));
    for (int number = 1; number <= ORDER_COUNT; number++) {
      submitAccepted(cluster, createOrder(ACCOUNT, number, 1));
      if (number % ORDERS_PER_CHECKPOINT == 0) {
        cluster.waitForCheckpoint();
      }
    }
    cluster.writeArchive(archive);
  }

  static Request createDeposit() {
    return new Request().setDeposit(ACCOUNT, "deposit", BALANCE);
  }

  static Request createOrder(long account, int number, long quantity) {
    return new Request().setOrder(account, "order-" + number, "ABC", Side.BUY, quantity, PRICE);
  }

  private static void submitAccepted(SampleCluster cluster, Request request) {
    assertThat(cluster.submitRequest(request).getReason()).isEqualTo(Reason.OK);
  }
}
