package dev.orderpipe.sequencer;

import dev.orderpipe.consensus.MemberState;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.policy.TradingDayPolicy;
import dev.orderpipe.control.state.CalendarState;
import dev.orderpipe.control.state.Membership;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.sequencer.stream.Emitter;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Builds a sequencer's answer to a status request. */
record StatusReporter(
    ReplicatedLog log,
    SequencerState committed,
    CommitHandler commits,
    Emitter emitter,
    Heartbeat heartbeat,
    ClusterMonitor monitor,
    StallDetector stallDetector,
    boolean isAuditRecordDegraded) {
  NodeStatus createStatus() {
    return new NodeStatus(
        commits.isCaughtUp() && !isAuditRecordDegraded,
        log.isLeader(),
        heartbeat.isAvailable(),
        log.getView(),
        monitor.getEpoch(),
        committed.getLastSequence(),
        commits.getRecentDigests(),
        listEjections(),
        describeActivity(),
        new NodeStatus.Assessment(
            TradingDays.fromEpochDay(committed.getCalendar().getDays().currentDay()),
            committed.getCalendar().getDaySequence(),
            committed.getCalendar().getLastEndOfDay().sequence(),
            monitor.hasLowDisk(),
            stallDetector.isStalled(),
            describeCause(),
            describeWarnings()));
  }

  private String describeWarnings() {
    StringJoiner warnings = new StringJoiner("; ");
    addNodes(
        warnings,
        "slow machine",
        node -> node.role() == Role.SEQUENCER && log.isSlow(node.replicaIndex()));
    ClusterClock clock = monitor.getClusterClock();
    addNodes(
        warnings,
        "clock off by over 1 s",
        node -> node.role() == Role.SEQUENCER && clock.isOutvoted(node.replicaIndex()));
    if (heartbeat.isAvailable() && clock.getAgreedMicros() == ClusterClock.NO_TIME) {
      warnings.add("no two sequencers' clocks agree, so the trading day does not end");
    }
    if (clock.getAgreedMicros() != ClusterClock.NO_TIME
        && heartbeat.isAvailable()
        && !isNearCurrentDay(clock.getAgreedMicros())) {
      warnings.add("the clocks show another date than the trading day");
    }
    SplitPlan pending = committed.getSplits().getPendingPlan();
    if (pending.exists()) {
      warnings.add("its split waits for the nodes of partition " + pending.child());
    }
    return warnings.toString();
  }

  private boolean isNearCurrentDay(long epochMicros) {
    CalendarState calendar = committed.getCalendar();
    long seconds = TimeUnit.MICROSECONDS.toSeconds(epochMicros);
    return LongStream.of(
            -TradingDayPolicy.EARLY_START_SECONDS, 0, TradingDayPolicy.EARLY_START_SECONDS)
        .anyMatch(
            offset ->
                calendar.getBoundaries().findDay(seconds + offset)
                    == calendar.getDays().currentDay());
  }

  private String describeCause() {
    StringJoiner cause = new StringJoiner("; ");
    if (log.getState() == MemberState.AWAITING_WITNESSES) {
      cause.add("a sequencer's disk may have been reverted, so start all three sequencers");
    }
    if (heartbeat.isAvailable() && stallDetector.isStalled()) {
      cause.add(
          monitor.getPipelineIndex() < log.getCommitIndex()
              ? "the stages do not apply the log"
              : "the sequencers cannot write or commit the log");
    }

    for (NodeCondition condition : EnumSet.complementOf(EnumSet.of(NodeCondition.LIVE))) {
      String label = condition.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      addNodes(cause, label, node -> monitor.getCondition(node) == condition);
    }
    return cause.toString();
  }

  private static void addNodes(StringJoiner cause, String label, Predicate<NodeId> filter) {
    List<String> names = NodeId.ALL.stream().filter(filter).map(NodeId::toString).toList();
    if (!names.isEmpty()) {
      cause.add(
          label + ": " + (names.size() == NodeId.COUNT ? "all nodes" : String.join(", ", names)));
    }
  }

  private List<NodeStatus.Ejection> listEjections() {
    Membership membership = committed.getMembership();
    return NodeId.ALL.stream()
        .filter(membership::isEjected)
        .map(
            node ->
                new NodeStatus.Ejection(
                    node, membership.getCause(node).name().toLowerCase(Locale.ROOT)))
        .toList();
  }

  private String describeActivity() {
    return switch (log.getState()) {
      case RECOVERING -> "recovering the log from both other sequencers";
      case VIEW_CHANGE -> "waiting for a majority to establish view " + log.getView();
      case AWAITING_WITNESSES ->
          "waiting for the third sequencer: the replicas have not confirmed that the log is"
              + " complete";
      case CATCHING_UP -> "copying the log";
      case ACTIVE -> {
        if (!commits.isCaughtUp()) {
          yield "applying the log";
        }
        yield emitter.isReplaying()
            ? "replaying batch " + emitter.getNextIndex() + " of " + log.getCommitIndex()
            : isAuditRecordDegraded ? "completing the audit record" : "";
      }
    };
  }
}
