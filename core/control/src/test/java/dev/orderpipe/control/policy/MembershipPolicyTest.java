package dev.orderpipe.control.policy;

import static dev.orderpipe.protocol.record.EjectionCause.DIGEST_MISMATCH;
import static dev.orderpipe.protocol.record.EjectionCause.INBOUND_LOSS;
import static dev.orderpipe.protocol.record.EjectionCause.LAG;
import static dev.orderpipe.protocol.record.EjectionCause.NONE;
import static dev.orderpipe.protocol.record.EjectionCause.OUTBOUND_LOSS;
import static dev.orderpipe.protocol.record.EjectionCause.SILENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.control.state.Membership;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.EjectionCause;
import java.util.List;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class MembershipPolicyTest {
  private static final NodeId FIRST = NodeId.of(Role.RISK, 0);
  private static final NodeId SECOND = NodeId.of(Role.RISK, 1);

  private final PolicyRunner runner = new PolicyRunner(new MembershipPolicy(0));
  private final FakeHealth health = runner.health;

  @Test
  void doublesProbationAfterEachEjection() {
    for (long probationMillis : new long[] {1000, 2000, 4000, 8000, 8000}) {
      ejectNode(FIRST, INBOUND_LOSS);
      health.faults.clear();

      assertThat(runner.runForMillis(probationMillis - 10)).isEmpty();
      assertThat(runner.runForMillis(10)).containsExactly(new MembershipChanged(FIRST, NONE));
    }
  }

  @Test
  void recallsOneOfTwoLossyNodesIfTheThirdIsCatchingUp() {
    ejectNode(FIRST, INBOUND_LOSS);
    ejectNode(FIRST.getPeer(0), OUTBOUND_LOSS);

    health.conditions.put(FIRST.getPeer(1), NodeCondition.CATCHING_UP);

    assertThat(runner.runForMillis(1000)).containsExactly(new MembershipChanged(FIRST, NONE));
  }

  @Test
  void countsProbationFromTheLastLossButWaitsForTheEndOfTheFault() {
    ejectNode(FIRST, INBOUND_LOSS);
    health.lossFreeNs = TimeUnit.SECONDS.toNanos(3);
    assertThat(runner.runForMillis(3000)).isEmpty();

    health.faults.clear();

    assertThat(runner.runForMillis(10)).containsExactly(new MembershipChanged(FIRST, NONE));
  }

  @Test
  void keepsShortestProbationAfterRepeatedOutages() {
    for (int i = 0; i < 3; i++) {
      ejectNode(FIRST, SILENCE);
      health.faults.put(FIRST, LAG);
      health.conditions.put(FIRST, NodeCondition.CATCHING_UP);
      assertThat(runner.runForMillis(1000)).isEmpty();
      health.faults.clear();
      health.conditions.clear();
      assertThat(runner.runForMillis(250)).containsExactly(new MembershipChanged(FIRST, NONE));
    }
    ejectNode(FIRST, INBOUND_LOSS);
    health.faults.clear();
    assertThat(runner.runForMillis(1000)).containsExactly(new MembershipChanged(FIRST, NONE));
  }

  @Test
  void startsProbationOnlyWhenNodeIsLive() {
    ejectNode(FIRST, SILENCE);
    health.faults.clear();
    health.conditions.put(FIRST, NodeCondition.CATCHING_UP);
    assertThat(runner.runForMillis(5000)).isEmpty();

    health.conditions.clear();
    assertThat(runner.runForMillis(250)).containsExactly(new MembershipChanged(FIRST, NONE));
  }

  @Test
  void changesCauseFromLagToTheLossThatPreventsReadmission() {
    ejectNode(FIRST, LAG);
    health.faults.put(FIRST, INBOUND_LOSS);
    assertThat(runner.runForMillis(2000))
        .containsExactly(new MembershipChanged(FIRST, INBOUND_LOSS));

    health.faults.clear();
    assertThat(runner.runForMillis(1000)).containsExactly(new MembershipChanged(FIRST, NONE));
  }

  @Test
  void ejectsSecondNodeOfGroupOnlyForFailure() {
    ejectNode(FIRST, INBOUND_LOSS);
    health.faults.put(SECOND, LAG);
    assertThat(runner.runForMillis(5000)).isEmpty();

    health.faults.put(SECOND, DIGEST_MISMATCH);
    assertThat(runner.runForMillis(10)).contains(new MembershipChanged(SECOND, DIGEST_MISMATCH));
  }

  @Test
  void recallsLossyNodeWhenPeerFails() {
    ejectNode(FIRST, INBOUND_LOSS);
    health.setSilent(SECOND);

    assertThat(runner.runForMillis(10))
        .containsExactly(
            new MembershipChanged(FIRST, NONE), new MembershipChanged(SECOND, SILENCE));
  }

  @Test
  void neverRecallsDivergedNode() {
    ejectNode(FIRST, DIGEST_MISMATCH);
    health.setSilent(SECOND);

    assertThat(runner.runForMillis(5000)).containsExactly(new MembershipChanged(SECOND, SILENCE));
  }

  @Property(tries = 200, seed = "1")
  void leavesNoUsableNodeEjectedBesideAnother(
      @ForAll @Size(30) List<NodeCondition> conditions,
      @ForAll @Size(30) List<EjectionCause> faults) {
    PolicyRunner random = new PolicyRunner(new MembershipPolicy(0));
    Membership membership = random.log.getState().getMembership();
    for (int step = 0; step < conditions.size(); step++) {
      NodeId changed = NodeId.of(Role.RISK, step % NodeId.GROUP_SIZE);
      random.health.conditions.put(changed, conditions.get(step));
      random.health.faults.put(changed, faults.get(step));
      random.runForMillis(10);

      List<NodeId> ejected =
          NodeId.getGroup(Role.RISK).stream().filter(membership::isEjected).toList();
      boolean noneHasFailed =
          NodeId.getGroup(Role.RISK).stream()
              .allMatch(
                  node ->
                      random.health.getCondition(node).isProgressing()
                          && !List.of(SILENCE, DIGEST_MISMATCH)
                              .contains(random.health.getFault(node)));
      boolean hasActiveNode =
          NodeId.getGroup(Role.RISK).stream()
              .anyMatch(
                  node ->
                      !ejected.contains(node)
                          && random.health.getCondition(node) == NodeCondition.LIVE);
      List<EjectionCause> permittedCauses =
          hasActiveNode && noneHasFailed ? List.of(INBOUND_LOSS, OUTBOUND_LOSS) : List.of();
      if (ejected.size() > 1) {
        assertThat(ejected)
            .filteredOn(node -> !permittedCauses.contains(membership.getCause(node)))
            .filteredOn(node -> random.health.getCondition(node) == NodeCondition.LIVE)
            .allSatisfy(
                node -> assertThat(random.health.getFault(node)).isIn(SILENCE, DIGEST_MISMATCH));
      }
    }
  }

  private void ejectNode(NodeId node, EjectionCause cause) {
    health.faults.put(node, cause);
    assertThat(runner.runForMillis(10)).containsExactly(new MembershipChanged(node, cause));
  }
}
