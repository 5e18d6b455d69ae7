package dev.orderpipe.consensus.state;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.store.VoteStore;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This member's view and its phase in that view. The leader of view v has replica index v mod 3.
 */
public final class ViewState {
  private static final Logger LOG = LoggerFactory.getLogger(ViewState.class);

  private final List<Runnable> resetActions = new ArrayList<>();
  private final int replicaIndex;
  private final VoteStore votes;
  private final Metrics metrics;
  private Phase phase = Phase.HANDSHAKE;
  private @Nullable String abdicationCause;
  private boolean restarted = true;
  private boolean isolated;

  ViewState(int replicaIndex, VoteStore votes, Metrics metrics) {
    this.replicaIndex = replicaIndex;
    this.votes = votes;
    this.metrics = metrics;
  }

  public static int getLeaderReplicaIndex(long view) {
    return (int) (view % NodeId.GROUP_SIZE);
  }

  public int getLeaderReplicaIndex() {
    return getLeaderReplicaIndex(getNumber());
  }

  public long getNumber() {
    return votes.getVote().view();
  }

  public Phase getPhase() {
    return phase;
  }

  /** Returns whether this process has not been active since its start or its last pause. */
  public boolean isRestarted() {
    return restarted;
  }

  /** Returns whether this member has not been active since it was cut off from both peers. */
  public boolean isIsolated() {
    return isolated;
  }

  public boolean wasAbsent() {
    return restarted || isolated;
  }

  public boolean isDesignatedLeader() {
    return getLeaderReplicaIndex() == replicaIndex;
  }

  public boolean isLeading() {
    return phase == Phase.ACTIVE && isDesignatedLeader() && abdicationCause == null;
  }

  /**
   * Returns why this member does not lead the view although it has the leader's replica index, or
   * null.
   */
  public @Nullable String getAbdicationCause() {
    return abdicationCause;
  }

  /** Registers an action that discards a component's state whenever the member leaves a view. */
  public void addResetAction(Runnable action) {
    resetActions.add(action);
  }

  public void startHandshake() {
    resetTo(getNumber(), Phase.HANDSHAKE);
  }

  /** Enters a view without ever leading it: an earlier incarnation may have stamped entries. */
  public void resumeView(long view) {
    check(view >= getNumber(), "a member keeps its promise after a restart", view, getNumber());
    rejoinView(view, "the leader has restarted");
  }

  public void resumeAfterPause() {
    restarted = true;
    rejoinView(getNumber(), "the leader was paused");
  }

  public void resumeAfterIsolation() {
    isolated = true;
    rejoinView(getNumber(), "the leader was cut off");
  }

  public void enterView(long view, String cause) {
    check(phase != Phase.HANDSHAKE, "a member votes only after its handshake");
    check(view > getNumber(), "the view increases", view, getNumber());
    resetTo(view, Phase.VIEW_CHANGE);
    metrics.register("log_view_changes_total").incrementAndGet();
    LOG.info("Changing to view {} with leader {}: {}", view, getLeaderName(), cause);
  }

  public void startCatchingUp() {
    phase = Phase.CATCHING_UP;
  }

  public void activate(long lastIndex) {
    check(phase == Phase.VIEW_CHANGE || phase == Phase.CATCHING_UP, "a view starts only once");
    check(votes.isDurable(), "a member acts only on a durable vote");
    phase = Phase.ACTIVE;
    restarted = false;
    isolated = false;
    LOG.info(
        "Active in view {} with leader {} at entry {}", getNumber(), getLeaderName(), lastIndex);
  }

  public void abdicate(String cause) {
    if (isDesignatedLeader() && abdicationCause == null) {
      abdicationCause = cause;
      metrics.register("log_abdications_total").incrementAndGet();
      LOG.info("Giving up view {}: {}", getNumber(), cause);
    }
  }

  private void rejoinView(long view, String leaderAbdicationCause) {
    resetTo(view, Phase.VIEW_CHANGE);
    abdicationCause = isDesignatedLeader() ? leaderAbdicationCause : null;
  }

  private void resetTo(long view, Phase newPhase) {
    if (view > getNumber()) {
      votes.setVote(votes.getVote().withView(view));
    }
    phase = newPhase;
    abdicationCause = null;
    metrics.register("log_view").set(view);
    resetActions.forEach(Runnable::run);
  }

  private NodeId getLeaderName() {
    return NodeId.of(Role.SEQUENCER, getLeaderReplicaIndex());
  }
}
