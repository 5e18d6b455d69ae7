package dev.orderpipe.recorder;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.filter.MatchWriter;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.feed.filter.RecordKeys;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Applies a gateway's filter to consecutive entries, for one request. Not thread-safe. */
final class FilterScan {
  private final MatchWriter writer = new MatchWriter();
  private final OrderFilter filter;
  private final int gatewayId;
  private final BulkMessage matches;

  /** A gateway that follows no client holds no answer, so it awaits no record. */
  private final boolean followsClients;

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
    followsClients = !filter.isEmpty();
    this.matches = matches;
    matches.clear();
  }

  /** Decodes each record once for all {@code scans}. None may precede the first entry. */
  static void scanEntries(BlockCursor entries, RecordKeys keys, FilterScan... scans)
      throws IOException {
    for (DecidedEntry entry = entries.nextEntry(); entry != null; entry = entries.nextEntry()) {
      for (FilterScan scan : scans) {
        scan.checkDigest(entry);
      }
      BatchReader record = entry.getRecord();
      while (entry.nextRecord()) {
        boolean changesOrders =
            keys.tryDecode(record, entry.getReasonCode(), entry.getOriginalSequence());
        if (changesOrders || record.isLastInRun()) {
          for (FilterScan scan : scans) {
            scan.scanRecord(entry, changesOrders ? keys : null);
          }
        }
      }
      for (FilterScan scan : scans) {
        scan.passEntry(entry);
      }
    }
  }

  long getFirstUnsentSequence() {
    return firstUnsentSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns whether an entry has contradicted the request's digest, which ends the scan. */
  boolean hasOtherHistory() {
    return hasOtherHistory;
  }

  /** Returns whether the gateway may be waiting: for a match, or to pass a record of its own. */
  boolean isAwaited() {
    return (hasOwnRecord && followsClients) || matches.getLength() > 0;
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

  private void checkDigest(DecidedEntry entry) {
    hasOtherHistory |=
        !isDigestChecked
            && previousDigest != FeedReader.UNKNOWN_DIGEST
            && entry.contradictsDigest(nextSequence - 1, previousDigest);
  }

  private void scanRecord(DecidedEntry entry, @Nullable RecordKeys keys) {
    BatchReader record = entry.getRecord();
    if (record.getSequence() >= nextSequence && !hasOtherHistory) {
      hasOwnRecord |= record.getSessionId() == gatewayId;
      if (keys != null && filter.selectRecord(keys)) {
        writer.appendMatch(record, entry.getReasonCode(), matches);
      }
    }
  }

  private void passEntry(DecidedEntry entry) {
    if (entry.getLastSequence() >= nextSequence && !hasOtherHistory) {
      nextSequence = entry.getLastSequence() + 1;
      previousDigest = entry.getDigest();
      isDigestChecked = true;
    }
  }
}
