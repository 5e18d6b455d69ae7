package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.feed.PositionLostException;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.exchange.FilteredFeed;
import dev.orderpipe.feed.filter.AccountRanges;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedHandler;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.subscriber.FeedSubscriber;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The streams of up-to-date subscribers, which the simulated network does not have. */
@Timeout(300)
class LiveFeedTest {
  private static final int DEPOSITS_PER_STEP = 20;

  private final List<Long> expectedSequences = new ArrayList<>();
  private final List<Long> receivedSequences = new ArrayList<>();
  private final FeedHandler recorder = event -> receivedSequences.add(event.getSequence());
  private ClusterFixture fixture;

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void aStreamHasNoGapAndNoRepeatThroughFailures(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    startNodes();
    Cluster cluster = fixture.openCluster();
    Path clusterPath = cluster.directory().path();
    try (GatewayClient client = GatewayClient.connect(clusterPath, 1);
        FeedSubscriber feed = FeedSubscriber.openAtOldest(FeedAccess.read(clusterPath), 0)) {
      do {
        followDeposits(client, feed);
      } while (countStreams(cluster) == 0);

      for (int step = 0; step < DEPOSITS_PER_STEP; step++) {
        submitDeposits(client, 2);
        assertThatThrownBy(
                () ->
                    readEvents(
                        feed,
                        _ -> {
                          throw new IOException("handler failure");
                        }))
            .hasMessage("handler failure");
        readEvents(feed, recorder);
      }

      for (int number = 1; number <= NodeId.GROUP_SIZE; number++) {
        followDeposits(client, feed);
        submitDeposits(client, DEPOSITS_PER_STEP);
        fixture.killNodes(List.of(cluster.selectNode("sequencer-" + number)));
        followDeposits(client, feed);
        startNodes();
      }
    }
  }

  /** Each starts once the previous ones are up to date, and so use all sequencers. */
  @Test
  void eachSequencerServesEightSubscribersOfItsOwn(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    startNodes();
    Path clusterPath = fixture.openCluster().directory().path();
    FeedAccess access = FeedAccess.read(clusterPath);
    int subscriberCount = 8 * NodeId.GROUP_SIZE;
    Semaphore events = new Semaphore(0);
    ExecutorService threads = Executors.newCachedThreadPool();
    try (GatewayClient client = GatewayClient.connect(clusterPath, 1)) {
      submitDeposits(client, 1);
      for (int number = 1; number <= subscriberCount; number++) {
        threads.execute(() -> followUntilInterrupted(access, events));
        assertThat(events.tryAcquire(60, TimeUnit.SECONDS)).as("subscriber %d", number).isTrue();
      }

      submitDeposits(client, 1);

      assertThat(events.tryAcquire(subscriberCount, 60, TimeUnit.SECONDS)).isTrue();
    } finally {
      threads.shutdownNow();
    }
  }

  /**
   * The backlog exceeds the ring, and its matches one message. Only a request that waits uses the
   * shared scan.
   */
  @Test
  void theSharedScanServesAGatewaysBacklog(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--test");
    startNodes();
    fixture.runCommand("bench", "--rate=40000", "--seconds=7", "--warmup=0").assertExitCode(0);
    ClusterAccess access = ClusterAccess.readGateway(fixture.openCluster().directory().path(), 1);

    assertThat(readMatchedSequences(access, /* maxWaitMs= */ 100))
        .hasSizeGreaterThan(200_000)
        .isEqualTo(readMatchedSequences(access, /* maxWaitMs= */ 0));
  }

  @Test
  void rejectsAPositionOfALostHistory(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    Path clusterPath = fixture.openCluster().directory().path();
    FeedAccess access = FeedAccess.read(clusterPath);
    FileTrees.copyTree(clusterPath.resolve("data"), directory.resolve("old-data"));
    startNodes();
    FeedPosition lostPosition;
    try (GatewayClient client = GatewayClient.connect(clusterPath, 1);
        FeedSubscriber feed = FeedSubscriber.openAtOldest(access, 0)) {
      followDeposits(client, feed);
      lostPosition = feed.getPosition();
    }
    fixture.stopProcesses();
    FileTrees.deleteTree(clusterPath.resolve("data"));
    Files.move(directory.resolve("old-data"), clusterPath.resolve("data"));
    startNodes();

    try (GatewayClient client = GatewayClient.connect(clusterPath, 1);
        FeedSubscriber feed = FeedSubscriber.openAfter(access, lostPosition)) {
      submitDeposits(client, 3 * DEPOSITS_PER_STEP);

      assertThatThrownBy(
              () -> {
                while (feed.getPosition().sequence() < expectedSequences.getLast()) {
                  feed.poll(recorder);
                }
              })
          .isInstanceOf(PositionLostException.class);
    }
  }

