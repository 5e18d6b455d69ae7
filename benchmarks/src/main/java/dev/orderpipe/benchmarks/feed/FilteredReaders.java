package dev.orderpipe.benchmarks.feed;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.exchange.FilteredFeed;
import dev.orderpipe.feed.filter.AccountRanges;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * Reads the feed as many gateways would, each with an equal range of the accounts, until it is
 * killed. Arguments: the cluster directory and the number of readers.
 */
public final class FilteredReaders {
  /**
   * The readers use the keys of the standard load's gateways, so each awaits a gateway's records.
   */
  private static final int GATEWAY_COUNT = 20;

  private static final int MAX_WAIT_MS = 100;

  private FilteredReaders() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int readerCount = Integer.parseInt(arguments[1]);
    LongAdder matchCount = new LongAdder();
    SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE);
    for (int index = 0; index < readerCount; index++) {
      ClusterAccess access =
          ClusterAccess.readGateway(Path.of(arguments[0]), 1 + index % GATEWAY_COUNT);
      long rangeLength = Math.ceilDiv(access.config().accountCount(), readerCount);
      var range = new AccountRanges.Range(index * rangeLength + 1, (index + 1) * rangeLength);
      OrderFilter filter =
          new OrderFilter((int) rangeLength, new AccountRanges(List.of(range), LongStream.empty()));
      LongStream.rangeClosed(range.first(), range.last()).forEach(filter::addKey);
      FeedClient client =
          new FeedClient(environment, access.config().getTransportSettings(0), access.key());
      FilteredFeed feed = new FilteredFeed(client, index % NodeId.GROUP_SIZE, filter::encodeFilter);
      Thread.ofPlatform().daemon().start(() -> readMatches(feed, matchCount));
    }
    while (true) {
      Thread.sleep(Duration.ofSeconds(10));
      System.out.println("matches_per_second=" + matchCount.sumThenReset() / 10);
    }
  }

  private static void readMatches(FilteredFeed feed, LongAdder matchCount) {
    try (feed) {
      for (long sequence = 0; ; ) {
        MatchCursor matches =
            sequence == 0
                ? feed.fetchEndPosition()
                : feed.fetchMatches(sequence, FeedReader.UNKNOWN_DIGEST, MAX_WAIT_MS);
        while (matches != null && matches.nextRecord()) {
          matchCount.increment();
        }
        sequence = matches == null ? sequence : matches.getNextSequence();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
