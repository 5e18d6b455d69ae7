package dev.orderpipe.backup;

import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.DecidedEntryHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.recorder.store.AuditAppender;
import dev.orderpipe.recorder.store.AuditStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A history with one record per entry and block, and ten entries per trading day. */
final class FakeAuditSource implements AuditSource {
  private static final int ENTRY_COUNT = 60;

  private final List<BulkMessage> entries = new ArrayList<>();
  private final long[] digests = new long[ENTRY_COUNT + 1];
  private long firstRetainedSequence = 1;
  private long failingSequence;
  private int fetchedEntryCount;

  /** All histories are equal before their {@code forkSequence}. */
  FakeAuditSource(long forkSequence) {
    for (int sequence = 1; sequence <= ENTRY_COUNT; sequence++) {
      appendEntry(sequence, /* timestampMicros= */ sequence < forkSequence ? 0 : forkSequence);
    }
  }

  long getDigest(int sequence) {
    return digests[sequence];
  }

  int getFetchedEntryCount() {
    return fetchedEntryCount;
  }

  void setFirstRetainedSequence(long sequence) {
    firstRetainedSequence = sequence;
  }

  /** Makes every fetch of {@code sequence} fail, or none if it is 0. */
  void setFailingSequence(long sequence) {
    failingSequence = sequence;
  }

  @Override
  public void fetchRecord(AuditStore record, long firstSequence, long lastSequence)
      throws IOException {
    AuditAppender appender = new AuditAppender(record, Long.MAX_VALUE);
    long first = Math.max(firstSequence, firstRetainedSequence);
    for (AuditStore.Gap gap : LiveAuditSource.listGaps(record, first, lastSequence)) {
      for (long sequence = gap.firstSequence(); sequence <= gap.lastSequence(); sequence++) {
        if (sequence != failingSequence) {
          appender.appendBlock(entries.get((int) sequence - 1));
          fetchedEntryCount++;
        }
      }
    }
    appender.completeFile();
  }

  @Override
  public void rotateDonors() {}

  @Override
  public boolean contradictsEntry(long sequence, long digest) {
    return sequence + 1 >= firstRetainedSequence && digest != getDigest((int) sequence);
  }

  @Override
  public long fetchFirstRetainedSequence() {
    return firstRetainedSequence;
  }

  @Override
  public void checkAbsence(AuditStore.Gap gap) throws IOException {
    if (gap.lastSequence() >= firstRetainedSequence) {
      throw new IOException("cannot copy " + gap);
    }
  }

  private void appendEntry(int sequence, long timestampMicros) {
    BatchWriter batch = new BatchWriter(1024);
    batch.beginBatch(sequence, timestampMicros);
    batch.beginRun(/* sessionId= */ 1, sequence, /* oldestUnanswered= */ 0);
    batch.endRecord(RecordType.DEPOSIT);
    digests[sequence] =
        BatchDigest.chain(
            digests[sequence - 1], sequence, 0, 0, batch.getBuffer(), 0, batch.getLength());
    Buffer entry = new Buffer(DecidedEntry.HEADER_BYTES + batch.getLength() + 1);
    new DecidedEntryHeaderEncoder()
        .wrap(entry, 0)
        .index(sequence)
        .digest(digests[sequence])
        .tradingDay(1 + (sequence - 1) / 10)
        .recordCount(1)
        .payloadBytes(batch.getLength())
        .decisionBytes(1);
    entry.putBytes(DecidedEntry.HEADER_BYTES, batch.getBuffer(), 0, batch.getLength());
    entries.add(new BulkMessage());
    entries.getLast().append(entry.byteArray());
  }
}
