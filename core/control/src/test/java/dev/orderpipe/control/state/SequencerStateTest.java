package dev.orderpipe.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import dev.orderpipe.control.state.ControlRecord.TestCluster;
import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.control.state.ControlRecord.UndatedIdLimit;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class SequencerStateTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 54_321);
  private static final NodeId RISK_1 = NodeId.of(Role.RISK, 0);
  private static final List<ControlRecord> RECORDS =
      List.of(
          new Configure(new PartitionSettings(1, 4, 60_000, 1000), 11, 12),
          new Checkpoint(),
          new CheckpointStable(2, new StageDigests(21, 22, 23)),
          new SessionOpened(7, 4, 11, 99, ADDRESS),
          new SessionOpened(8, 5, 12, 98, ADDRESS),
          new SessionClosed(8),
          new MembershipChanged(RISK_1, EjectionCause.LAG),
          new Rewind(2, 2),
          new EndOfDay(1, 40_000),
          new DayBoundaries(
              new BoundaryTable.Range(39_990, 40_002, -3600, /* expiresOrders= */ true)),
          new TradingDayChanged(39_999, 39_999, 39_999),
          new TradingDayChanged(40_001, 40_002, 40_000),
          new UndatedIdLimit(5_000_000_000L),
          new Resize(70_000, 30, 500),
          new OpenOrderLimit(400, 300),
          new VersionActivated(2),
          new ActivateVersion(3));

  private final TestLog log = new TestLog();
  private final SequencerState state = log.getState();

  @Test
  void decodesEveryControlRecordAsEncoded() {
    assertThat(RECORDS.stream().map(log::appendRecord)).containsExactlyElementsOf(RECORDS);
  }

  @Test
  void restoresEveryFieldFromSnapshot() {
    RECORDS.forEach(log::appendRecord);
    log.appendRequest(7);

    SequencerState restored = new SequencerState();
    restored.restoreSnapshot(state.createSnapshot());

    assertThat(restored)
        .usingRecursiveComparison()
        .ignoringFields("batch", "validator")
        .isEqualTo(state);
    assertThat(restored.getSessions().getNextRequestNumber(7)).isEqualTo(1);
    assertThat(restored.getCheckpoints().getStable())
        .isEqualTo(new StableCheckpoint(2, -2, new StageDigests(21, 22, 23)));
  }

  @Test
  void builderWritesTheSnapshotOfTheSameLog() {
    RECORDS.subList(0, 8).forEach(log::appendRecord);
    log.appendRequest(7);

    byte[] snapshot =
        new SequencerSnapshotBuilder(
                /* lastLegacyIndex= */ 0, /* lastSequence= */ 9, /* epoch= */ 2)
            .setNewestCheckpoint(2, -2, /* recordCount= */ 6)
            .setStableCheckpoints(state.getCheckpoints().getStable(), StableCheckpoint.INITIAL)
            .setSettings(/* testCluster= */ false, state.getSettings(), state.getOpenOrderLimit())
            .setMember(RISK_1, EjectionCause.LAG, /* ejectionCount= */ 1, /* readmittedMicros= */ 0)
            .setSession(7, state.getSessions().getSession(7), /* nextRequestNumber= */ 1)
            .setSession(8, state.getSessions().getSession(8), /* nextRequestNumber= */ 0)
            .setSession(Sessions.SEQUENCER, Session.UNUSED, /* nextRequestNumber= */ 8)
            .buildSnapshot();

    SequencerState built = new SequencerState();
    built.restoreSnapshot(snapshot);
    // The snapshots of earlier releases have no timestamp.
    assertThat(built)
        .usingRecursiveComparison()
        .ignoringFields("batch", "validator", "lastTimestampMicros")
        .isEqualTo(state);
  }

  @Test
  void refusesSnapshotOfUnknownVersion() {
    byte[] snapshot = state.createSnapshot();
    snapshot[3] = 9;

    assertThatThrownBy(() -> state.restoreSnapshot(snapshot))
        .hasMessageContaining("format version 9");
  }

  @Test
  void appliesOnlyTheEndOfDayWithTheNextNumber() {
    for (int number : new int[] {2, 1, 1}) {
      log.setTimestampMicros(500 + log.getLastIndex());
      appendFromSession(Sessions.FIRST_OPERATOR, new EndOfDay(number, 0));
    }

    assertThat(state.getCalendar().getLastEndOfDay().number()).isEqualTo(1);
    assertThat(state.getCalendar().getLastEndOfDay().timestampMicros()).isEqualTo(501);
  }

  @Test
  void ignoresForbiddenAndMalformedControlRecordsOfClients() {
    appendFromSession(1, new EndOfDay(1, 0));
    appendFromSession(Sessions.FIRST_OPERATOR, new Rewind(5, 0));
    log.appendRun(
        Sessions.FIRST_OPERATOR, batch -> batch.endRecord(EndOfDayEncoder.TEMPLATE_ID, 2));

    assertThat(state.getCalendar().getLastEndOfDay().number()).isZero();
    assertThat(state.getEpoch()).isEqualTo(1);
    assertThat(state.getLastSequence()).isEqualTo(3);
  }

  @Test
  void becomesTestClusterOnlyBeforeItsConfiguration() {
    TestLog testLog = new TestLog();
    testLog.appendRecord(new TestCluster());
    testLog.appendRecord(RECORDS.getFirst());
    log.appendRecord(RECORDS.getFirst());
    log.appendRecord(new TestCluster());
    assertThat(state.isTestCluster()).isFalse();

    state.restoreSnapshot(testLog.getState().createSnapshot());
    assertThat(state.isTestCluster()).isTrue();
  }

  @Test
  void resizeNeedsAnOperatorAndRemovesNoAccount() {
    log.appendRecord(RECORDS.getFirst());
    appendFromSession(1, new Resize(90_000, 0, 9));
    appendFromSession(Sessions.FIRST_OPERATOR, new Resize(10, 0, 500));
    appendFromSession(Sessions.FIRST_OPERATOR, new Resize(0, 0, 0));

    assertThat(state.getSettings()).isEqualTo(new PartitionSettings(1, 4, 60_000, 500));
  }

  @Test
  void swapsCheckpointsOnRewindToFallback() {
    long olderIndex = log.appendStableCheckpoint();
    long newerIndex = log.appendStableCheckpoint();

    log.appendRecord(new Rewind(2, olderIndex));

    assertThat(state.getCheckpoints().getStable().index()).isEqualTo(olderIndex);
    assertThat(state.getCheckpoints().getFallback().index()).isEqualTo(newerIndex);
  }

  @Test
  void countsEjectionsUntilNodeStaysAdmitted() {
    for (EjectionCause cause :
        List.of(
            EjectionCause.LAG,
            EjectionCause.NONE,
            EjectionCause.SILENCE,
            EjectionCause.LAG,
            EjectionCause.NONE)) {
      log.appendRecord(new MembershipChanged(RISK_1, cause));
    }
    assertThat(state.getMembership().getEjectionCount(RISK_1)).isEqualTo(2);

    log.setTimestampMicros(2_000_000_000);
    log.appendRecord(new MembershipChanged(RISK_1, EjectionCause.LAG));
    assertThat(state.getMembership().getEjectionCount(RISK_1)).isEqualTo(1);
  }

  private void appendFromSession(int sessionId, ControlRecord record) {
    log.appendRun(sessionId, batch -> ControlRecordEncoder.appendRecord(record, batch));
  }
}
