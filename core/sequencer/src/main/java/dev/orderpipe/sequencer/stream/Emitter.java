package dev.orderpipe.sequencer.stream;

import dev.orderpipe.consensus.EntryHandler;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.StageProgress;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.multicast.BatchOrigin;
import dev.orderpipe.multicast.CommitSender;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.sequencer.stream.EntryQueue.Entry;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes entries to the link to the order stage. Normally it emits each one as it commits, or its
 * {@link Speculator} does so earlier. After a rewind it is behind, and replays the log at the speed
 * of the slowest stage's majority.
 */
public final class Emitter implements EntryHandler, Agent {
  /** No disk write paces a replay, so it has a smaller window, which fits the socket buffers. */
  private static final int REPLAY_WINDOW_DIVISOR = 2;

  private static final int MAX_ENTRIES_PER_CYCLE = 64;

  private final BatchOrigin origin = new BatchOrigin();
  private final LinkSender link;
  private final CommitSender commitSender;
  private final Speculator speculator;

  private final StageProgress progress;
  private final ReplaySource source;
  private final FlowWindow replayWindow;
  private final int maxBatchesBehind;
  private final AtomicLong replayedCount;
  private final AtomicLong skipCount;
  private int epoch;
  private long commitIndex;
  private boolean enabled;

  public Emitter(
      LinkSender link,
      CommitSender commitSender,
      ReplicatedLog log,
      StageProgress progress,
      WindowSize window,
      Metrics metrics) {
    this.link = link;
    this.commitSender = commitSender;

    speculator = new Speculator(link, log, metrics);

    this.progress = progress;
    source = new ReplaySource(log, window.bytes());
    replayWindow = new FlowWindow(window.divideBy(REPLAY_WINDOW_DIVISOR));
    maxBatchesBehind = window.batches();
    replayedCount = metrics.register("sequencer_replayed_batches_total");
    skipCount = metrics.register("sequencer_replay_skips_total");
  }

  /** Restarts the stream of {@code epoch} after the entry with {@code index} and {@code digest}. */
  public void restartAfter(int epoch, long index, long digest) {
    this.epoch = epoch;
    link.reset(epoch, index, digest);
    speculator.reset(index, digest);
    source.clear();
  }

  /** While disabled the emitter only fills the ring, because its epoch may be outdated. */
  public void setEnabled(boolean enabled) {
    this.enabled = enabled;
  }

  /** Permits speculation, unless {@code lastSequence} grows too fast. Is called periodically. */
  public void updateSpeculation(long lastSequence, long nowNs) {
    speculator.recordSequence(lastSequence, nowNs);
  }

  /** See {@link LinkSender#setStableCheckpointIndex}. */
  public void setStableCheckpointIndex(long index) {
    link.setStableCheckpointIndex(index);
  }

  /** Selects the retransmission budget of the order replica at {@code replicaIndex}. */
  public void setEjected(int replicaIndex, boolean ejected) {
    link.setEjected(replicaIndex, ejected);
  }

  @Override
  public void onEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    commitIndex = index;
    if (speculator.recordCommit(index, digest)) {
      replayWindow.recordBatch(index, length);
      commitSender.recordCommit(index, digest);
    } else if (index == getNextIndex()) {
      emitEntry(index, view, digest, payload, offset, length);
    } else if (enabled) {
      source.addRecentEntry(index, view, digest, payload, offset, length);
    }
  }

  public boolean isReplaying() {
    return getNextIndex() <= commitIndex;
  }

  public long getNextIndex() {
    return link.getHighestIndex() + 1;
  }

  @Override
  public int doWork(long nowNs) {
    speculator.withdrawLostEntries();
    if (!enabled) {
      return 0;
    }
    int workCount = commitSender.doWork(nowNs);
    if (isReplaying()) {
      workCount += replayEntries(nowNs);
    } else if (isProgressKnown()) {
      workCount += speculator.emitReplicatedEntries();
    }
    return workCount + link.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return enabled
        ? Math.min(link.getNextDeadlineNs(), commitSender.getNextDeadlineNs())
        : Long.MAX_VALUE;
  }

  private int replayEntries(long nowNs) {
    int entryCount = 0;
    while (entryCount < MAX_ENTRIES_PER_CYCLE && isReplaying() && replayNextEntry()) {
      entryCount++;
    }
    replayedCount.addAndGet(entryCount);
    if (isReplaying()) {
      source.readAhead(getResumeIndex(), nowNs);
    } else {
      source.clear();
    }
    return entryCount;
  }

  /** A member that is far behind the order stage skips what the other members have replayed. */
  private long getResumeIndex() {
    long orderIndex = progress.getMajorityIndex(Role.ORDER);
    return orderIndex - getNextIndex() > maxBatchesBehind
        ? Math.min(orderIndex, commitIndex)
        : getNextIndex();
  }

  private boolean replayNextEntry() {
    Entry entry = source.findEntry(getNextIndex());
    if (entry == null) {
      return false;
    }
    long index = entry.index();
    if (index > getNextIndex()) {
      return skipThrough(entry);
    }
    if (!isApplied(index) && !replayWindow.isOpen(index - 1, progress.getPipelineIndex())) {
      return false;
    }
    emitEntry(index, entry.view(), entry.digest(), entry.payload(), 0, entry.payload().capacity());
    return true;
  }

  private boolean skipThrough(Entry entry) {
    if (!isApplied(entry.index())) {
      source.discardReadsAfter(getNextIndex());
      return false;
    }
    link.reset(epoch, entry.index(), entry.digest());
    skipCount.incrementAndGet();
    return true;
  }

  private void emitEntry(
      long index, long view, long digest, Buffer payload, int offset, int length) {
    replayWindow.recordBatch(index, length);
    link.publish(
        index, origin.set(digest, index, digest), 0, view, digest, payload, offset, length);
    if (!enabled || !isProgressKnown() || isApplied(index)) {
      link.withholdBatches();
    }
    if (!enabled) {
      // Entries that two order replicas have long applied would only cost page faults.
      link.discardBefore(Math.min(index, progress.getMajorityIndex(Role.ORDER)) - maxBatchesBehind);
    }
  }

  /** Without reports this member may be far behind. Replicas that need an entry send a NAK. */
  private boolean isProgressKnown() {
    return progress.getMajorityIndex(Role.ORDER) != StageProgress.UNKNOWN_INDEX;
  }

  private boolean isApplied(long index) {
    return index <= progress.getMajorityIndex(Role.ORDER);
  }
}
