package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Clock;
import java.util.concurrent.TimeUnit;

/** Infers from a client's repeated NAKs that its path may drop full datagrams. */
final class BlackHoleDetector {
  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SMALL_DATAGRAM_DURATION_NS = TimeUnit.SECONDS.toNanos(5);

  private long resentSessionNumber = -1;
  private long resentRequestNumber;
  private long firstResendNs;
  private long smallDatagramsEndNs = Long.MIN_VALUE;

  void recordResend(long sessionNumber, long firstRequestNumber, long nowNs) {
    if (sessionNumber != resentSessionNumber || firstRequestNumber != resentRequestNumber) {
      resentSessionNumber = sessionNumber;
      resentRequestNumber = firstRequestNumber;
      firstResendNs = nowNs;
    } else if (nowNs - firstResendNs >= TIMEOUT_NS) {
      smallDatagramsEndNs = nowNs + SMALL_DATAGRAM_DURATION_NS;
    }
  }

  boolean needsSmallDatagrams(Clock clock) {
    if (smallDatagramsEndNs != Long.MIN_VALUE && clock.getMonotonicNs() >= smallDatagramsEndNs) {
      smallDatagramsEndNs = Long.MIN_VALUE;
    }
    return smallDatagramsEndNs != Long.MIN_VALUE;
  }
}
