package dev.orderpipe.sequencer.site;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.policy.RewindPolicy;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.sequencer.stream.Stamper;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the entries of another log unchanged, so the local log is a prefix of that one, and the
 * local stages compute the same digests.
 */
public final class EntryCopier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EntryCopier.class);

  private final ReplicatedLog log;
  private final ClusterMonitor monitor;
  private final Stamper stamper;
  private final Runnable rewindAction;
  private final EntryFetcher fetcher;
  private final CheckpointGate gate;
  private final RewindPolicy rewinds;
  private final WaitMeter waits;
  private final AtomicLong divergedGauge;
  private final AtomicLong gapGauge;
  private long lastDigest;
  private boolean hasOtherHistory;

  /** {@code rewindAction} restarts the stages from the stable checkpoint without a log entry. */
  public EntryCopier(
      Environment environment,
      ReplicatedLog log,
      ClusterMonitor monitor,
      Stamper stamper,
      FeedClient feed,
      long lastDigest,
      Runnable rewindAction) {
    this.log = log;
    this.monitor = monitor;
    this.stamper = stamper;
    this.lastDigest = lastDigest;
    this.rewindAction = rewindAction;
    fetcher = new EntryFetcher(environment, feed, stamper.getState().getLastSequence());
    gate = new CheckpointGate(monitor);
    rewinds = new RewindPolicy(monitor.getObservedNs());
    waits = new WaitMeter(environment.getMetrics(), environment.getClock().getMonotonicNs());
    divergedGauge = environment.getMetrics().register(SiteMetrics.DIVERGED);
    gapGauge = environment.getMetrics().register(SiteMetrics.HAS_GAP);
  }

  /** Reacts to a new assessment of the monitor. */
  void reviewCluster() {
    long nowNs = monitor.getObservedNs();
    if (!monitor.isIsolated()
        && (rewinds.selectRecord(stamper.getState(), monitor, nowNs) != null
            || gate.pollTimeout(nowNs))) {
      rewindAction.run();
    }
    divergedGauge.set(isDiverged() ? 1 : 0);
    gapGauge.set(fetcher.hasGap() ? 1 : 0);
  }

  /** See {@link EntryFetcher#requestEntries}. */
  void requestEntries(Site source, int leaderReplicaIndex, long lastSequence, long nowNs) {
    fetcher.requestEntries(source, leaderReplicaIndex, lastSequence, nowNs);
  }

  /** Returns the next entry if it has arrived, and may be appended now. */
  @Nullable DecidedEntry peekAdmittedEntry() {
    DecidedEntry entry = fetcher.peekEntry();
    for (;
        entry != null && entry.getLastSequence() <= stamper.getState().getLastSequence();
        entry = fetcher.peekEntry()) {
      fetcher.skipEntry();
    }
    if (entry == null
        || hasOtherHistory
        || !stamper.isWindowOpen(monitor.getPipelineIndex())
        || !gate.admitsEntry(entry, monitor.getObservedNs())) {
      return null;
    }
    if (entry.getIndex() != log.getLastIndex() + 1 || !entry.isSuccessorOf(lastDigest)) {
      hasOtherHistory = true;
      LOG.error(
          "The other log does not continue entry {} of this one, which ends at sequence number {}",
          log.getLastIndex(),
          stamper.getState().getLastSequence());
      return null;
    }
    return entry;
  }

  /** Appends the last result of {@link #peekAdmittedEntry}. */
  void copyEntry(DecidedEntry entry) {
    stamper.appendCopy(
        entry.getView(), entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    lastDigest = entry.getDigest();
    fetcher.skipEntry();
  }

  boolean hasFetchedEntry() {
    return fetcher.peekEntry() != null;
  }

  /** Attributes the time until the next call to what prevents the next copy. */
  void recordWait(long nowNs) {
    waits.startWait(findWaitCause(), nowNs);
  }

  /** Returns how long this process has waited, by cause. */
  String describeWaits() {
    return waits.describeTotals();
  }

  private WaitMeter.Cause findWaitCause() {
    if (!hasFetchedEntry()) {
      return WaitMeter.Cause.LINK;
    } else if (!log.canAppend()) {
      return WaitMeter.Cause.LOG;
    }
    return gate.isWaiting() ? WaitMeter.Cause.CHECKPOINT : WaitMeter.Cause.STAGES;
  }

  boolean hasOtherHistory() {
    return hasOtherHistory;
  }

  boolean isDiverged() {
    return hasOtherHistory || gate.hasMismatch();
  }

  long getNextDeadlineNs() {
    return fetcher.getNextDeadlineNs();
  }

  @Override
  public void close() {
    fetcher.close();
    divergedGauge.set(0);
    gapGauge.set(0);
  }
}
