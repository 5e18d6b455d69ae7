package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import org.junit.jupiter.api.Test;

class RejoinDetectorTest {
  private static final NodeId NODE = NodeId.of(Role.RISK, 0);

  private final PolicyRunner runner = new PolicyRunner(new MembershipPolicy(0));
  private final RejoinDetector detector = new RejoinDetector();

  @Test
  void rejoinLastsFromTheFirstReportUntilTheReadmission() {
    assertThat(pollRejoining(0)).isFalse();
    ejectNode();
    assertThat(pollRejoining(0)).isFalse();
    restartNode();
    assertThat(pollRejoining(0)).isTrue();
    runner.health.conditions.clear();
    runner.runForMillis(300);
    assertThat(pollRejoining(0)).isFalse();
  }

  @Test
  void eachRejoinHasItsOwnTimeout() {
    for (long startNs : new long[] {0, 2 * RejoinDetector.TIMEOUT_NS}) {
      ejectNode();
      assertThat(pollRejoining(startNs)).isFalse();
      restartNode();
      assertThat(pollRejoining(startNs)).isTrue();
      assertThat(pollRejoining(startNs + RejoinDetector.TIMEOUT_NS)).isFalse();
    }
  }

  private void ejectNode() {
    runner.health.setSilent(NODE);
    runner.runForMillis(10);
  }

  private void restartNode() {
    runner.health.faults.clear();
    runner.health.conditions.put(NODE, NodeCondition.CATCHING_UP);
  }

  private boolean pollRejoining(long nowNs) {
    return detector.pollRejoining(runner.log.getState().getMembership(), runner.health, nowNs);
  }
}
