package dev.orderpipe.control.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SilenceTimersTest {
  private static final NodeId NODE = NodeId.of(Role.RISK, 0);
  private static final long DELAY_NS = 1000;

  private final SilenceTimers timers = new SilenceTimers(Duration.ofNanos(DELAY_NS));

  @Test
  void restartsTheDelayWhenTheNodeReports() {
    timers.recordAssessment(NODE, true, 0);
    timers.recordAssessment(NODE, false, 1);
    timers.recordAssessment(NODE, true, 2);
    timers.recordAssessment(NODE, true, 3);
    assertThat(timers.isDue(NODE, DELAY_NS + 1)).isFalse();
    assertThat(timers.isDue(NODE, DELAY_NS + 2)).isTrue();
  }

  @Test
  void allowsANewInstanceTimeToStart() {
    timers.recordReplacement(NODE, 0);
    timers.recordAssessment(NODE, false, 1);
    timers.recordAssessment(NODE, true, 2);
    assertThat(timers.isDue(NODE, Duration.ofSeconds(29).toNanos())).isFalse();
    assertThat(timers.isDue(NODE, Duration.ofSeconds(30).toNanos())).isTrue();
  }
}