  /** The new history stays shorter than the lost one. */
  @Test
  void followContinuesOnlyFromAPositionThatSurvivedADataLoss(@TempDir Path directory)
      throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100");
    Cluster cluster = fixture.openCluster();
    Path data = cluster.directory().getDataRoot();
    String survivingPosition = startAndSubmitDeposits(1);
    fixture.runCommand("down").assertExitCode(0);
    FileTrees.copyTree(data, directory.resolve("old-data"));
    String lostPosition = startAndSubmitDeposits(10 * DEPOSITS_PER_STEP);
    fixture.stopProcesses();
    FileTrees.deleteTree(data);
    Files.move(directory.resolve("old-data"), data);
    String newPosition = startAndSubmitDeposits(1);

    assertThat(
            fixture.runCommand("follow", "--after=" + lostPosition).assertExitCode(1).errorOutput())
        .contains("a history that the cluster has lost");
    String withoutDigest = survivingPosition.substring(0, survivingPosition.lastIndexOf(':'));
    for (String position : List.of(survivingPosition, withoutDigest)) {
      assertThat(readFirstPosition("--after=" + position)).isEqualTo(newPosition);
    }
    FeedPosition foreign = new FeedPosition(cluster.config().clusterId() + 1, 0, 1);
    fixture.runCommand("follow", "--after=" + foreign).assertExitCode(2);
  }

  /** Returns the position of the last deposit. */
  private String startAndSubmitDeposits(int count) throws Exception {
    startNodes();
    try (GatewayClient client =
        GatewayClient.connect(fixture.openCluster().directory().path(), 1)) {
      submitDeposits(client, count);
    }
    return readFirstPosition("--from=" + expectedSequences.getLast());
  }

  private String readFirstPosition(String startOption) throws Exception {
    return fixture
        .readJson("follow", "--positions", startOption, "--to=" + expectedSequences.getLast())
        .get("position")
        .asText();
  }

  private static void followUntilInterrupted(FeedAccess access, Semaphore events) {
    try (FeedSubscriber feed = FeedSubscriber.openAfter(access, access.getPosition(0, 0))) {
      while (!Thread.currentThread().isInterrupted()) {
        feed.poll(_ -> events.release());
      }
    } catch (IOException e) {
      assertThat(Thread.interrupted()).as("the subscriber ended with %s", e).isTrue();
    }
  }

  private void startNodes() throws Exception {
    fixture.runCommand("up", "--no-restart", "--warm-up=0").assertExitCode(0);
    fixture.awaitStatus(status -> status.isHealthy());
  }

  private void followDeposits(GatewayClient client, FeedSubscriber feed) throws IOException {
    for (int count = 0; count < DEPOSITS_PER_STEP; count++) {
      submitDeposits(client, 1);
      readEvents(feed, recorder);
    }
  }

  private void submitDeposits(GatewayClient client, int count) {
    for (int index = 0; index < count; index++) {
      Result result;
      do {
        result =
            client.submit(new Request().setDeposit(1, "D" + expectedSequences.size(), 1)).join();
      } while (result.getOutcome() == Outcome.REFUSED);
      expectedSequences.add(result.getSequence());
    }
  }

  private void readEvents(FeedSubscriber feed, FeedHandler handler) throws IOException {
    while (feed.getPosition().sequence() < expectedSequences.getLast()) {
      feed.poll(handler);
    }
    assertThat(receivedSequences).isEqualTo(expectedSequences);
  }

  private static long countStreams(Cluster cluster) throws IOException {
    var status = cluster.queryStatus(cluster.config().getNodes(), /* includeMetrics= */ true);
    return cluster.config().getNodes().stream()
        .map(node -> status.getSummary(node).report())
        .mapToLong(
            report -> report == null ? 0 : report.metrics().getOrDefault("feed_streams_total", 0L))
        .sum();
  }

  private static List<Long> readMatchedSequences(ClusterAccess access, int maxWaitMs)
      throws IOException {
    var accounts = new AccountRanges.Range(1, access.config().accountCount());
    OrderFilter filter =
        new OrderFilter(1, new AccountRanges(List.of(accounts), LongStream.empty()));
    LongStream.rangeClosed(accounts.first(), accounts.last()).forEach(filter::addKey);
    FeedClient client =
        new FeedClient(
            new SystemEnvironment(PollingSettings.PORTABLE),
            access.config().getTransportSettings(0),
            access.key());
    List<Long> sequences = new ArrayList<>();
    try (FilteredFeed feed =
        new FilteredFeed(client, /* replicaIndex= */ 0, filter::encodeFilter)) {
      long endSequence = Objects.requireNonNull(feed.fetchEndPosition()).getNextSequence();
      for (long sequence = 1; sequence < endSequence; ) {
        MatchCursor matches =
            Objects.requireNonNull(
                feed.fetchMatches(sequence, FeedReader.UNKNOWN_DIGEST, maxWaitMs));
        while (matches.nextRecord()) {
          sequences.add(matches.getRecord().getSequence());
        }
        sequence = matches.getNextSequence();
      }
    }
    return sequences;
  }
}
