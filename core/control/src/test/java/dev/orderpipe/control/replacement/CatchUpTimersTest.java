package dev.orderpipe.control.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.policy.FakeHealth;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTimersTest {
  private static final NodeId REPLICA = NodeId.of(Role.RISK, 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveNodeKeepsItsTimerUntilItIsReadmitted(boolean ejected) {
    FakeHealth health = new FakeHealth();
    CatchUpTimers timers = new CatchUpTimers(TIMEOUT);
    health.conditions.put(REPLICA, NodeCondition.CATCHING_UP);
    timers.recordAssessment(REPLICA, /* ejected= */ true, health, /* nowNs= */ 0);

    health.conditions.put(REPLICA, NodeCondition.LIVE);
    timers.recordAssessment(REPLICA, ejected, health, TIMEOUT.toNanos() / 2);

    assertThat(timers.isDue(REPLICA, TIMEOUT.toNanos())).isEqualTo(ejected);
  }
}
