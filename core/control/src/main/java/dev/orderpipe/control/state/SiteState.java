package dev.orderpipe.control.state;

import dev.orderpipe.control.state.SiteRecord.AdmissionChanged;
import dev.orderpipe.control.state.SiteRecord.SiteRegistered;
import dev.orderpipe.control.state.SiteRecord.SiteSealed;
import dev.orderpipe.control.state.SiteRecord.StandbyLagLimit;
import dev.orderpipe.control.state.SiteRecord.StandbyRemoved;
import dev.orderpipe.control.state.SiteRecord.TimelineStarted;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.site.Timeline;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link SiteMap} of a log, and which of its sites holds this copy of the log. Both sites have
 * the same entries, so only {@code localSiteId} makes their states differ.
 */
public final class SiteState {
  static final int MAX_ENCODED_BYTES =
      SiteMap.MAX_ENCODED_BYTES + 2 * Long.BYTES + Integer.BYTES + 1;

  private SiteMap map = SiteMap.INITIAL;

  /** Has no meaning until {@code map} has a primary. */
  private long localSiteId;

  /** The generation of the newest timeline that the local site started. */
  private int localGeneration;

  /** Whether the log starts at a backup, and has no timeline of its own yet. */
  private boolean isRestored;

  /** The attempt of the split whose child holds this copy of its parent's log, or else 0. */
  private long childAttempt;

  SiteState() {}

  public SiteMap getMap() {
    return map;
  }

  public SiteRole getRole() {
    return map.getRole(localSiteId);
  }

  /**
   * Returns whether the local site writes the log. Otherwise it may only copy entries, or start a
   * timeline.
   */
  public boolean isDeciding() {
    return isPrimary() && !map.isSealed() && !isRestored;
  }

  /** Returns whether the local nodes own the current timeline, even if that is sealed. */
  public boolean isPrimary() {
    return map.isPrimary(localSiteId) && !isUnforkedChild();
  }

  /** Returns whether the local nodes are a split's child, and their log is still the parent's. */
  public boolean isUnforkedChild() {
    return childAttempt != 0;
  }

  public long getChildAttempt() {
    return childAttempt;
  }

  public boolean isRestored() {
    return isRestored;
  }

  /** Returns {@code view} as clients see it: above all views of the sites of earlier timelines. */
  public long toClientView(long view) {
    return Timeline.createId(localGeneration, 0) + view;
  }

  void applyRecord(SiteRecord record, long sequence) {
    Timeline timeline = map.timeline();
    List<Timeline> losses = new ArrayList<>(map.losses());
    Site primary = map.primary();
    Site standby = map.standby();
    int maxLagMillis = map.maxLagMillis();
    long sealedForId = map.sealedForId();
    Admission admission = map.admission();
    switch (record) {
      case SiteRegistered(Site site) when map.isPrimary(site.id()) -> {
        localSiteId = primary.exists() ? localSiteId : site.id();
        primary = site;
      }
      case SiteRegistered(Site site) -> {
        standby = site;
        maxLagMillis = 0; // The new standby has not started yet.
      }
      case StandbyRemoved _ -> {
        standby = Site.NONE;
        maxLagMillis = 0;
      }
      case StandbyLagLimit limit -> maxLagMillis = limit.maxLagMillis();
      case SiteSealed sealed -> sealedForId = sealed.sealedForId();
      case AdmissionChanged changed -> admission = changed.admission();
      case TimelineStarted started -> {
        checkSuccessor(started, sequence);
        timeline = started.timeline();
        sealedForId = SiteMap.NOT_SEALED;
        admission = started.admission();
        isRestored = false;
        if (!map.isPrimary(started.siteId())) {
          primary = map.standby();
          standby = map.primary();
        }
        if (started.losesData()) {
          losses.subList(0, Math.max(0, losses.size() + 1 - SiteMap.MAX_LOSSES)).clear();
          losses.add(timeline);

          maxLagMillis = 0; // The other site has failed.
        }
      }
    }
    map =
        new SiteMap(
            sequence, timeline, losses, primary, standby, maxLagMillis, sealedForId, admission);
    localGeneration = isPrimary() ? timeline.getGeneration() : localGeneration;
  }

  private void checkSuccessor(TimelineStarted started, long sequence) {
    Timeline next = started.timeline();
    Invariants.check(
        next.parentId() == map.timeline().id()
            && next.id() > next.parentId()
            && next.forkSequence() == sequence - 1,
        "a timeline continues the current one",
        next.id(),
        map.timeline().id());
    Invariants.check(
        started.losesData() || map.sealedForId() == SiteMap.SEALED_FOR_STANDBY,
        "a timeline without a loss follows a seal");
    Invariants.check(
        map.getRole(started.siteId()) != SiteRole.REMOVED, "a registered site starts a timeline");
  }

  /** Replaces the parent's nodes by those of the child of {@code plan}. */
  void applyFork(SplitPlan plan, long sequence) {
    Invariants.check(
        plan.attempt() == childAttempt, "only its own child forks", plan.attempt(), childAttempt);
    childAttempt = 0;
    if (map.primary().exists()) {
      Site standby = map.standby().exists() ? plan.findSite(map.standby().id()) : Site.NONE;
      map =
          new SiteMap(
              sequence,
              map.timeline(),
              map.losses(),
              plan.findSite(map.primary().id()),
              standby,
              map.maxLagMillis(),
              map.sealedForId(),
              map.admission());
    }
    localGeneration = isPrimary() ? map.timeline().getGeneration() : 0;
  }

  /** Makes this the state of the child of the pending split with {@code attempt}. */
  void moveToChild(long attempt) {
    childAttempt = attempt;
  }

  /** Makes this the state of the registered standby. */
  void moveToStandby() {
    localSiteId = map.standby().id();
    localGeneration = 0;
  }

  /** Makes this the state of a new cluster, which has no other site. */
  void markRestored() {
    map =
        new SiteMap(
            map.version(),
            map.timeline(),
            map.losses(),
            Site.NONE,
            Site.NONE,
            0,
            SiteMap.NOT_SEALED,
            map.admission());
    localGeneration = map.timeline().getGeneration();
    isRestored = true;
  }

  void writeTo(ByteBuffer output) {
    map.writeTo(output);
    output.putLong(localSiteId).putInt(localGeneration).put(Flags.encode(isRestored));
    output.putLong(childAttempt);
  }

  void readFrom(ByteBuffer input) {
    map = SiteMap.readFrom(input);
    localSiteId = input.getLong();
    localGeneration = input.getInt();
    isRestored = input.get() != 0;
    childAttempt = input.getLong();
  }
}
