package dev.orderpipe.audit;

import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.subscriber.EventDecoder;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.subscriber.FeedHandler;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the audit record with a replay of the log, and exports each selected event once. Where
 * both have a record, its time and its decision must be equal.
 */
final class EventMerger implements LogReplay.RecordHandler {
  private final AuditCursor cursor;
  private final Predicate<BatchReader> filter;
  private final EventDecoder decoder;
  private final Coverage coverage;
  private final FeedHandler handler;
  private @Nullable DecidedEntry recorded;
  private long comparedCount;
  private long replayedSequence;
  private int replayedDay = Coverage.UNKNOWN_DAY;

  EventMerger(
      AuditCursor cursor,
      Predicate<BatchReader> filter,
      EventDecoder decoder,
      Coverage coverage,
      FeedHandler handler)
      throws IOException {
    this.cursor = cursor;
    this.filter = filter;
    this.decoder = decoder;
    this.coverage = coverage;
    this.handler = handler;
    recorded = cursor.nextRecord();
  }

  /** Returns how many recorded decisions the replay has reproduced. */
  long getComparedCount() {
    return comparedCount;
  }

  @Override
  public void onRecord(BatchReader record, byte reasonCode, long originalSequence)
      throws IOException {
    int tradingDay = advanceReplayedDay(record, reasonCode);
    exportRecordedBefore(record.getSequence());
    if (recorded == null || recorded.getRecord().getSequence() != record.getSequence()) {
      exportRecord(record, tradingDay, reasonCode, originalSequence);
    } else if (recorded.getRecord().getTimestampMicros() != record.getTimestampMicros()) {
      throw new IOException(
          "the log and the audit record have different histories at sequence number "
              + record.getSequence());
    } else if (recorded.getReasonCode() == reasonCode
        && recorded.getOriginalSequence() == originalSequence) {
      comparedCount++;
    } else {
      throw new IOException(
          "the replay does not reproduce the recorded decision at sequence number "
              + record.getSequence());
    }
  }

  void exportRecordedBefore(long sequence) throws IOException {
    while (recorded != null
        && recorded.getRecord().getSequence() < sequence
        && !coverage.isFinished()) {
      DecidedEntry entry = recorded;
      exportRecord(
          entry.getRecord(),
          entry.getTradingDay(),
          entry.getReasonCode(),
          entry.getOriginalSequence());
      recorded = cursor.nextRecord();
    }
  }

  /** Returns the day that was current before {@code record}, also if that precedes the range. */
  private int advanceReplayedDay(BatchReader record, byte reasonCode) {
    int day = record.getSequence() == replayedSequence + 1 ? replayedDay : Coverage.UNKNOWN_DAY;
    int nextDay = LoggedRecords.findNextDay(record, reasonCode);
    replayedDay = nextDay == Coverage.UNKNOWN_DAY ? day : nextDay;
    replayedSequence = record.getSequence();
    return day;
  }

  private void exportRecord(
      BatchReader record, int entryDay, byte reasonCode, long originalSequence) throws IOException {
    if (coverage.addRecord(record, entryDay, LoggedRecords.findNextDay(record, reasonCode))
        && filter.test(record)) {
      FeedEvent event = decoder.decodeEvent(record, reasonCode, originalSequence);
      if (event != null) {
        handler.onEvent(event);
      }
    }
  }
}
