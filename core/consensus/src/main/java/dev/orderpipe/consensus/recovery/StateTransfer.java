package dev.orderpipe.consensus.recovery;

import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.replication.Delivery;
import dev.orderpipe.consensus.replication.LogMatcher;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.store.EntryCursor;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.consensus.transfer.Transfer;
import dev.orderpipe.consensus.transfer.TransferRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies committed entries, or a snapshot, over TCP while this member is far behind its source. It
 * prefers the peer that is not the source.
 */
public final class StateTransfer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StateTransfer.class);
  private static final long RETRY_DELAY_NS = 10_000_000;

  /** Datagram repair fills a longer gap more slowly, and at the expense of the leader. */
  private static final int MAX_REPAIRED_ENTRIES = 512;

  /** After this time the donor may have failed, so datagram repair continues beside the fetch. */
  private static final long MAX_EXCLUSIVE_FETCH_NS = 250_000_000;

  /** Copying fewer entries is quick, and keeps a third copy of the log before the resume point. */
  private static final int MIN_SKIPPED_ENTRIES = 1024;

  private final MemberContext context;
  private final LogMatcher matcher;
  private final FetchQueue fetches;
  private long nextFetchNs;
  private long entriesPerChunk = MAX_REPAIRED_ENTRIES;
  private int failedReplicaIndex = -1;

  public StateTransfer(MemberContext context, LogMatcher matcher) {
    this.context = context;
    this.matcher = matcher;
    fetches = new FetchQueue(context);
    context.view().addResetAction(fetches::clear);
  }

  /** Returns whether the next entries are queued, or expected soon. */
  public boolean isSupplyingEntries() {
    return fetches.isSupplying(context.clock().getNowNs() - MAX_EXCLUSIVE_FETCH_NS);
  }

  public int doWork(MemberStatus source) {
    int workCount =
        switch (fetches.peekResult()) {
          case null -> 0;
          case Transfer.Entries entries -> appendEntries(entries);
          case Transfer.Base base -> installSnapshot(base.snapshot(), source);
        };
    long nextIndex =
        switch (fetches.findLastResult()) {
          case null -> matcher.getMatchedIndex() + 1;
          case Transfer.Entries entries -> entries.lastIndex() + 1;
          case Transfer.Base _ -> Long.MAX_VALUE;
        };
    if (nextIndex != Long.MAX_VALUE
        && isFarBehind(source, nextIndex + fetches.countTrailingFetches() * entriesPerChunk)
        && canFetch()) {
      fetchChunk(source, nextIndex);
      workCount++;
    }
    return workCount;
  }

  @Override
  public void close() {
    fetches.close();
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
        && fetches.hasCapacity()
        && !context.getLog().isFrozen();
  }

  private boolean canSupply(MemberStatus peer, long index) {
    StatusDecoder fields = peer.getFields();
    return peer.getReplicaIndex() != failedReplicaIndex
        && context.members().isResponsive(peer)
        && peer.isReceivingFrom(context.members().getSelf().getReplicaIndex())
        && !fields.flags().diskStalled()
        && Math.min(fields.commitIndex(), fields.durableIndex()) >= index;
  }

  /**
   * Requests only entries that are committed in this view. The donor may be in a later view, whose
   * entries must not enter a log that sends marks for this one.
   */
  private void fetchChunk(MemberStatus source, long firstIndex) {
    MemberStatus other = context.members().getOtherPeer(source);
    long sourceBaseIndex = source.getFields().baseIndex();
    long otherBaseIndex = other.getFields().baseIndex();
    boolean hasTwoDonors =
        canSupply(other, firstIndex) && otherBaseIndex <= Math.max(sourceBaseIndex, firstIndex - 1);
    // Two members must keep the log since the fallback checkpoint, so only one may skip it.
    boolean maySkip = hasTwoDonors && otherBaseIndex == sourceBaseIndex;
    int replicaIndex = hasTwoDonors ? other.getReplicaIndex() : source.getReplicaIndex();
    context.countEvent("log_transfer_requests_total");
    TransferRequest request =
        new TransferRequest(
            firstIndex,
            source.getFields().commitIndex(),
            fetches.countTrailingFetches(),
            maySkip ? firstIndex + MIN_SKIPPED_ENTRIES : Long.MAX_VALUE);
    fetches.startFetch(
        replicaIndex,
        request,
        failure -> {
          LOG.debug(
              "Cannot fetch entry {} from slot {}: {}",
              firstIndex,
              replicaIndex,
              failure.toString());
          context.countEvent("log_transfer_failures_total");
          // A request that skips chunks can also pass the end of a working log.
          failedReplicaIndex = request.skippedChunks() == 0 ? replicaIndex : failedReplicaIndex;
          nextFetchNs = context.clock().getNowNs() + RETRY_DELAY_NS;
        });
  }

  private int appendEntries(Transfer.Entries entries) {
    EntryCursor cursor = entries.cursor();
    entriesPerChunk = entries.count();
    int count = 0;
    for (; count < Delivery.MAX_ENTRIES_PER_CYCLE; count++) {
      long nextIndex = matcher.getMatchedIndex() + 1;
      if (!cursor.hasEntry()) {
        fetches.removeResult();
        return count + 1;
      } else if (cursor.getEntry().getIndex() > nextIndex) {
        fetches.clear(); // The chunks of two donors have different boundaries.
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
      LOG.info("Installing the snapshot at entry {} instead of copying the log before it", index);
    }
    fetches.clear();
    return 1;
  }
}
