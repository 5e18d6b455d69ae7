package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Principals;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The future-based API, with real threads and loopback sockets. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatewayClientTest {
  private final SystemEnvironment environment;
  private final Thread serverThread;
  private final GatewayClient client;

  GatewayClientTest() throws IOException {
    SystemEnvironment server = new SystemEnvironment();
    FakePartition partition = new FakePartition(0, _ -> server);
    environment = server;
    serverThread = Thread.ofPlatform().start(() -> server.run(partition.createAgent(NodeId.ALL)));
    client =
        GatewayClient.connect(
            FakePartition.createAccess(Principals.OPERATOR, partition),
            GatewaySettings.DEFAULT.withMaxQueueDelay(Duration.ofMinutes(1)));
  }

  @AfterEach
  void stopThreads() throws InterruptedException {
    client.close();
    environment.stop();
    serverThread.join();
    environment.close();
  }

  @Test
  void keepsTheOrderOfEachThread() {
    for (CompletableFuture<List<Result>> thread : startSubmitters()) {
      assertThat(thread.join())
          .allMatch(result -> result.getOutcome() == Outcome.ACCEPTED)
          .map(Result::getSequence)
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void closeCompletesEveryFutureOfConcurrentSubmitters() {
    List<CompletableFuture<List<Result>>> threads = startSubmitters();
    client.submit(new Request().setAccountQuery(1)).thenRun(client::close).join();
    client.close();

    for (CompletableFuture<List<Result>> thread : threads) {
      assertThat(thread.join())
          .map(Result::getReason)
          .isSubsetOf(Reason.OK, Reason.SESSION_LOST, Reason.CLOSED);
    }
    assertThat(client.submit(new Request().setAccountQuery(1)).join().getReason())
        .isEqualTo(Reason.CLOSED);
  }

  @Test
  void closeCompletesEveryFutureWhoseDependentActionRetries() {
    Request query = new Request().setAccountQuery(1);
    List<CompletableFuture<Result>> retries = new ArrayList<>();
    runAsCallback(
            () -> {
              for (int i = 0; i < 20_000; i++) {
                retries.add(client.submit(query).thenCompose(_ -> client.submit(query)));
              }
              client.close();
            })
        .join();

    assertThat(retries).hasSize(20_000).map(CompletableFuture::join).doesNotContainNull();
  }

  @Test
  void callbackCanJoinAnotherRequest() {
    runAsCallback(() -> assertThat(submitQuery().join().getReason()).isEqualTo(Reason.OK)).join();
  }

  @Test
  void blockedCallbacksDelayNeitherOtherRequestsNorClose() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<CompletableFuture<Void>> callbacks =
        Stream.generate(() -> runAsCallback(release::join)).limit(5).toList();

    assertThat(submitQuery().join().getReason()).isEqualTo(Reason.OK);
    List<CompletableFuture<Result>> pending = Stream.generate(this::submitQuery).limit(99).toList();
    client.close();

    assertThat(pending).allMatch(Future::isDone);
    assertThat(callbacks).noneMatch(Future::isDone);
    release.complete(null);
    callbacks.forEach(CompletableFuture::join);
  }

  @Test
  void callbackThatInterruptsItsThreadAffectsNoOtherRequest() {
    runAsCallback(() -> Thread.currentThread().interrupt()).join();

    runAsCallback(() -> assertThat(Thread.currentThread().isInterrupted()).isFalse()).join();
    assertThat(submitQuery().join().getReason()).isEqualTo(Reason.OK);
  }

  @Test
  void callbackThatThrowsAnErrorFailsOnlyItsOwnFuture() {
    Error error = new StackOverflowError();
    CompletableFuture<Void> callback =
        runAsCallback(
            () -> {
              throw error;
            });

    assertThatThrownBy(callback::join).hasCause(error);
    assertThat(submitQuery().join().getReason()).isEqualTo(Reason.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {Request.UNDATED, 20270110})
  void decisionAndRefusalRepeatTheTradingDayOfTheRequest(int tradingDay) {
    Request deposit = new Request().setDeposit(1, "D-1", 1).setTradingDay(tradingDay);

    assertThat(client.submit(deposit).join().getTradingDay()).isEqualTo(tradingDay);
    client.close();
    assertThat(client.submit(deposit).join().getTradingDay()).isEqualTo(tradingDay);
  }

  private CompletableFuture<Result> submitQuery() {
    return client.submit(new Request().setAccountQuery(1));
  }

  /** Returns once a thread of the client has started {@code action} as a dependent action. */
  private CompletableFuture<Void> runAsCallback(Runnable action) {
    Thread testThread = Thread.currentThread();
    while (true) {
      CompletableFuture<Boolean> isOnClientThread = new CompletableFuture<>();
      CompletableFuture<Void> callback =
          submitQuery()
              .thenRun(
                  () -> {
                    // The action runs on testThread if the future is already complete.
                    isOnClientThread.complete(!Thread.currentThread().equals(testThread));
                    if (isOnClientThread.join()) {
                      action.run();
                    }
                  });
      if (isOnClientThread.join()) {
        return callback;
      }
    }
  }

  private List<CompletableFuture<List<Result>>> startSubmitters() {
    return Stream.generate(
            () -> CompletableFuture.supplyAsync(this::submitQueries, Thread.ofPlatform()::start))
        .limit(4)
        .toList();
  }

  private List<Result> submitQueries() {
    Request query = new Request().setAccountQuery(1);
    List<CompletableFuture<Result>> futures =
        Stream.generate(() -> client.submit(query)).limit(500).toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }
}
