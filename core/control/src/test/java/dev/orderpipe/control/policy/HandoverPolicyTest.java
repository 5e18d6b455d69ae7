package dev.orderpipe.control.policy;

import static dev.orderpipe.protocol.record.EjectionCause.OUTBOUND_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandoverPolicyTest {
  private static final NodeId LEADER = NodeId.of(Role.SEQUENCER, 0);
  private static final NodeId EJECTED_PEER = NodeId.of(Role.SEQUENCER, 1);
  private static final NodeId OTHER_PEER = NodeId.of(Role.SEQUENCER, 2);

  private final List<String> abdications = new ArrayList<>();
  private final PolicyRunner runner =
      new PolicyRunner(new HandoverPolicy(LEADER, abdications::add, 0));

  @BeforeEach
  void injectLoss() {
    runner.log.appendRecord(new MembershipChanged(EJECTED_PEER, OUTBOUND_LOSS));
    runner.health.faults.put(LEADER, OUTBOUND_LOSS);
  }

  @ParameterizedTest
  @CsvSource({"INBOUND_LOSS, 1", "OUTBOUND_LOSS, 1", "LAG, 0", "NONE, 0"})
  void abdicatesForLossAfterOneSecondAsLeader(EjectionCause fault, int expectedCount) {
    runner.health.faults.put(LEADER, fault);
    runner.runForMillis(1000);
    assertThat(abdications).hasSize(expectedCount);
  }

  @Test
  void keepsViewWithoutHealthyPeer() {
    runner.health.faults.put(OTHER_PEER, OUTBOUND_LOSS);
    runner.runForMillis(2000);
    runner.health.faults.remove(OTHER_PEER);
    runner.health.conditions.put(OTHER_PEER, NodeCondition.CATCHING_UP);
    runner.runForMillis(2000);
    assertThat(abdications).isEmpty();
  }

  @Test
  void keepsViewWithOnlyTwoLiveMembers() {
    runner.health.conditions.put(EJECTED_PEER, NodeCondition.UNRESPONSIVE);
    runner.runForMillis(2000);
    assertThat(abdications).isEmpty();
  }

  @Test
  void keepsViewUntilOwnEjectionIsCommitted() {
    runner.log.appendRecord(new MembershipChanged(LEADER, OUTBOUND_LOSS));
    runner.runForMillis(2000);
    assertThat(abdications).isEmpty();
  }
}
