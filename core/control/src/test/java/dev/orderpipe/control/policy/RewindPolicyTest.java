package dev.orderpipe.control.policy;

import static dev.orderpipe.control.health.NodeCondition.EMPTY;
import static dev.orderpipe.control.health.NodeCondition.UNRESPONSIVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.health.StoredCheckpoint;
import dev.orderpipe.control.state.ControlRecord.Rewind;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RewindPolicyTest {
  private final PolicyRunner runner = new PolicyRunner(new RewindPolicy(0));
  private final FakeHealth health = runner.health;
  private final long fallbackIndex = runner.log.appendStableCheckpoint();
  private final long stableIndex = runner.log.appendStableCheckpoint();

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          first,    second,       third,        rewindCount
          EMPTY,    LIVE,         LIVE,         0
          EMPTY,    LOADING,      CATCHING_UP,  0
          LIVE,     STALLED,      STALLED,      0
          EMPTY,    UNRESPONSIVE, UNRESPONSIVE, 0
          EMPTY,    EMPTY,        LIVE,         1
          EMPTY,    STALLED,      LIVE,         1
          DISPUTED, DISPUTED,     UNRESPONSIVE, 1
          """)
  void rewindsOnlyWhenRejoinIsImpossible(
      NodeCondition first, NodeCondition second, NodeCondition third, int rewindCount) {
    health.setConditions(Role.RISK, first, second, third);

    assertThat(runner.runForMillis(200)).hasSize(rewindCount);
  }

  @Test
  void waitsForSilenceTimeoutOfPausedReplica() {
    health.setConditions(Role.RISK, EMPTY, UNRESPONSIVE);
    assertThat(runner.runForMillis(1000)).isEmpty();

    health.setSilent(NodeId.of(Role.RISK, 1));
    assertThat(runner.runForMillis(200)).containsExactly(new Rewind(2, stableIndex));
  }

  @Test
  void waitsForMajorityOfEveryStage() {
    health.setConditions(Role.ORDER, EMPTY, EMPTY, EMPTY);
    health.setConditions(Role.REPLY, UNRESPONSIVE, UNRESPONSIVE);

    assertThat(runner.runForMillis(5000)).isEmpty();
  }

  @Test
  void alternatesWithFallbackWhileNoReplicaHoldsCheckpoint() {
    health.setConditions(Role.RISK, EMPTY, EMPTY, EMPTY);

    assertThat(runner.runForMillis(1100))
        .containsExactly(
            new Rewind(2, stableIndex), new Rewind(3, fallbackIndex), new Rewind(4, stableIndex));
  }

  @Test
  void keepsStableCheckpointThatOneReplicaHolds() {
    health.setConditions(Role.RISK, EMPTY, EMPTY, EMPTY);
    health.checkpoints.put(NodeId.of(Role.RISK, 2), new StoredCheckpoint(stableIndex, 1, 2));

    assertThat(runner.runForMillis(500))
        .containsExactly(new Rewind(2, stableIndex), new Rewind(3, stableIndex));
  }
}
