package dev.orderpipe.recorder;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.filter.MatchWriter;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import java.io.IOException;

/** Applies a gateway's filter to consecutive entries, for one request. Not thread-safe. */
final class FilterScan {
  private final MatchWriter writer = new MatchWriter();
  private final OrderFilter filter;
  private final int gatewayId;
  private final BulkMessage matches;
  private long firstUnsentSequence;
  private long nextSequence;
  private long previousDigest;
  private boolean isDigestChecked;
  private boolean hasOtherHistory;
  private boolean hasOwnRecord;

  /**
   * Reads what follows a {@code FetchRequest}: the digest before {@code sequence}, and the filter.
   *
   * @param matches is scratch space
   */
  FilterScan(BulkMessage arguments, long sequence, int gatewayId, BulkMessage matches)
      throws IOException {
    byte[] bytes = arguments.getArray();
    filter =
        OrderFilter.decodeFilter(
            bytes,
            arguments.getOffset() + Long.BYTES,
            Math.max(0, arguments.getLength() - Long.BYTES));
    previousDigest = new Buffer(bytes).getLong(arguments.getOffset());
    firstUnsentSequence = sequence;
    nextSequence = sequence;
    this.gatewayId = gatewayId;
    this.matches = matches;
    matches.clear();
  }

  long getFirstUnsentSequence() {
    return firstUnsentSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns whether an entry has contradicted the request's digest. */
  boolean hasOtherHistory() {
    return hasOtherHistory;
  }

  /** Returns whether the gateway may be waiting: for a match, or to pass a record of its own. */
  boolean isAwaited() {
    return hasOwnRecord || matches.getLength() > 0;
  }

  /** {@code entries} must not start after {@link #getNextSequence}. */
  void scanEntries(BlockCursor entries) throws IOException {
    for (DecidedEntry entry = entries.nextEntry(); entry != null; entry = entries.nextEntry()) {
      if (!isDigestChecked
          && previousDigest != FeedReader.UNKNOWN_DIGEST
          && entry.contradictsDigest(nextSequence - 1, previousDigest)) {
        hasOtherHistory = true;
        return;
      }
      if (entry.getLastSequence() >= nextSequence) {
        scanEntry(entry);
      }
    }
  }

  /** Appends the matches since the last call, and the position after them. */
  void appendMatches(BulkMessage answer) {
    int offset = answer.claim(matches.getLength());
    System.arraycopy(matches.getArray(), 0, answer.getArray(), offset, matches.getLength());
    writer.appendPosition(nextSequence, previousDigest, answer);
    matches.clear();
    hasOwnRecord = false;
    firstUnsentSequence = nextSequence;
  }

  private void scanEntry(DecidedEntry entry) {
    BatchReader record = entry.getRecord();
    while (entry.nextRecord()) {
      if (record.getSequence() >= nextSequence) {
        hasOwnRecord |= record.getSessionId() == gatewayId;
        if (filter.selectRecord(record, entry.getReasonCode(), entry.getOriginalSequence())) {
          writer.appendMatch(record, entry.getReasonCode(), matches);
        }
      }
    }
    nextSequence = entry.getLastSequence() + 1;
    previousDigest = entry.getDigest();
    isDigestChecked = true;
  }
}
