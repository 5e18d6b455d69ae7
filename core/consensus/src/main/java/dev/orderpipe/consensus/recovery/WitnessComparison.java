package dev.orderpipe.consensus.recovery;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.consensus.transfer.Transfer;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Compares the entries that one replica names with this member's log. An entry that has left the
 * cache is read from the disk. One that the disk no longer holds counts as equal.
 */
final class WitnessComparison {
  private final MemberContext context;
  private final LocalLog log;

  /** The index of the last completed read. No entry has the index 0. */
  private long readIndex;

  private OptionalLong readDigest = OptionalLong.empty();
  private boolean isReading;

  WitnessComparison(MemberContext context) {
    this.context = context;
    log = context.getLog();
  }

  /** Returns false while {@link #needsRead} is true. */
  boolean contradictsLog(WitnessResponse response) {
    if (!hasLeftCache(response)) {
      return !log.containsDigest(response.index(), response.digest());
    }
    return response.index() == readIndex
        && readDigest.orElse(response.digest()) != response.digest();
  }

  boolean needsRead(WitnessResponse response) {
    return hasLeftCache(response) && response.index() != readIndex;
  }

  void startReadIfNeeded(WitnessResponse response) {
    if (isReading || !needsRead(response)) {
      return;
    }
    isReading = true;
    long index = response.index();
    try (Worker worker =
        context.environment().createWorker("log-witness", Environment.Priority.LATENCY_CRITICAL)) {
      worker.submit(
          () -> readStoredDigest(index),
          digest -> completeRead(index, OptionalLong.of(digest)),
          _ -> completeRead(index, OptionalLong.empty()));
    }
  }

  private boolean hasLeftCache(WitnessResponse response) {
    return response.index() < log.getFirstCachedIndex() - 1;
  }

  private long readStoredDigest(long index) throws IOException {
    BulkMessage entries = new BulkMessage();
    context.store().getReader().readEntries(index, index, entries);
    return Transfer.Entries.wrap(entries).cursor().getEntry().getDigest();
  }

  private void completeRead(long index, OptionalLong digest) {
    isReading = false;
    readIndex = index;
    readDigest = digest;
  }
}
