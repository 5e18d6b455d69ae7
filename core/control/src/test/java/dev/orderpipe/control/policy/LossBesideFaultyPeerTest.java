package dev.orderpipe.control.policy;

import static dev.orderpipe.protocol.record.EjectionCause.INBOUND_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import org.junit.jupiter.api.Test;

/** An ejection for loss needs one active peer, and another that has not failed. */
class LossBesideFaultyPeerTest {
  private static final NodeId LOSSY = NodeId.of(Role.RISK, 0);
  private static final NodeId PEER = NodeId.of(Role.RISK, 1);

  private final PolicyRunner runner = new PolicyRunner(new MembershipPolicy(0));

  @Test
  void ejectsALossyNodeWhileAPeerRecovers() {
    runner.health.conditions.put(PEER, NodeCondition.CATCHING_UP);
    runner.health.faults.put(LOSSY, INBOUND_LOSS);

    assertThat(runner.runForMillis(30_000)).contains(new MembershipChanged(LOSSY, INBOUND_LOSS));
  }

  @Test
  void ejectsTwoOfThreeLossyNodesAndRecallsBothIfTheThirdFails() {
    NodeId.getGroup(Role.RISK).forEach(node -> runner.health.faults.put(node, INBOUND_LOSS));
    assertThat(runner.runForMillis(30_000))
        .containsExactly(
            new MembershipChanged(LOSSY, INBOUND_LOSS), new MembershipChanged(PEER, INBOUND_LOSS));

    runner.health.setSilent(NodeId.of(Role.RISK, 2));

    assertThat(runner.runForMillis(10))
        .contains(
            new MembershipChanged(LOSSY, EjectionCause.NONE),
            new MembershipChanged(PEER, EjectionCause.NONE));
  }
}
