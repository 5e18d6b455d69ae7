package dev.orderpipe.control.health;

import static dev.orderpipe.control.health.MonitorFixture.STEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.record.EjectionCause;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClusterMonitorTest {
  private static final List<NodeId> RISK = NodeId.getGroup(Role.RISK);

  private final MonitorFixture cluster = new MonitorFixture();
  private final ClusterMonitor monitor = cluster.monitor;

  @Test
  void becomesUnavailableWithSecondSilentNodeOfGroup() {
    cluster.silentNodes.add(RISK.get(0));
    cluster.runForMillis(500);
    assertThat(cluster.getFaults()).isEqualTo(Map.of(RISK.get(0), EjectionCause.SILENCE));
    assertThat(monitor.isAvailable()).isTrue();

    cluster.silentNodes.add(RISK.get(1));
    cluster.runForMillis(500);
    assertThat(monitor.isAvailable()).isFalse();
  }

  @Test
  void excludesOwnPauseFromSilence() {
    cluster.advanceClock(10_000);
    monitor.updateAssessment();

    assertThat(cluster.getFaults()).isEmpty();
    assertThat(monitor.isAvailable()).isTrue();
  }

  @Test
  void raisesTimeoutOnlyWhileMostNodesAreDelayed() {
    cluster.silentNodes.addAll(NodeId.ALL);
    cluster.runForMillis(300);
    cluster.silentNodes.retainAll(List.of(RISK.get(0)));
    cluster.runForMillis(800);
    assertThat(cluster.getFaults()).isEmpty();

    cluster.silentNodes.clear();
    cluster.runForMillis(20_000);
    cluster.silentNodes.add(RISK.get(0));
    cluster.runForMillis(500);
    assertThat(cluster.getFaults()).containsOnlyKeys(RISK.get(0));
  }

  @Test
  void toleratesLongerSilenceWhereRoundsAreFarApart() {
    monitor.setMinRoundInterval(Duration.ofMillis(15));
    cluster.silentNodes.add(RISK.get(0));
    cluster.runForMillis(1100);
    assertThat(cluster.getFaults()).isEmpty();

    cluster.runForMillis(100);
    assertThat(cluster.getFaults()).containsOnlyKeys(RISK.get(0));
  }

  @Test
  void attributesSilenceToOwnPathIfPeerReceivesReports() {
    cluster.editSequencerReport(1).reachableNodes((1 << NodeId.COUNT) - 1);
    cluster.silentNodes.addAll(RISK);
    cluster.runForMillis(1000);

    assertThat(cluster.getFaults()).isEmpty();
    assertThat(monitor.findStageReachedOnlyByPeer()).isEqualTo(Role.RISK);
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTY", "LOADING", "LIVE"})
  void countsNoStalledReplicaAsReached(ReplicaState state) {
    cluster.editSequencerReport(2).reachableNodes((1 << NodeId.COUNT) - 1);
    cluster.editReport(RISK.get(2)).state(state);
    for (int step = 1; step <= 12; step++) {
      reportRiskIndexes(step, step, 0);
    }
    assertThat(monitor.findStageReachedOnlyByPeer()).isNull();

    cluster.silentNodes.add(RISK.get(1));
    cluster.runForMillis(500);
    assertThat(monitor.findStageReachedOnlyByPeer()).isEqualTo(Role.RISK);
  }

  @Test
  void reportsConstantLagWithoutInterruption() {
    for (int step = 0; step < 100; step++) {
      reportRiskIndexes(Math.max(0, step - 14), Math.max(0, step - 1), step);
      if (step >= 14) {
        assertThat(cluster.getFaults()).isEqualTo(Map.of(RISK.get(0), EjectionCause.LAG));
      }
    }
  }

  @Test
  void countsRestartedNodeAsLiveOnlyNearItsPeers() {
    cluster.editReport(RISK.get(0)).state(ReplicaState.LOADING);
    reportRiskIndexes(0, 100, 100);
    cluster.editReport(RISK.get(0)).state(ReplicaState.LIVE);
    reportRiskIndexes(10, 101, 101);
    assertThat(monitor.getCondition(RISK.get(0))).isEqualTo(NodeCondition.CATCHING_UP);

    reportRiskIndexes(100, 102, 102);
    assertThat(monitor.getCondition(RISK.get(0))).isEqualTo(NodeCondition.LIVE);
  }

  @Test
  void marksReplicaStalledOnlyIfPeerIsAhead() {
    reportRiskIndexes(5, 9, 9);
    cluster.runForMillis(3000);

    assertThat(RISK)
        .map(monitor::getCondition)
        .containsExactly(NodeCondition.STALLED, NodeCondition.LIVE, NodeCondition.LIVE);
  }

  @Test
  void followsSecondFastestReplicaWithValidState() {
    reportRiskIndexes(30, 10, 20);
    assertThat(monitor.getMajorityIndex(Role.RISK)).isEqualTo(20);

    cluster.editReport(RISK.get(2)).state(ReplicaState.EMPTY);
    cluster.runForMillis(STEP_MILLIS);
    assertThat(monitor.getMajorityIndex(Role.RISK)).isEqualTo(10);

    monitor.setEpoch(2);
    cluster.runForMillis(STEP_MILLIS);
    assertThat(monitor.getPipelineIndex()).isEqualTo(StageProgress.UNKNOWN_INDEX);
    assertThat(monitor.isAvailable()).isFalse();
  }

  @Test
  void signalsLowDiskOnlyIfMajorityDependsOnIt() {
    cluster.editReport(RISK.get(0)).lowDisk((byte) 1);
    cluster.editReport(NodeId.of(Role.ORDER, 1)).lowDisk((byte) 1);
    cluster.runForMillis(STEP_MILLIS);
    assertThat(monitor.hasLowDisk()).isFalse();

    cluster.editReport(RISK.get(1)).lowDisk((byte) 1);
    cluster.runForMillis(STEP_MILLIS);
    assertThat(monitor.hasLowDisk()).isTrue();

    cluster.editReport(RISK.get(1)).lowDisk((byte) 0);
    cluster.runForMillis(STEP_MILLIS);
    assertThat(monitor.hasLowDisk()).isFalse();

    cluster.silentNodes.add(RISK.get(1));
    cluster.runForMillis(500);
    assertThat(monitor.hasLowDisk()).isTrue();
  }

  @Test
  void countsResumedNodeAsCatchingUpUntilNearItsPeers() {
    cluster.silentNodes.add(RISK.get(0));
    cluster.runForMillis(1000);
    reportRiskIndexes(0, 100, 100);
    cluster.silentNodes.clear();
    reportRiskIndexes(10, 101, 101);
    assertThat(monitor.getCondition(RISK.get(0))).isEqualTo(NodeCondition.CATCHING_UP);

    reportRiskIndexes(100, 102, 102);
    assertThat(monitor.getCondition(RISK.get(0))).isEqualTo(NodeCondition.LIVE);
  }

  private void reportRiskIndexes(long... indexesByReplica) {
    RISK.forEach(
        node -> cluster.editReport(node).appliedIndex(indexesByReplica[node.replicaIndex()]));
    cluster.runForMillis(STEP_MILLIS);
  }
}
