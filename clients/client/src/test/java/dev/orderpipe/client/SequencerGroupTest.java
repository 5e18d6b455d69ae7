package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import dev.orderpipe.protocol.control.SessionStatusEncoder;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SequencerGroupTest {
  private static final long IDLE_PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final SequencerGroup group =
      new SequencerGroup(/* gatewayCount= */ 200, IDLE_PROBE_INTERVAL_NS);

  @Test
  void restartedMemberAndOutdatedStatusesCauseNoRefusal() {
    applyStatus(1, /* available= */ false);
    applyStatus(2, /* available= */ false);
    applyStatus(0, /* available= */ true);

    applyStatus(0, /* available= */ false);
    assertThat(group.isAvailable()).isTrue();

    applyStatus(1, /* available= */ false);
    applyStatus(2, /* available= */ false);
    assertThat(group.isAvailable()).isFalse();
  }

  @Test
  void twoLostProbesCauseNoRefusal() {
    applyStatus(0, /* available= */ true);

    for (int i = 0; i < 3; i++) {
      sendNextProbe();
    }
    assertThat(group.isAvailable()).isTrue();

    sendNextProbe();
    assertThat(group.isAvailable()).isFalse();
  }

  @Test
  void silentFollowerCausesNoFurtherProbes() {
    sendNextProbe();
    applyStatus(0, /* available= */ true);

    assertThat(group.getProbeDeadlineNs(/* isLossReportDue= */ false))
        .isEqualTo(group.getLastProbeNs() + IDLE_PROBE_INTERVAL_NS);
  }

  private void sendNextProbe() {
    group.recordProbe(
        /* isKeepAlive= */ false, group.getProbeDeadlineNs(/* isLossReportDue= */ false));
  }

  /** The member in replica index 0 leads. */
  private void applyStatus(int replicaIndex, boolean available) {
    Buffer message = new Buffer(SessionStatusEncoder.BLOCK_LENGTH);
    new SessionStatusEncoder()
        .wrap(message, 0)
        .fromLeader(Flags.encode(replicaIndex == 0))
        .available(Flags.encode(available));
    group.applyStatus(
        replicaIndex,
        new SessionStatusDecoder()
            .wrap(message, 0, message.capacity(), SessionStatusDecoder.SCHEMA_VERSION));
  }
}
