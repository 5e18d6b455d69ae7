package dev.orderpipe.benchmarks.feed;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.subscriber.FeedSubscriber;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Formatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Measures the feed in the phases of {@code benchmarks/run-feed}. First it follows live, and times
 * how much later than a gateway it learns the decisions of its own probes. Then it reads the
 * history.
 */
public final class FeedBenchmark {
  /** It does not exist, so the probes change no state that the load checks. */
  private static final long PROBE_ACCOUNT = Long.MAX_VALUE;

  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int LIVE_PHASE_COUNT = 2;
  private static final long MAX_HISTORY_LENGTH = 5_000_000;

  private record Arrival(Reason reason, long timeNs) {}

  private final Map<Long, Arrival> atGateway = new ConcurrentHashMap<>(1 << 16);
  private final Map<Long, Arrival> atSubscriber = new HashMap<>(1 << 16);

  /** Is printed at once, because the load generator shares the standard output. */
  private final Formatter report = new Formatter(Locale.ROOT);

  private final Path directory;
  private final FeedAccess access;
  private final int partition;

  private FeedBenchmark(Path directory) throws IOException {
    this.directory = directory;
    access = FeedAccess.read(directory);
    partition = access.config().getPartitionMap().getPartition(PROBE_ACCOUNT);
  }

  /** Takes the cluster directory, the Unix time of the first phase, and the seconds per phase. */
  public static void main(String[] args) throws IOException, InterruptedException {
    FeedBenchmark benchmark = new FeedBenchmark(Path.of(args[0]));
    Instant start = Instant.ofEpochSecond(Long.parseLong(args[1]));
    long startNs = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
    Duration phase = Duration.ofSeconds(Long.parseLong(args[2]));
    long lastSequence = benchmark.followLive(startNs, startNs + LIVE_PHASE_COUNT * phase.toNanos());
    Thread.sleep(phase.plusSeconds(1));
    for (int index = 0; index < LIVE_PHASE_COUNT; index++) {
      benchmark.printLag(index, startNs + index * phase.toNanos(), phase);
    }
    benchmark.readHistory(lastSequence);
    System.out.print(benchmark.report);
  }

  private long followLive(long startNs, long endNs) throws IOException {
    try (FeedSubscriber feed = FeedSubscriber.openAfter(access, findLivePosition());
        GatewayClient client =
            GatewayClient.connect(ClusterAccess.readOperator(directory), GatewaySettings.DEFAULT)) {
      CompletableFuture<Long> lastProbe =
          CompletableFuture.supplyAsync(() -> sendProbes(client, startNs, endNs));
      long eventCount = 0;
      while (feed.getPosition().sequence() < lastProbe.getNow(Long.MAX_VALUE)) {
        int count = feed.poll(this::recordEvent);
        eventCount += System.nanoTime() >= startNs ? count : 0;
      }
      report.format("feed_live_rate=%.0f%n", eventCount * 1e9 / (System.nanoTime() - startNs));
      return feed.getPosition().sequence();
    }
  }

  /** Returns the sequence number of the last probe. */
  private long sendProbes(GatewayClient client, long startNs, long endNs) {
    CompletableFuture<Result> last = new CompletableFuture<>();
    for (long dueNs = System.nanoTime(); dueNs < endNs; dueNs += PROBE_INTERVAL_NS) {
      LockSupport.parkNanos(dueNs - System.nanoTime());
      last = client.submit(new Request().setDeposit(PROBE_ACCOUNT, "FEED-" + dueNs, 1));
      if (dueNs >= startNs) {
        last =
            last.whenComplete(
                (result, _) ->
                    atGateway.put(
                        result.getSequence(), new Arrival(result.getReason(), System.nanoTime())));
      }
    }
    return last.join().getSequence();
  }

  private void recordEvent(FeedEvent event) {
    if (event.getAccount() == PROBE_ACCOUNT) {
      atSubscriber.put(event.getSequence(), new Arrival(event.getReason(), System.nanoTime()));
    }
  }

  private void printLag(int phaseIndex, long startNs, Duration duration) {
    Histogram lagsMicros = new Histogram(3);
    atGateway.forEach(
        (sequence, answer) -> {
          Arrival event = atSubscriber.get(sequence);
          if (event == null || event.reason() != answer.reason()) {
            throw new IllegalStateException(
                "at " + sequence + " the gateway got " + answer + ", and the feed " + event);
          }
          if (answer.timeNs() >= startNs && answer.timeNs() - startNs < duration.toNanos()) {
            lagsMicros.recordValue(Math.max(0, event.timeNs() - answer.timeNs()) / 1000);
          }
        });
    report.format(
        "phase=%d feed_probes=%d lag_p50_us=%d lag_p99_us=%d lag_p999_us=%d lag_max_us=%d%n",
        phaseIndex + 1,
        lagsMicros.getTotalCount(),
        lagsMicros.getValueAtPercentile(50),
        lagsMicros.getValueAtPercentile(99),
        lagsMicros.getValueAtPercentile(99.9),
        lagsMicros.getMaxValue());
  }

  private void readHistory(long lastSequence) throws IOException {
    try (FeedSubscriber feed = FeedSubscriber.openAtOldest(access, partition)) {
      long startNs = System.nanoTime();
      long eventCount = 0;
      while (feed.getPosition().sequence() < lastSequence && eventCount < MAX_HISTORY_LENGTH) {
        eventCount += feed.poll(this::recordEvent);
      }
      report.format(
          "feed_history_events=%d feed_history_rate=%.0f%n",
          eventCount, eventCount * 1e9 / (System.nanoTime() - startNs));
    }
  }

  private FeedPosition findLivePosition() throws IOException {
    try (FeedSubscriber feed = FeedSubscriber.openAtOldest(access, partition)) {
      feed.poll(_ -> {});
      return access.getPosition(partition, feed.getPosition().sequence() + feed.getBacklog());
    }
  }
}
