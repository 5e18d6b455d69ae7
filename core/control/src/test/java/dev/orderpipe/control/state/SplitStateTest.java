package dev.orderpipe.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.control.state.SplitRecord.SplitCancelled;
import dev.orderpipe.control.state.SplitRecord.SplitCommitted;
import dev.orderpipe.control.state.SplitRecord.SplitPrepared;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.partition.ChildSite;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Applies one log at a parent, and at its child. */
class SplitStateTest {
  private static final InetSocketAddress CLIENT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
  private static final long EAST = 11;
  private static final long WEST = 12;
  private static final SplitPlan PLAN =
      new SplitPlan(7, 0, 1, List.of(createSite(EAST, 300), createSite(WEST, 400)));

  private final TestLog parent = new TestLog();
  private final TestLog child = new TestLog();

  @BeforeEach
  void seedChild() {
    appendToBoth(new ControlRecord.Configure(new PartitionSettings(0, 1, 100, 100), 1, 2));
    appendToBoth(new SiteRecord.SiteRegistered(createSite(EAST, 100).toSite()));
    appendToBoth(new SiteRecord.SiteRegistered(createSite(WEST, 200).toSite()));
    appendToBoth(new SplitPrepared(PLAN));
    appendToBoth(new ControlRecord.Checkpoint());
    child
        .getState()
        .restoreSnapshot(
            RestorePoint.create(parent.getState().createSnapshot(), new StageDigests(1, 2, 3))
                .encodeChildState());
  }

  @Test
  void theChildDecidesFromItsForkOnWithItsOwnNodesAndRange() {
    appendToBoth(new ControlRecord.Rewind(2, 0));
    assertThat(child.getState().getSites().isDeciding()).isFalse();

    long forkSequence = commitSplit();

    SequencerState state = new SequencerState();
    state.restoreSnapshot(child.getState().createSnapshot());
    assertThat(state.getSites().isDeciding()).isTrue();
    assertThat(state.getEpoch()).isOne();
    assertThat(state.getSites().getMap().primary()).isEqualTo(PLAN.findSite(EAST));
    assertThat(state.getSites().getMap().standby()).isEqualTo(PLAN.findSite(WEST));
    assertThat(state.getSplits().listSplits()).containsExactly(new Split(0, 1, 1000, forkSequence));
    assertThat(state.getSplits().getAttemptState(PLAN.attempt())).isEqualTo(AttemptState.COMMITTED);
    assertThat(getRange(state)).isEqualTo(new HashRange(1000, -1));
    assertThat(getRange(parent.getState())).isEqualTo(new HashRange(0, 999));
    assertThat(state.getInheritedSequence()).isEqualTo(forkSequence);
    assertThat(parent.getState().getInheritedSequence()).isZero();
  }

  @Test
  void theChildRestartsTheGatewaysSessionsAndClosesTheOperators() {
    appendToBoth(new ControlRecord.SessionOpened(3, 4, 5, 6, CLIENT));
    appendToBoth(new ControlRecord.SessionOpened(Sessions.FIRST_OPERATOR, 5, 0, 7, CLIENT));
    parent.appendRequest(3);
    child.appendRequest(3);

    long forkSequence = commitSplit();

    SessionTable sessions = child.getState().getSessions();
    assertThat(sessions.getSession(3))
        .extracting(Session::number, Session::gatewayEpoch, Session::nonce)
        .containsExactly(forkSequence + 1, 5L, 6L);
    assertThat(sessions.getNextRequestNumber(3)).isZero();
    assertThat(sessions.getSession(Sessions.FIRST_OPERATOR).isOpen()).isFalse();
    assertThat(parent.getState().getSessions().getNextRequestNumber(3)).isOne();
  }

  @Test
  void aPromotionCancelsThePendingSplit() {
    Timeline timeline =
        new Timeline(Timeline.createId(2, 1), 0, parent.getState().getLastSequence(), 0);
    appendToBoth(
        new SiteRecord.TimelineStarted(timeline, WEST, /* losesData= */ true, Admission.BLOCKED));

    assertThat(parent.getState().getSplits().getAttemptState(PLAN.attempt()))
        .isEqualTo(AttemptState.CANCELLED);
    assertThat(child.getState().getSites().isDeciding()).isFalse();
    assertThatThrownBy(this::commitSplit).hasMessageContaining("only the pending split commits");
  }

  @Test
  void aCancelledAttemptCannotBePreparedLater() {
    appendToBoth(new SplitCancelled(PLAN.attempt() + 1));

    assertThatThrownBy(
            () ->
                parent.appendRecord(
                    new SplitPrepared(new SplitPlan(PLAN.attempt() + 1, 0, 1, PLAN.sites()))))
        .hasMessageContaining("the newest");
  }

  /** Returns the fork's sequence number. */
  private long commitSplit() {
    parent.appendRecord(
        new SplitCommitted(new SplitCommit(PLAN, 1, HashRange.ALL, 1000, /* isChild= */ false)));
    child.appendRecord(
        new SplitCommitted(new SplitCommit(PLAN, 1, HashRange.ALL, 1000, /* isChild= */ true)));
    return parent.getState().getLastSequence() - 1;
  }

  private void appendToBoth(ControlRecord record) {
    assertThat(parent.appendRecord(record)).isEqualTo(record);
    child.appendRecord(record);
  }

  private static HashRange getRange(SequencerState state) {
    return state.getSplits().getRange(Objects.requireNonNull(state.getSettings()));
  }

  private static ChildSite createSite(long siteId, int basePort) {
    return new ChildSite(
        siteId, Collections.nCopies(NodeId.GROUP_SIZE, InetAddress.getLoopbackAddress()), basePort);
  }
}
