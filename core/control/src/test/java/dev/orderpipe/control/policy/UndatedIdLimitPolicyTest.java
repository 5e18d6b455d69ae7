package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.UndatedIdLimit;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndatedIdLimitPolicyTest {
  private final PolicyRunner runner = new PolicyRunner(new UndatedIdLimitPolicy());

  @Test
  void followsTheSmallestReplicaOnceAMajorityHasReported() {
    assertThat(reportCapacities(900, 0, 0)).isEmpty();
    assertThat(reportCapacities(900, 800, 0)).containsExactly(new UndatedIdLimit(800));
    assertThat(reportCapacities(900, 800, 500)).containsExactly(new UndatedIdLimit(500));
  }

  @Test
  void risesOnlyWhileAllReplicasReport() {
    reportCapacities(900, 800, 500);

    assertThat(reportCapacities(900, 800, 0)).isEmpty();
    assertThat(reportCapacities(900, 800, 700)).containsExactly(new UndatedIdLimit(700));
  }

  private List<ControlRecord> reportCapacities(long... capacities) {
    for (int replicaIndex = 0; replicaIndex < capacities.length; replicaIndex++) {
      runner.health.tableCapacities.put(
          NodeId.of(Role.ORDER, replicaIndex), capacities[replicaIndex]);
    }
    return runner.runForMillis(100);
  }
}
