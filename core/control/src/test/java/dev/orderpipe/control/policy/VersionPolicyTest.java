package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.ActivateVersion;
import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VersionPolicyTest {
  private static final NodeId REPLY_3 = NodeId.of(Role.REPLY, 2);

  private int standbyMaxVersion = Integer.MAX_VALUE;
  private final PolicyRunner runner = new PolicyRunner(new VersionPolicy(() -> standbyMaxVersion));

  @BeforeEach
  void upgradeAllNodes() {
    NodeId.ALL.forEach(node -> runner.health.maxVersions.put(node, 2));
  }

  @Test
  void activatesAVersionThatAllNodesSupportAndThenTakesACheckpoint() {
    assertThat(requestVersion(Sessions.FIRST_OPERATOR, 2)).containsExactly(new VersionActivated(2));
    assertThat(runner.log.getState().getActiveVersion()).isEqualTo(2);

    runner.startView(new CheckpointPolicy(Long.MAX_VALUE, Long.MAX_VALUE, runner.getNowNs()));
    assertThat(runner.runForMillis(10)).containsExactly(new Checkpoint());
    assertThat(runner.log.getState().isCheckpointOfOlderVersion()).isFalse();
  }

  @Test
  void declinedCommandDoesNotActivateLater() {
    runner.health.maxVersions.put(REPLY_3, 1);
    assertThat(requestVersion(Sessions.FIRST_OPERATOR, 2)).containsExactly(new VersionActivated(1));

    upgradeAllNodes();
    assertThat(runner.runForMillis(100)).isEmpty();
  }

  @Test
  void declinesWhileTheStandbyIsOlder() {
    standbyMaxVersion = 1;

    assertThat(requestVersion(Sessions.FIRST_OPERATOR, 2)).containsExactly(new VersionActivated(1));
  }

  @Test
  void declinesWhileANodeIsSilent() {
    runner.health.setSilent(REPLY_3);

    assertThat(requestVersion(Sessions.FIRST_OPERATOR, 2)).containsExactly(new VersionActivated(1));
  }

  @Test
  void ignoresAGatewayAndAnOlderVersion() {
    assertThat(requestVersion(/* sessionId= */ 1, 2)).isEmpty();

    requestVersion(Sessions.FIRST_OPERATOR, 2);
    assertThat(requestVersion(Sessions.FIRST_OPERATOR, 1)).isEmpty();
  }

  private List<ControlRecord> requestVersion(int sessionId, int version) {
    runner.log.appendRun(
        sessionId, batch -> ControlRecordEncoder.appendRecord(new ActivateVersion(version), batch));
    return runner.runForMillis(100);
  }
}
