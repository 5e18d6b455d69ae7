package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.examples.router.DemoExchange;
import dev.orderpipe.examples.router.Router;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedSubscriber;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example router through node failures, and through its own crashes. */
class RouterTest {
  private static final long PRICE = Money.parse("10");

  @TempDir private Path directory;
  private ClusterFixture fixture;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void routesEachOrderOnceAndReportsEachFillOnce() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    Path clusterPath = fixture.openCluster().directory().path();
    try (GatewayClient client = GatewayClient.connect(clusterPath, 1);
        RouterProcess router = startRouter(clusterPath)) {
      submitAccepted(client, new Request().setDeposit(1, "D", Money.parse("1000")));
      submitAccepted(client, new Request().setDeposit(2, "D", Money.parse("1000")));
      submitOrder(client, 1, "B1", Side.BUY);
      submitOrder(client, 1, "B1", Side.BUY);
      assertThat(
              client
                  .submit(new Request().setOrder(3, "R", "X", Side.BUY, 1, PRICE))
                  .join()
                  .getOutcome())
          .isEqualTo(Outcome.REJECTED);
      submitOrder(client, 1, "S1", Side.SELL);
      submitOrder(client, 1, "S2", Side.SELL);
      router.awaitRouted(submitOrder(client, 2, "S1", Side.SELL).getSequence());
      router.awaitRouted(
          submitAccepted(client, new Request().setCancel(1, "C1", "S1")).getSequence());

      fixture.killNodes(
          List.of(
              fixture.openCluster().selectNode("sequencer-2"),
              fixture.openCluster().selectNode("reply-1")));
      submitAccepted(client, new Request().setMassCancel(1, "M1"));
      fixture.runCommand("end-of-day").assertExitCode(0);
      Result last = submitAccepted(client, new Request().setAccountQuery(1));
      assertThat(router.awaitRouted(last.getSequence()))
          .containsExactly(
              "filled account=1 id=B1",
              "resting account=1 id=S1",
              "resting account=1 id=S2",
              "resting account=2 id=S1",
              "cancelled account=1 id=S1",
              "cancelled account=1 id=S2",
              "expired account=2 id=S1");
      assertThat(last.getExposure()).isEqualTo(PRICE);

      router.killProcess();
      String earlierPosition = Files.readString(router.getPositionFile());
      long sequence = submitOrder(client, 1, "B2", Side.BUY).getSequence();
      submitAccepted(client, new Request().setDeposit(1, "EXEC-" + sequence, 1));
      for (int run = 0; run < 2; run++) {
        Files.writeString(router.getPositionFile(), earlierPosition);
        try (RouterProcess restarted = startRouter(clusterPath)) {
          restarted.awaitRouted(
              submitAccepted(client, new Request().setAccountQuery(1)).getSequence());
        }
        assertThat(submitAccepted(client, new Request().setAccountQuery(1)).getExposure())
            .isEqualTo(2 * PRICE);
      }
    }
    assertThat(fixture.runCommand("audit", "--account=1").assertExitCode(0).output())
        .containsSubsequence(
            ",1,B1,X,buy,1,10.0000,,,accepted,ok,,,,,desk-a,",
            ",1,M1,",
            ",2,fill,",
            ",1,10.0000,,B2,accepted,ok,");
  }

  @Test
  void routesOnlyOrdersThatAreStillOpen() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    Path clusterPath = fixture.openCluster().directory().path();
    try (GatewayClient client = GatewayClient.connect(clusterPath, 1)) {
      submitAccepted(client, new Request().setDeposit(1, "D", Money.parse("1000")));
      submitOrder(client, 1, "EXPIRED", Side.BUY);
      fixture.runCommand("end-of-day").assertExitCode(0);
      submitOrder(client, 1, "CANCELLED", Side.BUY);
      submitAccepted(client, new Request().setCancel(1, "C", "CANCELLED"));
      submitOrder(client, 1, "FILLED", Side.BUY);
      submitAccepted(
          client, new Request().setFill(1, "F", "FILLED", 1, PRICE, client.getCurrentDay(1)));
      submitOrder(client, 1, "OPEN", Side.BUY);

      assertThat(routeFromStart(clusterPath, client)).containsExactly("filled account=1 id=OPEN");
      assertThat(routeFromStart(clusterPath, client)).isEmpty();
      assertThat(submitAccepted(client, new Request().setAccountQuery(1)).getExposure())
          .isEqualTo(2 * PRICE);
    }
  }

  @Test
  void continuesAfterAFillThatCannotBeReported() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    Path clusterPath = fixture.openCluster().directory().path();
    try (GatewayClient client = GatewayClient.connect(clusterPath, 1);
        FeedSubscriber feed = FeedSubscriber.openAtOldest(FeedAccess.read(clusterPath), 0)) {
      submitAccepted(client, new Request().setDeposit(1, "D", Money.parse("1000")));
      submitOrder(client, 1, "A", Side.BUY);
      String conflictingId = "EXEC-" + submitOrder(client, 1, "B", Side.BUY).getSequence();
      submitAccepted(
          client,
          new Request()
              .setFill(1, conflictingId, "OTHER", 1, PRICE)
              .setTradingDay(client.getCurrentDay(1)));
      long lastSequence = submitOrder(client, 1, "C", Side.BUY).getSequence();
      Router router =
          new Router(
              feed,
              client,
              new DemoExchange(
                  directory.resolve("book"), () -> client.getCurrentDay(1), System.out));

      while (feed.getPosition().sequence() < lastSequence) {
        router.routeEvents();
      }

      assertThat(submitAccepted(client, new Request().setAccountQuery(1)).getOpenOrderCount())
          .isOne();
    }
  }

  /** A delay for each of the refused requests would add up to five minutes. */
  @Test
  void continuesSoonAfterAnOutageWithABacklog() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    Cluster cluster = fixture.openCluster();
    long lastSequence;
    try (GatewayClient client = GatewayClient.connect(cluster.directory().path(), 1)) {
      submitAccepted(client, new Request().setDeposit(1, "D", Money.parse("1000000")));
      for (int round = 0; round < 30; round++) {
        assertThat(
                IntStream.range(100 * round, 100 * (round + 1))
                    .mapToObj(
                        index ->
                            client.submit(
                                new Request().setOrder(1, "A-" + index, "X", Side.BUY, 1, PRICE)))
                    .toList())
            .allMatch(result -> result.join().getOutcome() == Outcome.ACCEPTED);
      }
      lastSequence = submitOrder(client, 1, "LAST", Side.SELL).getSequence();
    }
    fixture.killNodes(List.of(cluster.selectNode("risk-1"), cluster.selectNode("risk-2")));
    fixture.awaitStatus(
        status ->
            status.nodes().stream()
                .flatMap(node -> node.findStatus().stream())
                .noneMatch(NodeStatus::available));

    try (RouterProcess router = startRouter(cluster.directory().path())) {
      fixture.runCommand("up", "--no-restart").assertExitCode(0);
      long startNs = System.nanoTime();

      assertThat(router.awaitRouted(lastSequence)).hasSize(3001);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(40));
    }
  }

  private List<String> routeFromStart(Path clusterPath, GatewayClient client) throws IOException {
    Files.deleteIfExists(directory.resolve("router/position"));
    try (RouterProcess router = startRouter(clusterPath)) {
      return router.awaitRouted(
          submitAccepted(client, new Request().setAccountQuery(1)).getSequence());
    }
  }

  private RouterProcess startRouter(Path clusterPath) throws IOException {
    return new RouterProcess(clusterPath, directory.resolve("router"), 2, 0);
  }

  private static Result submitOrder(GatewayClient client, long account, String id, Side side) {
    return submitAccepted(
        client,
        new Request()
            .setOrder(account, id, "X", side, 1, PRICE)
            .setClient("desk-a")
            .setTradingDay(client.getCurrentDay(account)));
  }

  private static Result submitAccepted(GatewayClient client, Request request) {
    Result result = client.submit(request).join();
    assertThat(result.getOutcome()).as("%s", result).isEqualTo(Outcome.ACCEPTED);
    return result;
  }
}
