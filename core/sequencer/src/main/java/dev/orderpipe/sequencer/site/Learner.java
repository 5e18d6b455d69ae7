package dev.orderpipe.sequencer.site;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.state.SiteRecord.TimelineStarted;
import dev.orderpipe.control.state.SiteState;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SiteMessage.Action;
import dev.orderpipe.protocol.slot.SiteMessage.Command;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.sequencer.stream.LogAppender;
import dev.orderpipe.sequencer.stream.Stamper;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader of a site that does not decide. It copies the other site's entries. Its only entry of
 * its own is the {@link TimelineStarted} that makes this site the primary.
 */
public final class Learner implements LogAppender {
  private static final Logger LOG = LoggerFactory.getLogger(Learner.class);

  /** A promotion supersedes a switchover that began from the same timeline. */
  private static final int PROMOTION_GENERATION_STEP = 2;

  /** Within this time, a running site answers a new leader's status, which may show a removal. */
  private static final long FIRST_ANSWER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  // The log reports each return from the first lag to the second.
  private static final long HIGH_LAG_MILLIS = 5000;
  private static final long LOW_LAG_MILLIS = 1000;

  private final ReplicatedLog log;
  private final ClusterMonitor monitor;
  private final Stamper stamper;
  private final SiteAgent agent;
  private final RandomGenerator random;
  private final EntryCopier copier;
  private final long startNs;
  private boolean isPromotionDue;

  // The first entry that was copied with a high lag; 0 once the lag is low again.
  private long catchUpSequence;
  private long catchUpStartNs;

  public Learner(
      Environment environment,
      ReplicatedLog log,
      ClusterMonitor monitor,
      Stamper stamper,
      SiteAgent agent,
      EntryCopier copier) {
    this.log = log;
    this.monitor = monitor;
    this.stamper = stamper;
    this.agent = agent;
    this.copier = copier;
    random = environment.getRandom();
    startNs = monitor.getObservedNs();
  }

  @Override
  public void reviewCluster() {
    long nowNs = monitor.getObservedNs();
    copier.reviewCluster();
    Command command = agent.pollCommand(getSites().getMap());
    isPromotionDue |=
        command != null && command.action() == Action.PROMOTE && permitsPromotion(nowNs);
  }

  private boolean permitsPromotion(long nowNs) {
    // A primary sends no status to a site that it has removed, so that silence is no outage.
    if (agent.isRemoved() || nowNs - startNs < FIRST_ANSWER_TIMEOUT_NS) {
      return false;
    }
    boolean isOtherSiteSilent = agent.findRecentStatus() == null;
    if (getSites().isPrimary()) {
      return isOtherSiteSilent; // Otherwise the other site decides, or is about to.
    }
    // What has already arrived from a lost primary must not be lost too.
    return !isOtherSiteSilent || copier.isDiverged() || !copier.hasFetchedEntry();
  }

  @Override
  public int appendBatches(long nowNs) {
    int batchCount = 0;
    while (log.canAppend()
        && !getSites().isDeciding()
        && (startTimelineIfDue() || copyNextEntry())) {
      batchCount++;
    }
    copier.recordWait(nowNs);
    if (batchCount > 0) {
      reportCatchUp(nowNs);
    }
    Status source = agent.findLastStatus();
    if (source != null && isFollowing()) {
      copier.requestEntries(
          agent.getOtherSite(), source.replicaIndex(), source.lastSequence(), nowNs);
    }
    return batchCount;
  }

  private void reportCatchUp(long nowNs) {
    long sequence = stamper.getState().getLastSequence();
    Status source = agent.findLastStatus();
    boolean isBehind =
        agent.getLagMillis() > (catchUpSequence == 0 ? HIGH_LAG_MILLIS : LOW_LAG_MILLIS)
            && source != null
            && sequence < source.lastSequence();
    if (isBehind && catchUpSequence == 0) {
      catchUpSequence = sequence;
      catchUpStartNs = nowNs;
    } else if (!isBehind && catchUpSequence != 0) {
      LOG.info(
          "Caught up with {} records in {} ms",
          sequence - catchUpSequence,
          TimeUnit.NANOSECONDS.toMillis(nowNs - catchUpStartNs));
      catchUpSequence = 0;
    }
  }

  private boolean startTimelineIfDue() {
    SiteMap map = getSites().getMap();
    boolean isSwitchover =
        map.sealedForId() == SiteMap.SEALED_FOR_STANDBY
            && getSites().getRole() == SiteRole.STANDBY
            && agent.getNewestTimelineId() == map.timeline().id();
    if (!isSwitchover && !isPromotionDue && !getSites().isRestored()) {
      return false;
    }
    long newestId =
        Math.max(Math.max(map.timeline().id(), map.sealedForId()), agent.getNewestTimelineId());
    long id =
        Timeline.createId(
            Timeline.getGeneration(newestId) + (isSwitchover ? 1 : PROMOTION_GENERATION_STEP),
            random.nextInt());
    Timeline timeline =
        new Timeline(
            id,
            map.timeline().id(),
            stamper.getState().getLastSequence(),
            stamper.getState().getLastTimestampMicros());
    Admission admission = map.admission();
    if (stamper.getState().getSites().isRestored()) {
      admission = admission.restrictAfterRestore();
    } else if (!isSwitchover) {
      admission = Admission.BLOCKED;
    }
    stamper.stampRecord(
        new TimelineStarted(
            timeline, agent.getSiteId(), /* losesData= */ !isSwitchover, admission));
    return true;
  }

  private boolean copyNextEntry() {
    DecidedEntry entry = isFollowing() ? copier.peekAdmittedEntry() : null;
    if (entry != null) {
      copier.copyEntry(entry);
    }
    return entry != null;
  }

  private boolean isFollowing() {
    return !copier.hasOtherHistory()
        && !agent.isRemoved()
        && !getSites().isDeciding()
        && getSites().getRole() != SiteRole.SUPERSEDED;
  }

  private SiteState getSites() {
    return stamper.getState().getSites();
  }

  @Override
  public long getNextDeadlineNs() {
    return isFollowing() && agent.findLastStatus() != null
        ? copier.getNextDeadlineNs()
        : Long.MAX_VALUE;
  }

  @Override
  public void close() {
    copier.close();
  }
}
