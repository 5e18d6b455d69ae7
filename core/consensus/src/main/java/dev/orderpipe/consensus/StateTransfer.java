package dev.orderpipe.consensus;

import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.store.EntryCursor;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies committed entries, or a snapshot, over TCP while this member is far behind its source. It
 * prefers the peer that is not the source, and fetches one chunk while it appends another.
 */
final class StateTransfer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StateTransfer.class);
  private static final int MAX_QUEUED_CHUNKS = 2;
  private static final long RETRY_DELAY_NS = 10_000_000;

  /** Datagram repair fills a longer gap more slowly, and at the expense of the leader. */
  private static final int MAX_REPAIRED_ENTRIES = 512;

  /** After this time the donor may have failed, so datagram repair continues beside the fetch. */
  private static final long MAX_EXCLUSIVE_FETCH_NS = 250_000_000;

  private final Deque<Transfer> received = new ArrayDeque<>();
  private final List<BulkMessage> buffers =
      Stream.generate(BulkMessage::new).limit(MAX_QUEUED_CHUNKS).toList();
  private final MemberContext context;
  private final LogMatcher matcher;
  private final Worker worker;
  private long nextFetchNs;
  private long fetchStartNs;
  private int nextBufferIndex;
  private int failedSlot = -1;

  StateTransfer(MemberContext context, LogMatcher matcher) {
    this.context = context;
    this.matcher = matcher;
    worker =
        context.environment().createWorker("log-transfer", Environment.Priority.LATENCY_CRITICAL);
    context.view().addResetAction(received::clear);
  }

  /** Returns whether the next entries are queued, or expected soon. */
  boolean isSupplyingEntries() {
    return !received.isEmpty()
        || (nextFetchNs == Long.MAX_VALUE
            && context.clock().getNowNs() - fetchStartNs < MAX_EXCLUSIVE_FETCH_NS);
  }

  int doWork(MemberStatus source) {
    int workCount =
        switch (received.peekFirst()) {
          case null -> 0;
          case Transfer.Entries entries -> appendEntries(entries.cursor());
          case Transfer.Base base -> installSnapshot(base.snapshot(), source);
        };
    long nextIndex =
        switch (received.peekLast()) {
          case null -> matcher.getMatchedIndex() + 1;
          case Transfer.Entries entries -> entries.lastIndex() + 1;
          case Transfer.Base _ -> Long.MAX_VALUE;
        };
    if (isFarBehind(source, nextIndex) && canFetch()) {
      fetchChunk(selectDonor(source, nextIndex), nextIndex, source.getFields().commitIndex());
    }
    return workCount;
  }

  @Override
  public void close() {
    worker.close();
  }

  private boolean isFarBehind(MemberStatus source, long nextIndex) {
    long gapEndIndex =
        Math.min(
            source.getFields().commitIndex(),
            context.reorderBuffer().findIndexAfter(nextIndex - 1));
    return nextIndex < source.getFields().firstCachedIndex()
        || gapEndIndex - MAX_REPAIRED_ENTRIES > nextIndex;
  }

  private boolean canFetch() {
    return context.clock().getNowNs() >= nextFetchNs
        && received.size() < MAX_QUEUED_CHUNKS
        && !context.getLog().isFrozen();
  }

  private int selectDonor(MemberStatus source, long index) {
    MemberStatus other = context.members().getOtherPeer(source);
    StatusDecoder fields = other.getFields();
    boolean suitable =
        other.getSlot() != failedSlot
            && context.members().isResponsive(other)
            && other.isReceivingFrom(context.members().getSelf().getSlot())
            && !fields.flags().diskStalled()
            && Math.min(fields.commitIndex(), fields.durableIndex()) >= index;
    return suitable ? other.getSlot() : source.getSlot();
  }

  /**
   * {@code maxIndex} is committed in this view. The donor may be in a later view, whose entries
   * must not enter a log that sends marks for this one.
   */
  private void fetchChunk(int slot, long firstIndex, long maxIndex) {
    nextFetchNs = Long.MAX_VALUE;
    fetchStartNs = context.clock().getNowNs();
    context.countEvent("log_transfer_requests_total");
    BulkMessage buffer = buffers.get(nextBufferIndex);
    worker.submit(
        () -> context.transferClient().fetchCommitted(slot, firstIndex, maxIndex, buffer),
        transfer -> {
          received.addLast(transfer);
          nextBufferIndex = (nextBufferIndex + 1) % MAX_QUEUED_CHUNKS;
          nextFetchNs = 0;
        },
        failure -> {
          LOG.debug("Cannot fetch entry {} from slot {}: {}", firstIndex, slot, failure.toString());
          context.countEvent("log_transfer_failures_total");
          failedSlot = slot;
          nextFetchNs = context.clock().getNowNs() + RETRY_DELAY_NS;
        });
  }

  private int appendEntries(EntryCursor cursor) {
    int count = 0;
    for (; count < Delivery.MAX_ENTRIES_PER_CYCLE; count++) {
      long nextIndex = matcher.getMatchedIndex() + 1;
      if (!cursor.hasEntry() || cursor.getEntry().getIndex() > nextIndex) {
        received.removeFirst();
        return count + 1;
      } else if (cursor.getEntry().getIndex() == nextIndex
          && !matcher.tryAccept(cursor.getEntry())) {
        break;
      }
      cursor.advance();
    }
    return count;
  }

  private int installSnapshot(Snapshot snapshot, MemberStatus source) {
    long index = snapshot.getIndex();
    if (index > source.getFields().commitIndex()) {
      return 0;
    }
    if (index > matcher.getMatchedIndex() && !matcher.matchDigest(index, snapshot.getDigest())) {
      if (!context.store().getSnapshots().tryInstall(snapshot)) {
        return 0;
      }
      context.countEvent("log_snapshots_installed_total");
      LOG.info("Installing the snapshot at entry {}: a peer has trimmed the log before it", index);
    }
    received.removeFirst();
    return 1;
  }
}
