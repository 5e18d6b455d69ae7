package dev.orderpipe.recorder;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.recorder.store.AuditAppender;
import dev.orderpipe.recorder.store.AuditLimits;
import dev.orderpipe.recorder.store.AuditStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies what a record lacks from the records of sequencers. Blocking. */
public final class GapFiller {
  private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);
  private static final long MIN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final BulkMessage entries = new BulkMessage();
  private final List<NodeId> donors;
  private final AuditStore store;
  private final AuditAppender appender;
  private final FeedClient client;
  private final SlotChannel slots;

  private @Nullable List<AuditStore.Gap> unfilledGaps;

  /**
   * For each gap of the last attempt, the number of donors that have answered that they lack it.
   */
  private final Map<AuditStore.Gap, Integer> absenceCounts = new HashMap<>();

  private long retryDelayNs;
  private long retryNs;
  private int donorIndex;

  public GapFiller(
      List<NodeId> donors,
      AuditStore store,
      AuditLimits limits,
      FeedClient client,
      SlotChannel slots) {
    this.donors = donors;
    this.store = store;
    this.client = client;
    this.slots = slots;
    appender = AuditAppender.createForBackfill(store, limits.getFileBytes());
  }

  /** Copies one response for the first of {@code gaps} that a peer can shorten, if there is one. */
  public boolean fillGaps(List<AuditStore.Gap> gaps, long nowNs) throws IOException {
    boolean isRetry = gaps.equals(unfilledGaps);
    if (isRetry && nowNs < retryNs) {
      return false;
    }
    unfilledGaps = null;
    absenceCounts.clear();
    for (AuditStore.Gap gap : gaps) {
      for (int attempt = 0; attempt < donors.size(); attempt++) {
        BlockCursor fetched = fetchEntries(donors.get(donorIndex), gap);
        if (fetched != null) {
          appendEntries(fetched, gap);
          return true;
        }
        donorIndex = (donorIndex + 1) % donors.size();
      }
    }
    appender.completeFile();
    unfilledGaps = gaps;
    retryDelayNs =
        Math.clamp(isRetry ? 2 * retryDelayNs : 0, MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
    retryNs = nowNs + retryDelayNs;
    return false;
  }

  /** Returns whether every donor has answered in the last attempt that it lacks all of the gap. */
  public boolean isUnavailable(AuditStore.Gap gap) {
    return absenceCounts.getOrDefault(gap, 0) == donors.size();
  }

  /** Makes what was copied durable. */
  public void completeFile() throws IOException {
    appender.completeFile();
  }

  /** Returns the oldest entries within {@code gap} that {@code peer} has, or null. */
  private @Nullable BlockCursor fetchEntries(NodeId peer, AuditStore.Gap gap) {
    try {
      FeedClient.Answer answer =
          client.fetchRange(slots.getAddress(peer), gap.firstSequence(), gap.lastSequence());
      if (answer.status() == FetchStatus.ABSENT && answer.nextSequence() <= gap.lastSequence()) {
        answer =
            client.fetchRange(slots.getAddress(peer), answer.nextSequence(), gap.lastSequence());
      }
      if (answer.status() == FetchStatus.ABSENT && answer.nextSequence() > gap.lastSequence()) {
        absenceCounts.merge(gap, 1, Integer::sum);
      }
      return answer.status() == FetchStatus.FOUND ? answer.entries() : null;
    } catch (IOException e) {
      LOG.debug("Cannot fetch {} from {}: {}", gap, peer, e.toString());
      return null;
    }
  }

  private void appendEntries(BlockCursor fetched, AuditStore.Gap gap) throws IOException {
    entries.clear();
    copyWholeBlocks(fetched, gap);
    for (DecidedEntry entry = fetched.nextEntry(); entry != null; entry = fetched.nextEntry()) {
      if (entry.getFirstSequence() >= gap.firstSequence()
          && entry.getLastSequence() <= gap.lastSequence()) {
        entry.appendTo(entries);
      }
      if (entries.getLength() >= AuditAppender.BLOCK_BYTES) {
        flushEntries();
      }
      copyWholeBlocks(fetched, gap);
    }
    flushEntries();
    if (store.findFile(gap.lastSequence()) != null) {
      appender.completeFile();
    }
  }

  private void copyWholeBlocks(BlockCursor fetched, AuditStore.Gap gap) throws IOException {
    RecordBlockHeaderDecoder block;
    while ((block = fetched.pollCompressedBlock(gap.firstSequence(), gap.lastSequence())) != null) {
      flushEntries();
      appender.copyBlock(block);
    }
  }

  private void flushEntries() throws IOException {
    if (entries.getLength() > 0) {
      appender.appendBlock(entries);
      entries.clear();
    }
  }
}
