package dev.orderpipe.simulator.format;

import static dev.orderpipe.simulator.format.SampleWriter.ACCOUNT;
import static dev.orderpipe.simulator.format.SampleWriter.BALANCE;
import static dev.orderpipe.simulator.format.SampleWriter.KILLED_ACCOUNT;
import static dev.orderpipe.simulator.format.SampleWriter.MAX_QUANTITY;
import static dev.orderpipe.simulator.format.SampleWriter.ORDER_COUNT;
import static dev.orderpipe.simulator.format.SampleWriter.PRICE;
import static dev.orderpipe.simulator.format.SampleWriter.createDeposit;
import static dev.orderpipe.simulator.format.SampleWriter.createOrder;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Position;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts all 12 nodes on stored data directories. A released sample must never be regenerated: a
 * change of its format needs a new version, and an additional sample from {@link SampleWriter}.
 */
class DataDirectoryCompatibilityTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void opensFormatVersion(int version) throws IOException {
    SampleCluster cluster =
        checkSample(Path.of("src/test/resources/data-format-" + version + ".zip"));
    if (version >= 4) {
      checkCashAccount(cluster);
    }
  }

  @Test
  void opensSampleOfThisBuild(@TempDir Path directory) throws IOException {
    Path archive = directory.resolve("sample.zip");
    SampleWriter.writeSample(archive);

    checkCashAccount(checkSample(archive));
  }

  private static SampleCluster checkSample(Path archive) throws IOException {
    SampleCluster cluster = SampleCluster.startFromArchive(archive);
    checkRetries(cluster);
    checkControls(cluster);
    checkAccount(cluster);
    assertThat(cluster.sumMetric("log_damaged_starts_total")).isZero();
    assertThat(cluster.sumMetric("replica_corrupt_snapshots_total")).isZero();
    assertThat(cluster.sumMetric("replica_failed_recoveries_total")).isZero();
    return cluster;
  }

  private static void checkCashAccount(SampleCluster cluster) {
    SampleWriter.listBrokerRequests().forEach(request -> retryAccepted(cluster, request));
    long account = SampleWriter.CASH_ACCOUNT;

    assertThat(cluster.submitRequest(new Request().setAccountQuery(account)).getBalance())
        .isEqualTo(Money.parse("100"));
    Result positions = cluster.submitRequest(new Request().setPositionsQuery(account, 0));
    Position position = requireNonNull(positions.getPositions()).entries().getFirst();
    assertThat(position.symbol()).isEqualTo(SampleWriter.SYMBOL);
    assertThat(position.quantity()).isEqualByComparingTo("4.5");
    assertThat(position.claimedQuantity()).isEqualByComparingTo("2");
    Result status = cluster.submitRequest(new Request().setOrderStatusQuery(account, "replace"));
    OrderState order = requireNonNull(status.getOrderState());
    assertThat(order.timeInForce()).isEqualTo(TimeInForce.GTC);
    assertThat(order.decimalPrice()).isEqualByComparingTo("11");
    assertThat(order.decimalFilledQuantity()).isEqualByComparingTo("1");
  }

  private static void checkRetries(SampleCluster cluster) {
    long previousSequence = retryAccepted(cluster, createDeposit());
    for (int number = 1; number <= ORDER_COUNT; number++) {
      long sequence = retryAccepted(cluster, createOrder(ACCOUNT, number, 1));
      assertThat(sequence).isGreaterThan(previousSequence);
      previousSequence = sequence;
    }
  }

  /** Returns the sequence number of the original decision. */
  private static long retryAccepted(SampleCluster cluster, Request request) {
    Result result = cluster.submitRequest(request);
    assertThat(result.getReason()).isEqualTo(Reason.OK);
    assertThat(result.isDuplicate()).isTrue();
    return result.getSequence();
  }

  private static void checkControls(SampleCluster cluster) {
    Result killed = cluster.submitRequest(createOrder(KILLED_ACCOUNT, 1, 1));
    Result oversized =
        cluster.submitRequest(createOrder(ACCOUNT, ORDER_COUNT + 1, MAX_QUANTITY + 1));

    assertThat(killed.getReason()).isEqualTo(Reason.KILL_SWITCH);
    assertThat(oversized.getReason()).isEqualTo(Reason.QUANTITY_LIMIT);
  }

  private static void checkAccount(SampleCluster cluster) {
    Result cancel = cluster.submitRequest(new Request().setCancel(ACCOUNT, "cancel", "order-1"));
    Result account = cluster.submitRequest(new Request().setAccountQuery(ACCOUNT));

    assertThat(cancel.getReason()).isEqualTo(Reason.OK);
    assertThat(account.getBalance()).isEqualTo(BALANCE);
    assertThat(account.getOpenOrderCount()).isEqualTo(ORDER_COUNT - 1);
    assertThat(account.getExposure()).isEqualTo((ORDER_COUNT - 1) * PRICE);
  }
}
