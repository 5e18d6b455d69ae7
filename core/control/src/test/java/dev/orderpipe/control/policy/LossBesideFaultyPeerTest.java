package dev.orderpipe.control.policy;

import static dev.orderpipe.protocol.record.EjectionCause.INBOUND_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An ejection for loss needs two healthy peers, so the group keeps waiting for a lossy node. */
class LossBesideFaultyPeerTest {
  private static final NodeId LOSSY = NodeId.of(Role.RISK, 0);
  private static final NodeId PEER = NodeId.of(Role.RISK, 1);

  private final PolicyRunner runner = new PolicyRunner(new MembershipPolicy(0));

  @Test
  @ExpectedToFail(
      value = "no node is ejected for loss while a peer recovers",
      withExceptions = AssertionError.class)
  void ejectsALossyNodeWhileAPeerRecovers() {
    runner.health.conditions.put(PEER, NodeCondition.CATCHING_UP);
    runner.health.faults.put(LOSSY, INBOUND_LOSS);

    assertThat(runner.runForMillis(30_000)).contains(new MembershipChanged(LOSSY, INBOUND_LOSS));
  }
}
