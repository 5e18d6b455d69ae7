package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.subscriber.EventType;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.subscriber.FeedSubscriber;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every client and tool here keeps the {@code cluster.toml} from before the split. */
class SplitFollowingTest {
  private static final int ACCOUNT_COUNT = 40;

  private final List<ClusterFixture> clusters = new ArrayList<>();
  private final List<FeedEvent> deposits = new ArrayList<>();
  private final AtomicBoolean isLoadStopped = new AtomicBoolean();

  @TempDir private Path directory;
  private ClusterFixture cluster;
  private ClusterFixture remote;
  private Path remoteDirectory;
  private int roundCount;

  @AfterEach
  void stopProcesses() throws IOException {
    isLoadStopped.set(true);
    for (ClusterFixture started : clusters) {
      started.stopProcesses();
    }
  }

  @Test
  void clientsAndToolsFollowASplit() throws Exception {
    startCluster();
    Path backup = directory.resolve("backup");
    remote.runCommand("backup", backup.toString()).assertExitCode(0);
    remote
        .runCommand("exposure-limit", "--firm", "--amount=1000", "--cause=test")
        .assertExitCode(0);
    FeedAccess access = FeedAccess.read(remoteDirectory);
    try (GatewayClient client = GatewayClient.connect(remoteDirectory, 1);
        FeedSubscriber feed = FeedSubscriber.openAtOldest(access, 0)) {
      List<Result> originals = submitRound(client, 0);
      CompletableFuture<Integer> load =
          CompletableFuture.supplyAsync(() -> submitUntilStopped(client));
      cluster.runCommand("split", "--partition=0").assertExitCode(0);
      isLoadStopped.set(true);
      roundCount = load.join();

      assertThat(submitRound(client, 0))
          .allMatch(retry -> retry.isDuplicate() && retry.getPartition() == 0)
          .extracting(Result::getSequence)
          .isEqualTo(originals.stream().map(Result::getSequence).toList());
      readDeposits(feed);
      assertThat(deposits).extracting(FeedEvent::getPartition).contains(0, 1);
      assertResumesAfterAnyEvent(access);
      assertKillSwitchCoversEachAccountOnce(client, feed);
    }
    assertThat(remote.readJson("status", "--json").get("partitions").findValuesAsText("state"))
        .hasSize(2);
    assertAuditHasEachDepositOnce(cluster);
    assertAccountsHaveAllDeposits(remote);
    remote.runCommand("backup", backup.toString()).assertExitCode(0);
    cluster.runCommand("down").assertExitCode(0);
    assertRestoresBothHalves(backup);
  }

  private void startCluster() throws Exception {
    cluster = new ClusterFixture(directory);
    clusters.add(cluster);
    cluster.initializeWithSparePorts(/* sparePartitionCount= */ 1, "--accounts=" + ACCOUNT_COUNT);
    cluster.runCommand("up").assertExitCode(0);
    Path source = cluster.openCluster().directory().path();
    remoteDirectory = Files.createDirectory(directory.resolve("remote"));
    Files.copy(source.resolve("cluster.toml"), remoteDirectory.resolve("cluster.toml"));
    FileTrees.copyTree(source.resolve("keys"), remoteDirectory.resolve("keys"));
    remote = new ClusterFixture(directory, new ClusterDirectory(remoteDirectory));
  }

