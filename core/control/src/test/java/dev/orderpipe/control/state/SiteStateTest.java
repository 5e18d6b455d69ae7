package dev.orderpipe.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.control.state.SiteRecord.SiteRegistered;
import dev.orderpipe.control.state.SiteRecord.SiteSealed;
import dev.orderpipe.control.state.SiteRecord.StandbyLagLimit;
import dev.orderpipe.control.state.SiteRecord.StandbyRemoved;
import dev.orderpipe.control.state.SiteRecord.TimelineStarted;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SlotTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Applies one log at the first site, and at its standby. */
class SiteStateTest {
  private static final NodeId RISK_1 = NodeId.of(Role.RISK, 0);
  private static final Site EAST = createSite(11);
  private static final Site WEST = createSite(12);

  private final TestLog east = new TestLog();
  private final TestLog west = new TestLog();

  @BeforeEach
  void createStandby() {
    appendToBoth(new SiteRegistered(EAST));
    appendToBoth(new SiteRegistered(WEST));
    appendToBoth(new ControlRecord.Checkpoint());
    west.getState().restoreSnapshot(createRestorePoint().encodeStandbyState());
  }

  @Test
  void aSwitchoverSwapsTheRolesAndKeepsTheSessions() {
    appendToBoth(new ControlRecord.SessionOpened(3, 4, 5, 6, EAST.getSequencerAddress(0)));
    assertRoles(SiteRole.PRIMARY, SiteRole.STANDBY);
    appendToBoth(new SiteSealed(SiteMap.SEALED_FOR_STANDBY));
    assertRoles(SiteRole.SEALED, SiteRole.STANDBY);
    startTimeline(WEST, /* losesData= */ false);

    assertRoles(SiteRole.STANDBY, SiteRole.PRIMARY);
    assertThat(west.getState().getSessions().getSession(3).isOpen()).isTrue();
    assertThat(getMap().admission()).isEqualTo(Admission.OPEN);
    assertThat(west.getState().getSites().toClientView(0))
        .isGreaterThan(east.getState().getSites().toClientView(Integer.MAX_VALUE));
  }

  @Test
  void aPromotionClosesTheSessionsBlocksOrdersAndLiftsTheLagLimit() {
    appendToBoth(new ControlRecord.SessionOpened(3, 4, 5, 6, EAST.getSequencerAddress(0)));
    appendToBoth(new StandbyLagLimit(1000));
    startTimeline(WEST, /* losesData= */ true);

    assertThat(west.getState().getSessions().getSession(3).isOpen()).isFalse();
    assertThat(getMap().admission()).isEqualTo(Admission.BLOCKED);
    assertThat(getMap().maxLagMillis()).isZero();
  }

  @Test
  void nothingButATimelineFollowsASeal() {
    appendToBoth(new SiteSealed(SiteMap.SEALED_FOR_STANDBY));

    assertThatThrownBy(() -> east.appendRequest(3)).hasMessageContaining("after a seal");
  }

  @Test
  void aSwitchoverNeedsASeal() {
    assertThatThrownBy(() -> startTimeline(WEST, /* losesData= */ false))
        .hasMessageContaining("follows a seal");
  }

  @Test
  void aStandbyIgnoresWhatConcernsThePrimarysNodes() {
    appendToBoth(new ControlRecord.MembershipChanged(RISK_1, EjectionCause.LAG));
    appendToBoth(new ControlRecord.SlotReplaced(RISK_1, EAST.getSequencerAddress(0)));
    appendToBoth(new ControlRecord.Rewind(2, 0));

    assertThat(east.getState().getMembership().isEjected(RISK_1)).isTrue();
    assertThat(west.getState().getMembership().isEjected(RISK_1)).isFalse();
    assertThat(west.getState().getSlotTable()).isEqualTo(SlotTable.INITIAL);
    assertThat(west.getState().getEpoch()).isOne();
  }

  @Test
  void aReplacedOrRemovedStandbyKnowsIt() {
    appendToBoth(new SiteRegistered(createSite(13)));
    assertRoles(SiteRole.PRIMARY, SiteRole.REMOVED);
    appendToBoth(new StandbyRemoved());
    assertRoles(SiteRole.PRIMARY, SiteRole.REMOVED);
  }

  @Test
  void aRestoredClusterHasNoOtherSiteAndDecidesOnlyInANewTimeline() {
    east.getState().restoreSnapshot(createRestorePoint().encodeRestoredState());
    assertThat(east.getState().getSites().isDeciding()).isFalse();

    east.appendRecord(createTimelineRecord(createSite(14), /* losesData= */ true));

    assertThat(east.getState().getSites().isDeciding()).isTrue();
    assertThat(getMap().standby()).isEqualTo(Site.NONE);
    assertThat(getMap().admission()).isEqualTo(Admission.BLOCKED);
  }

  @Test
  void theLongestMapFitsASnapshotAndShowsWhereAnOlderOneDiverges() {
    SiteMap missed = getMap();
    for (int count = 0; count < SiteMap.MAX_LOSSES + 2; count++) {
      missed = count == SiteMap.MAX_LOSSES ? getMap() : missed;
      startTimeline(count % 2 == 0 ? WEST : EAST, /* losesData= */ true);
    }
    SequencerState restored = new SequencerState();
    restored.restoreSnapshot(east.getState().createSnapshot());

    assertThat(restored.getSites())
        .usingRecursiveComparison()
        .isEqualTo(east.getState().getSites());
    assertThat(getMap().findDivergence(missed))
        .contains(getMap().losses().get(SiteMap.MAX_LOSSES - 2));
    assertThat(getMap().findDivergence(getMap())).isEmpty();
    Timeline last = getMap().timeline();
    assertThat(getMap().findLossId(last.forkSequence())).isEqualTo(last.parentId());
    assertThat(getMap().findLossId(last.forkSequence() + 1)).isEqualTo(last.id());
  }

  private RestorePoint createRestorePoint() {
    return RestorePoint.create(east.getState().createSnapshot(), new StageDigests(1, 2, 3));
  }

  private void startTimeline(Site site, boolean losesData) {
    appendToBoth(createTimelineRecord(site, losesData));
  }

  private TimelineStarted createTimelineRecord(Site site, boolean losesData) {
    Timeline parent = getMap().timeline();
    return new TimelineStarted(
        new Timeline(
            Timeline.createId(parent.getGeneration() + 1, -1),
            parent.id(),
            east.getState().getLastSequence(),
            99),
        site.id(),
        losesData,
        losesData ? Admission.BLOCKED : getMap().admission());
  }

  private void appendToBoth(ControlRecord record) {
    assertThat(east.appendRecord(record)).isEqualTo(record);
    west.appendRecord(record);
    assertThat(west.getState().getSites().getMap()).isEqualTo(getMap());
  }

  private void assertRoles(SiteRole expectedEast, SiteRole expectedWest) {
    assertThat(List.of(east.getState().getSites().getRole(), west.getState().getSites().getRole()))
        .containsExactly(expectedEast, expectedWest);
  }

  private SiteMap getMap() {
    return east.getState().getSites().getMap();
  }

  private static Site createSite(int id) {
    return new Site(
        id,
        Collections.nCopies(
            NodeId.COUNT, new InetSocketAddress(InetAddress.getLoopbackAddress(), id)));
  }
}
