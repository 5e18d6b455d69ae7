package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedHandler;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.subscriber.FeedSubscriber;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reconciles an export that was taken under load with the feed. */
class AccountExportTest {
  private static final int ACCOUNT_COUNT = 200;

  private final long[] balances = new long[ACCOUNT_COUNT + 1];
  private final List<Map<String, Long>> openValues =
      Stream.<Map<String, Long>>generate(HashMap::new).limit(ACCOUNT_COUNT + 1).toList();

  @TempDir private Path directory;
  private ClusterFixture fixture;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void exportsEveryAccountAtOneSequenceNumber() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--test", "--accounts=" + ACCOUNT_COUNT);
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
    FeedAccess access = FeedAccess.read(fixture.openCluster().directory().path());
    CommandProcess load =
        fixture.startCommand("bench", "--rate=2000", "--seconds=300", "--warmup=0");
    try (FeedSubscriber feed = FeedSubscriber.openAtOldest(access, 0)) {
      applyEventsThrough(feed, 3000, Long.MAX_VALUE);
      Path file = directory.resolve("accounts.csv");

      fixture.runCommand("accounts", "--output=" + file).assertExitCode(0);

      assertThat(load.getHandle().isAlive()).isTrue();
      List<String> lines = Files.readAllLines(file);
      long sequence = Long.parseLong(lines.get(1).split(",", -1)[6]);
      assertThat(sequence).isGreaterThanOrEqualTo(feed.getPosition().sequence());
      applyEventsThrough(feed, sequence, sequence);
      assertThat(lines).isEqualTo(formatExpectedLines(sequence));
    }
    assertRejectsForeignAccess(access);
  }

  private void assertRejectsForeignAccess(FeedAccess access) throws IOException {
    Keyring gatewayKey = fixture.openCluster().directory().getKeyFiles().readClientKey(1);
    try (FeedSubscriber feed =
        FeedSubscriber.openAfter(
            new FeedAccess(access.config(), gatewayKey), access.getPosition(0, 0))) {
      assertThat(feed.poll(_ -> {})).isZero();
      assertThat(feed.getOutageCause().orElseThrow()).contains("wrong key");
    }
    FeedPosition foreign = new FeedPosition(access.config().clusterId() + 1, 0, 5);
    assertThatThrownBy(() -> FeedSubscriber.openAfter(access, foreign))
        .hasMessageContaining("does not belong to cluster");
  }

  /**
   * Polls until {@code minSequence} is reached, and ignores the events after {@code maxSequence}.
   */
  private void applyEventsThrough(FeedSubscriber feed, long minSequence, long maxSequence)
      throws IOException {
    FeedHandler handler =
        event -> {
          if (event.isEffective() && event.getSequence() <= maxSequence) {
            applyEvent(event);
          }
        };
    Polling.Condition hasArrived =
        () -> {
          feed.poll(handler);
          return feed.getPosition().sequence() >= minSequence;
        };
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, hasArrived)).isTrue();
  }

  private void applyEvent(FeedEvent event) {
    int account = (int) event.getAccount();
    switch (event.getType()) {
      case DEPOSIT -> balances[account] += event.getAmount();
      case ORDER ->
          openValues.get(account).put(event.getId(), event.getQuantity() * event.getPrice());
      case CANCEL -> openValues.get(account).remove(event.getOrderId());
      default -> throw new AssertionError("the standard traffic has no " + event);
    }
  }

  private List<String> formatExpectedLines(long sequence) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "account,balance,exposure,open_orders,filled_exposure,partition,sequence,account_type,account_status");
    for (int account = 1; account <= ACCOUNT_COUNT; account++) {
      Collection<Long> values = openValues.get(account).values();
      long exposure = values.stream().mapToLong(Long::longValue).sum();
      lines.add(
          "%s,%s,%s,%s,0.0000,0,%s,credit,active"
              .formatted(
                  account,
                  Money.format(balances[account]),
                  Money.format(exposure),
                  values.size(),
                  sequence));
    }
    return lines;
  }
}
