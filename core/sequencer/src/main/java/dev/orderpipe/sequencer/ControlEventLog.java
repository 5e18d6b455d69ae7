package dev.orderpipe.sequencer;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.ActivateVersion;
import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.DayBoundaries;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.ControlRecord.Resize;
import dev.orderpipe.control.state.ControlRecord.Rewind;
import dev.orderpipe.control.state.ControlRecord.SessionClosed;
import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.control.state.ControlRecord.SlotReplaced;
import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.control.state.ControlRecord.UndatedIdLimit;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.control.state.SiteRecord;
import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.config.HostAndPort;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.Timeline;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Writes one log line, and increments one counter, for each committed control record. */
final class ControlEventLog {
  private static final Logger LOG = LoggerFactory.getLogger(ControlEventLog.class);

  private record Event(Level level, String counterName, String description) {}

  private final Metrics metrics;

  ControlEventLog(Metrics metrics) {
    this.metrics = metrics;
    // Prometheus sees no increase in a counter that first appears with the value 1.
    List.of("ejections", "readmissions", "replacements", "rewinds", "closed_days")
        .forEach(name -> metrics.register(getMetricName(name)));
  }

  void reportRecord(long index, ControlRecord record) {
    Event event = describeRecord(record);
    metrics.register(getMetricName(event.counterName())).incrementAndGet();
    LOG.atLevel(event.level()).log("Batch {}: {}", index, event.description());
  }

  private static String getMetricName(String counterName) {
    return "sequencer_" + counterName + "_total";
  }

  private static Event describeRecord(ControlRecord record) {
    return switch (record) {
      case SiteRecord site -> new Event(Level.WARN, "site_changes", describeSiteRecord(site));
      case SplitRecord split -> new Event(Level.INFO, "split_steps", describeSplitRecord(split));
      case Configure configure ->
          new Event(Level.INFO, "configurations", configure.settings().toString());
      case SessionOpened opened ->
          new Event(
              Sessions.isGateway(opened.sessionId()) ? Level.INFO : Level.DEBUG,
              "opened_sessions",
              "session " + opened.sessionId() + " opened from " + opened.address());
      case SessionClosed closed ->
          new Event(Level.DEBUG, "closed_sessions", "session " + closed.sessionId() + " closed");
      case MembershipChanged change when change.cause() == EjectionCause.NONE ->
          new Event(Level.INFO, "readmissions", change.node() + " readmitted");
      case MembershipChanged change ->
          new Event(Level.WARN, "ejections", change.node() + " ejected for " + change.cause());
      case SlotReplaced replaced ->
          new Event(
              Level.WARN,
              "replacements",
              replaced.node() + " moves to " + HostAndPort.format(replaced.address()));
      case Checkpoint _ -> new Event(Level.DEBUG, "checkpoints", "checkpoint");
      case CheckpointStable stable ->
          new Event(
              Level.DEBUG,
              "stable_checkpoints",
              "checkpoint " + stable.checkpointIndex() + " is stable");
      case Rewind rewind ->
          new Event(
              Level.WARN,
              "rewinds",
              "epoch " + rewind.epoch() + " starts at checkpoint " + rewind.checkpointIndex());
      case ControlRecord.EpochAdopted adopted ->
          new Event(Level.INFO, "adopted_epochs", "the epoch is " + adopted.epoch());
      case EndOfDay end ->
          new Event(
              Level.INFO,
              "closed_days",
              "the orders through " + LocalDate.ofEpochDay(end.tradingDay()) + " expire");
      case DayBoundaries(BoundaryTable.Range range) ->
          new Event(
              Level.INFO,
              "day_boundaries",
              "trading day %s ends at %s"
                  .formatted(
                      LocalDate.ofEpochDay(range.lastDay()),
                      Instant.ofEpochSecond(range.getEndSeconds(range.lastDay()))));
      case TradingDayChanged change ->
          new Event(
              Level.INFO,
              "day_changes",
              "the trading day is %s, and dates through %s accept requests"
                  .formatted(
                      LocalDate.ofEpochDay(change.currentDay()),
                      LocalDate.ofEpochDay(change.latestDay())));
      case UndatedIdLimit limit ->
          new Event(
              Level.INFO,
              "limit_changes",
              "the limit is " + limit.maxUndatedIds() + " undated IDs");
      case ControlRecord.ChangeKeys command ->
          new Event(Level.INFO, "key_changes", command.change().describeChange());
      case ActivateVersion command ->
          new Event(
              Level.INFO, "version_requests", "an operator requests version " + command.version());
      case VersionActivated activated ->
          new Event(Level.INFO, "version_answers", "the active version is " + activated.version());
      case Resize resize -> new Event(Level.INFO, "resizes", resize.toString());
      case OpenOrderLimit limit ->
          new Event(
              Level.INFO,
              "limit_changes",
              "the limits are %d open orders and %d funded accounts"
                  .formatted(limit.maxOpenOrders(), limit.maxAccountRows()));
      case ControlRecord.TestCluster _ ->
          new Event(Level.INFO, "configurations", "this is a test cluster");
    };
  }

  private static String describeSiteRecord(SiteRecord record) {
    return switch (record) {
      case SiteRecord.SiteRegistered(Site site) ->
          "site %016x has its first sequencer at %s"
              .formatted(site.id(), HostAndPort.format(site.getSequencerAddress(0)));
      case SiteRecord.StandbyRemoved _ -> "the standby is removed";
      case SiteRecord.StandbyLagLimit(int maxLagMillis) ->
          "the limit of the standby's lag is "
              + (maxLagMillis == 0 ? "removed" : maxLagMillis + " ms");
      case SiteRecord.SiteSealed(long sealedForId) ->
          "the primary is sealed for "
              + (sealedForId == SiteMap.SEALED_FOR_STANDBY
                  ? "a switchover"
                  : "good, because of timeline " + Timeline.formatId(sealedForId));
      case SiteRecord.TimelineStarted(Timeline timeline, long siteId, boolean losesData, _) ->
          "site %016x starts timeline %s after sequence number %d%s"
              .formatted(
                  siteId,
                  timeline,
                  timeline.forkSequence(),
                  losesData ? ", with a possible data loss" : "");
      case SiteRecord.AdmissionChanged(Admission admission) -> "the admission is " + admission;
    };
  }

  private static String describeSplitRecord(SplitRecord record) {
    return switch (record) {
      case SplitRecord.SplitReserved(SplitPlan plan) ->
          "partition %d is reserved for a split of partition %d"
              .formatted(plan.child(), plan.parent());
      case SplitRecord.SplitPrepared(SplitPlan plan) ->
          "partition %d may copy partition %d, in attempt %d"
              .formatted(plan.child(), plan.parent(), plan.attempt());
      case SplitRecord.SplitCancelled(long attempt) ->
          "the split's attempt " + attempt + " is cancelled";
      case SplitRecord.SplitCommitted(SplitCommit commit) ->
          "partition %d is split from partition %d, and this one has the hashes %s"
              .formatted(commit.plan().child(), commit.plan().parent(), commit.getOwnedRange());
    };
  }
}
