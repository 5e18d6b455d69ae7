package dev.orderpipe.sequencer.site;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.SplitCommittedEncoder;
import dev.orderpipe.protocol.slot.SplitMessage.ParentStatus;
import dev.orderpipe.sequencer.stream.LogAppender;
import dev.orderpipe.sequencer.stream.Stamper;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader of a split's child before the fork. It copies the log of its own site's parent, and
 * ends with its side of the parent's {@code SplitCommitted}. Every site derives the same entry.
 */
public final class ChildLearner implements LogAppender {
  private static final Logger LOG = LoggerFactory.getLogger(ChildLearner.class);

  private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  /** The child fetches what a status announces, so this interval adds to the requests' delay. */
  private static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final int STATUSES_PER_REMOTE_STATUS = 8;

  private final BatchReader batch = new BatchReader();
  private final ReplicatedLog log;
  private final SequencerState state;
  private final SplitAgent agent;
  private final EntryCopier copier;
  private long nextStatusNs;
  private long statusCount;
  private long nextReportNs;

  public ChildLearner(ReplicatedLog log, Stamper stamper, SplitAgent agent, EntryCopier copier) {
    this.log = log;
    this.agent = agent;
    this.copier = copier;
    state = stamper.getState();
  }

  @Override
  public void reviewCluster() {
    copier.reviewCluster();
  }

  @Override
  public int appendBatches(long nowNs) {
    int batchCount = 0;
    while (log.canAppend() && isFollowing() && copyNextEntry()) {
      batchCount++;
    }
    copier.recordWait(nowNs);
    ParentStatus parent = agent.findParentStatus();
    if (isFollowing() && parent != null && nowNs >= nextReportNs) {
      nextReportNs = nowNs + REPORT_INTERVAL_NS;
      LOG.info(
          "{} records behind the parent; has waited for: {}",
          Math.max(0, parent.lastSequence() - state.getLastSequence()),
          copier.describeWaits());
    }
    if (isFollowing() && parent != null) {
      copier.requestEntries(
          parent.parentSite(), parent.replicaIndex(), parent.lastSequence(), nowNs);
    }
    if (isFollowing() && nowNs >= nextStatusNs) {
      nextStatusNs = nowNs + STATUS_INTERVAL_NS;
      agent.sendChildStatus(statusCount++ % STATUSES_PER_REMOTE_STATUS == 0);
    }
    return batchCount;
  }

  private boolean copyNextEntry() {
    DecidedEntry entry = copier.peekAdmittedEntry();
    if (entry == null) {
      return false;
    }
    batch.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength()).next();
    if (batch.getSessionId() == Sessions.SEQUENCER
        && batch.getRecordType() == RecordType.SPLIT_COMMITTED) {
      new SplitCommittedEncoder()
          .wrap(batch.getBuffer(), batch.getBodyOffset())
          .isChild(Flags.encode(true));
    }
    copier.copyEntry(entry);
    return true;
  }

  /** False after the fork, and after the cancellation of this child's attempt. */
  private boolean isFollowing() {
    return state.getSites().isUnforkedChild()
        && state.getSplits().getPendingPlan().attempt() == state.getSites().getChildAttempt()
        && !copier.hasOtherHistory();
  }

  @Override
  public long getNextDeadlineNs() {
    return isFollowing() ? Math.min(nextStatusNs, copier.getNextDeadlineNs()) : Long.MAX_VALUE;
  }

  @Override
  public void close() {
    copier.close();
  }
}
