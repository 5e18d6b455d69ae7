package dev.orderpipe.control.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.health.StoredCheckpoint;
import dev.orderpipe.control.policy.FakeHealth;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.TestLog;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.FailureDomains;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplacementRulesTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
  private static final NodeId SEQUENCER = NodeId.of(Role.SEQUENCER, 0);
  private static final NodeId REPLICA = NodeId.of(Role.RISK, 0);

  private final FakeHealth health = new FakeHealth();
  private final TestLog log = new TestLog();
  private final ReplacementRules rules =
      new ReplacementRules(health, FailureDomains.NONE, _ -> ADDRESS);

  @ParameterizedTest
  @EnumSource
  void waitsWhileAPeerCatchesUp(Role role) {
    NodeId node = NodeId.of(role, 0);
    assertThat(rules.isReplaceable(node, log.getState())).isTrue();
    health.conditions.put(node.getPeer(0), NodeCondition.LOADING);
    assertThat(rules.isReplaceable(node, log.getState())).isFalse();
  }

  @Test
  void keepsARunningNodeWhosePeerIsSilent() {
    health.setSilent(REPLICA.getPeer(0));
    assertThat(rules.isReplaceable(REPLICA, log.getState())).isFalse();
  }

  @Test
  void replacesNeitherOfTwoSilentSequencers() {
    health.setSilent(SEQUENCER);
    health.setSilent(SEQUENCER.getPeer(0));
    assertThat(rules.isReplaceable(SEQUENCER, log.getState())).isFalse();
  }

  @Test
  void replacesOnlyOneOfTwoSilentReplicas() {
    health.setSilent(REPLICA);
    health.setSilent(REPLICA.getPeer(0));
    assertThat(rules.isReplaceable(REPLICA, log.getState())).isTrue();
    log.appendRecord(new ControlRecord.SlotReplaced(REPLICA, ADDRESS));
    assertThat(rules.isReplaceable(REPLICA.getPeer(0), log.getState())).isFalse();
  }

  @Test
  void replacesASilentReplicaOnlyIfAHolderHasVerifiedItsFiles() {
    health.setSilent(REPLICA);
    health.unverifiedNodes.addAll(NodeId.getGroup(Role.RISK));
    assertThat(rules.isReplaceable(REPLICA, log.getState())).isFalse();
    health.unverifiedNodes.remove(REPLICA.getPeer(0));
    assertThat(rules.isReplaceable(REPLICA, log.getState())).isTrue();
  }

  @Test
  void keepsARunningReplicaUntilBothPeersHaveVerifiedTheirFiles() {
    health.unverifiedNodes.add(REPLICA.getPeer(0));
    assertThat(rules.isReplaceable(REPLICA, log.getState())).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void keepsARunningNodeWhosePeerIsLowOnDisk(Role role) {
    NodeId node = NodeId.of(role, 0);
    health.lowDiskNodes.add(node.getPeer(0));
    assertThat(rules.isReplaceable(node, log.getState())).isFalse();
    assertThat(rules.isReplaceable(node.getPeer(0), log.getState())).isTrue();
    health.setSilent(node);
    assertThat(rules.isReplaceable(node, log.getState())).isTrue();
  }

  @Test
  void keepsASequencerUntilBothPeersHoldTheAuditRecord() {
    health.setHoldsAuditRecord(SEQUENCER.getPeer(1), false);
    assertThat(rules.isReplaceable(SEQUENCER, log.getState())).isFalse();
    health.setSilent(SEQUENCER);
    assertThat(rules.isReplaceable(SEQUENCER, log.getState())).isFalse();
    health.setHoldsAuditRecord(SEQUENCER.getPeer(1), true);
    assertThat(rules.isReplaceable(SEQUENCER, log.getState())).isTrue();
  }

  @Test
  void keepsTheOnlyHolderOfTheStableCheckpoint() {
    StoredCheckpoint checkpoint = new StoredCheckpoint(log.appendStableCheckpoint(), 1, 2);
    health.checkpoints.put(REPLICA, checkpoint);
    assertThat(rules.isReplaceable(REPLICA, log.getState())).isFalse();
    health.checkpoints.put(REPLICA.getPeer(1), checkpoint);
    assertThat(rules.isReplaceable(REPLICA, log.getState())).isTrue();
  }
}
