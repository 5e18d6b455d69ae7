package dev.orderpipe.sequencer;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.state.Membership;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.sequencer.stream.Emitter;
import java.util.List;
import java.util.Locale;

/** Builds a sequencer's answer to a status request. */
record StatusReporter(
    ReplicatedLog log,
    SequencerState committed,
    CommitHandler commits,
    Emitter emitter,
    Heartbeat heartbeat) {
  NodeStatus createStatus() {
    return new NodeStatus(
        commits.isCaughtUp(),
        log.isLeader(),
        heartbeat.isAvailable(),
        log.getView(),
        committed.getEpoch(),
        committed.getLastSequence(),
        commits.getRecentDigests(),
        listEjections(),
        describeActivity());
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
      case CATCHING_UP -> "copying the log";
      case ACTIVE -> {
        if (!commits.isCaughtUp()) {
          yield "applying the log";
        }
        yield emitter.isReplaying()
            ? "replaying batch " + emitter.getNextIndex() + " of " + log.getCommitIndex()
            : "";
      }
    };
  }
}
