package dev.orderpipe.control.health;

import static dev.orderpipe.control.health.MonitorFixture.STEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stage's correct input digest is its role index, and wrong digests are negative. */
class DigestComparisonTest {
  private static final NodeId ORDER_1 = NodeId.of(Role.ORDER, 0);
  private static final List<NodeId> RISK = NodeId.getGroup(Role.RISK);

  private final MonitorFixture cluster = new MonitorFixture();

  @BeforeEach
  void setCorrectSamples() {
    for (Role stage : Role.STAGES) {
      NodeId.getGroup(stage).forEach(node -> setSample(node, stage.index(), stage.index() + 1L));
    }
  }

  @Test
  void namesOriginAndRebuildsMajorityThatConsumedItsCopy() {
    setSample(ORDER_1, 1, -2);
    setSample(RISK.get(0), -2, -3);
    setSample(RISK.get(1), -2, -3);
    cluster.runForMillis(STEP_MILLIS);

    assertThat(cluster.getFaults()).isEqualTo(Map.of(ORDER_1, EjectionCause.DIGEST_MISMATCH));
    assertThat(listDivergedNodes()).containsExactly(ORDER_1, RISK.get(0), RISK.get(1));
    assertThat(cluster.monitor.isAvailable()).isFalse();
  }

  @Test
  void clearsMismatchAfterRebuild() {
    setSample(ORDER_1, 1, -2);
    cluster.runForMillis(STEP_MILLIS);
    setSample(ORDER_1, 1, 2);
    cluster.editReport(ORDER_1).stateNonce(2);
    cluster.runForMillis(STEP_MILLIS);
    assertThat(cluster.getFaults())
        .as("still named after a fast rebuild")
        .containsOnlyKeys(ORDER_1);

    cluster.runForMillis(2000);
    assertThat(cluster.getFaults()).isEmpty();
    assertThat(cluster.monitor.countNodes(Role.ORDER, NodeCondition.LIVE)).isEqualTo(3);
  }

  @Test
  void namesNobodyUntilThirdReplicaDecidesDispute() {
    cluster.silentNodes.add(RISK.get(2));
    setSample(RISK.get(0), 2, -3);
    cluster.runForMillis(1100);
    assertThat(cluster.monitor.countNodes(Role.RISK, NodeCondition.DISPUTED)).isEqualTo(2);
    assertThat(listDivergedNodes()).isEmpty();

    cluster.silentNodes.clear();
    cluster.runForMillis(STEP_MILLIS);
    assertThat(listDivergedNodes()).containsExactly(RISK.get(0));
    assertThat(cluster.monitor.isAvailable()).isTrue();
  }

  private void setSample(NodeId node, long inputDigest, long outputDigest) {
    cluster
        .editReport(node)
        .sampleIndexes(0, 16)
        .sampleInputDigests(0, inputDigest)
        .sampleOutputDigests(0, outputDigest);
  }

  private List<NodeId> listDivergedNodes() {
    return NodeId.ALL.stream().filter(node -> cluster.monitor.getDivergedNonce(node) != 0).toList();
  }
}
