package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.FixTestClient.assertFields;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quickfix.Message;

/**
 * A FIX client with one open order on each of some accounts, for a test that changes the cluster.
 */
final class FollowedOrders implements AutoCloseable {
  private static final int QUANTITY = 100;

  private final Map<Integer, String> daysByAccount = new TreeMap<>();
  private final CommandProcess process;
  private final HttpTestClient venue;
  private final FixTestClient engine;
  private int fillCount;

  /** {@code client} may also deposit and report fills. */
  FollowedOrders(GatewayProcess gateway, Credentials client, int firstAccount, int lastAccount)
      throws Exception {
    process = gateway.process();
    venue = new HttpTestClient(gateway, client);
    engine = new FixTestClient(gateway, client).includeUnsolicitedReports();
    for (int account = firstAccount; account <= lastAccount; account++) {
      venue.postDeposit(account, "funds", QUANTITY);
      Message report = engine.requestReport(FixTestClient.createOrder(account, "A", QUANTITY));
      daysByAccount.put(account, report.getString(FIX44Tags.OrderID).split("-", 2)[0]);
    }
  }

  /** Fills one share of each order, and expects exactly its report. */
  void fillOrders() throws Exception {
    fillCount++;
    for (Map.Entry<Integer, String> order : daysByAccount.entrySet()) {
      String fill =
          "{'account':%d,'id':'F%d','order_id':'A','order_day':%s,'quantity':1,'price':1}"
              .formatted(order.getKey(), fillCount, order.getValue());
      venue.postJson("/v1/fills", fill, 200);
      assertFields(engine.awaitReport(), "1=" + order.getKey(), "150=F", "14=" + fillCount);
    }
  }

  /** Expects one report of each order, in any order. */
  void expectReports(String execType) throws Exception {
    Set<Integer> accounts = new HashSet<>(daysByAccount.keySet());
    while (!accounts.isEmpty()) {
      Message report = engine.awaitReport();
      assertFields(report, "150=" + execType, "14=" + fillCount);
      assertThat(accounts.remove(report.getInt(FIX44Tags.Account))).isTrue();
    }
  }

  void awaitHealth() throws IOException {
    venue.awaitStatus("/health", 200);
  }

  @Override
  public void close() throws IOException {
    engine.close();
    venue.close();
    assertThat(process.getHandle().isAlive())
        .as("the gateway runs; error output:%n%s", process.readErrorOutput())
        .isTrue();
  }
}
