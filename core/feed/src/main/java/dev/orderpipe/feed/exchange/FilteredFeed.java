package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.PositionGoneException;
import dev.orderpipe.feed.PositionLostException;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one partition that an {@link OrderFilter} selects. A sequencer applies the
 * filter, so the reader's cost does not depend on the other records. Blocking, and not thread-safe.
 */
public final class FilteredFeed implements AutoCloseable {
  private final MatchCursor matches = new MatchCursor();
  private final FeedClient client;
  private final FeedReader reader;

  /** Takes over {@code client}. {@code filter} gives the encoded filter of each request. */
  public FilteredFeed(FeedClient client, int replicaIndex, Supplier<byte[]> filter) {
    this.client = client;
    reader = new FeedReader(client, 1, replicaIndex);
    client.setFilter(
        request -> {
          int offset = request.claim(Long.BYTES);
          new Buffer(request.getArray()).putLong(offset, reader.getPreviousDigest());
          request.append(filter.get());
        });
  }

  /**
   * Returns the next matches from {@code sequence} on, which may be none, or null in an outage.
   *
   * @param previousDigest as in {@link FeedReader#FeedReader(FeedClient, long, long, int)}
   * @throws PositionGoneException if all three sequencers lack that record
   * @throws PositionLostException if the previous record is not of the sequencers' history
   */
  public @Nullable MatchCursor fetchMatches(long sequence, long previousDigest, int maxWaitMs)
      throws IOException {
    reader.seekPosition(sequence, previousDigest);
    FeedClient.Answer answer = reader.pollAnswer(maxWaitMs);
    if (answer == null) {
      return null;
    }
    if (answer.status() == FetchStatus.OTHER_HISTORY) {
      throw new PositionLostException(sequence - 1);
    }
    if (answer.status() != FetchStatus.FOUND) {
      return matches.wrapPosition(sequence, previousDigest);
    }
    matches.wrap(client.getBody());
    reader.advancePosition(matches.getNextSequence(), matches.getPreviousDigest());
    return matches;
  }

  /** Returns the position after the newest decision, or null in an outage. */
  public @Nullable MatchCursor fetchEndPosition() throws IOException {
    reader.seekPosition(Long.MAX_VALUE, FeedReader.UNKNOWN_DIGEST);
    FeedClient.Answer answer = reader.pollAnswer(/* maxWaitMs= */ 0);
    return answer == null
        ? null
        : matches.wrapPosition(answer.lastSequence() + 1, FeedReader.UNKNOWN_DIGEST);
  }

  /**
   * Returns the oldest record from {@code minSequence} on that no gap follows, or 0 in an outage.
   */
  public long findOldestSequence(long minSequence) throws IOException {
    reader.seekPosition(minSequence, FeedReader.UNKNOWN_DIGEST);
    return reader.trySkipToRetainedRecord() ? reader.getNextSequence() : 0;
  }

  /** Makes the next fetch send the filter again. */
  public void endStream() throws IOException {
    reader.close();
  }

  /** See {@link FeedReader#getOutageCause}. */
  public @Nullable String getOutageCause() {
    return reader.getOutageCause();
  }

  @Override
  public void close() {
    try {
      endStream();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the feed's connection", e);
    }
  }
}
