package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.subscriber.EventDecoder;
import java.io.IOException;

/** The end of a stopped sequencer's log, including the entries whose commit it does not record. */
final class LogTail {
  private final BatchReader records = new BatchReader();
  private final EventDecoder decoder = new EventDecoder(/* clusterId= */ 0, /* partition= */ 0);
  private long commitIndex;
  private long lastIndex;
  private long lastEventSequence;

  private LogTail() {}

  static LogTail readTail(Disk disk) throws IOException {
    LogTail tail = new LogTail();
    tail.commitIndex = LogAudit.readTail(disk, tail::addEntry);
    return tail;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the last intact entry. */
  long getLastIndex() {
    return lastIndex;
  }

  /** Returns a sequence number after which no record has a row. */
  long getLastEventSequence() {
    return lastEventSequence;
  }

  private void addEntry(Entry entry) {
    records.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    if (entry.getIndex() != lastIndex + 1) {
      // The entries that were not read may have rows.
      lastEventSequence = records.getFirstSequence() - 1;
    }
    lastIndex = entry.getIndex();
    while (records.next()) {
      if (decoder.decodeEvent(records, Reason.OK.code(), /* originalSequence= */ 0) != null) {
        lastEventSequence = records.getSequence();
      }
    }
  }
}