  /** Returns the number of rounds, of which the last one follows the split. */
  private int submitUntilStopped(GatewayClient client) {
    int round = 1;
    while (!isLoadStopped.get()) {
      submitRound(client, round++);
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    submitRound(client, round);
    return round + 1;
  }

  private static List<Result> submitRound(GatewayClient client, int round) {
    List<CompletableFuture<Result>> futures =
        IntStream.rangeClosed(1, ACCOUNT_COUNT)
            .mapToObj(
                account ->
                    client.submit(
                        new Request().setDeposit(account, "D-" + round, Money.parse("1"))))
            .toList();
    List<Result> results = futures.stream().map(CompletableFuture::join).toList();
    assertThat(results).extracting(Result::getReason).containsOnly(Reason.OK);
    return results;
  }

  /** Completes {@link #deposits}, and checks that each account has each round once, in order. */
  private void readDeposits(FeedSubscriber feed) throws IOException {
    Polling.Condition isComplete =
        () -> {
          feed.poll(
              event -> {
                if (event.getType() == EventType.DEPOSIT && event.isEffective()) {
                  deposits.add(event);
                }
              });
          return deposits.size() >= roundCount * ACCOUNT_COUNT;
        };
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, isComplete)).isTrue();
    assertThat(
            deposits.stream()
                .collect(
                    Collectors.groupingBy(
                        FeedEvent::getAccount,
                        Collectors.mapping(FeedEvent::getId, Collectors.toList())))
                .values())
        .containsOnly(IntStream.range(0, roundCount).mapToObj(round -> "D-" + round).toList());
  }

  private void assertResumesAfterAnyEvent(FeedAccess access) throws IOException {
    for (int keptCount : List.of(deposits.size() - ACCOUNT_COUNT / 2, ACCOUNT_COUNT / 2)) {
      deposits.subList(keptCount, deposits.size()).clear();
      try (FeedSubscriber feed =
          FeedSubscriber.openAfter(
              access, FeedPosition.parse(deposits.getLast().getPosition().toString()))) {
        readDeposits(feed);
      }
    }
  }

  private void assertKillSwitchCoversEachAccountOnce(GatewayClient client, FeedSubscriber feed)
      throws Exception {
    remote
        .runCommand("kill-switch", "engage", "--firm", "--cancel-orders", "--cause=test")
        .assertExitCode(0);
    List<FeedEvent> kills = new ArrayList<>();
    Polling.Condition hasBoth =
        () -> {
          feed.poll(
              event -> {
                if (event.getType() == EventType.KILL_SWITCH) {
                  kills.add(event);
                }
              });
          return kills.size() == 2;
        };
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, hasBoth)).isTrue();
    for (long account : LongStream.rangeClosed(1, ACCOUNT_COUNT).toArray()) {
      assertThat(kills)
          .filteredOn(kill -> kill.cancelsOrders(account, ""))
          .extracting(FeedEvent::getPartition)
          .containsExactly(client.getPartition(account));
    }
  }

  private void assertAuditHasEachDepositOnce(ClusterFixture source) throws Exception {
    String rows = source.runCommand("audit").assertExitCode(0).output();
    assertThat(rows).doesNotContain("wrong_partition");
    assertThat(rows.lines().filter(row -> row.contains(",deposit,")))
        .hasSize((roundCount + 1) * ACCOUNT_COUNT);
    long movedAccount =
        deposits.stream()
            .filter(event -> event.getPartition() == 1)
            .findFirst()
            .orElseThrow()
            .getAccount();
    assertThat(
            source
                .runCommand("audit", "--account=" + movedAccount)
                .assertExitCode(0)
                .output()
                .lines())
        .hasSize(1 + roundCount + 1);
  }

  private void assertAccountsHaveAllDeposits(ClusterFixture source) throws Exception {
    Path file = directory.resolve("accounts.csv");
    source.runCommand("accounts", "--output=" + file).assertExitCode(0);
    assertThat(
            Files.readAllLines(file).stream()
                .skip(1)
                .map(row -> row.substring(0, row.indexOf('.'))))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, ACCOUNT_COUNT)
                .mapToObj(account -> account + "," + roundCount)
                .toList());
  }

  private void assertRestoresBothHalves(Path backup) throws Exception {
    Path target = directory.resolve("restored");
    try (CommandProcess restore =
        new CommandProcess(
            directory,
            List.of("restore", backup.toString(), target.toString(), "--accept-data-loss"))) {
      restore.awaitResult().assertExitCode(0);
    }
    ClusterFixture restored = new ClusterFixture(directory, new ClusterDirectory(target));
    clusters.add(restored);
    restored.runCommand("up", "--no-restart").assertExitCode(0);
    assertAccountsHaveAllDeposits(restored);
    assertAuditHasEachDepositOnce(restored);
  }
}
