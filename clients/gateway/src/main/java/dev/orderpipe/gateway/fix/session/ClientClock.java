package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the clock of a session's client. A delayed message from a clock that is ahead
 * looks like a recent one, so only a round trip gives such a bound: the Heartbeat that answers a
 * TestRequest is stamped after that request was sent.
 */
public final class ClientClock {
  private static final long PROBE_TIMEOUT_MILLIS = 5_000;
  private static final long PROBE_INTERVAL_MILLIS = 10_000;
  private static final long ROUNDING_MILLIS = 2;
  private static final int WHOLE_SECONDS_LENGTH = "yyyyMMdd-HH:mm:ss".length();

  private final SessionContext context;
  private final SessionOutput output;

  // Offsets are the client's time minus the monotonic time. All other times are monotonic.
  private long maxObservedOffsetMillis = Long.MIN_VALUE;
  private long measuredOffsetMillis;
  private long measurementExpiryMillis = Long.MIN_VALUE;
  private long probeMillis;
  private long waitDeadlineMillis;
  private long probeCount;
  private long answeredProbeNumber;
  private @Nullable String unansweredProbeId;

  ClientClock(SessionContext context, SessionOutput output) {
    this.context = context;
    this.output = output;
  }

  /** Returns the longest time that can have passed since the client's clock showed the argument. */
  public long computeMaxAgeMillis(long clientEpochMillis) {
    long nowMillis = getMonotonicMillis();
    long latestMillis = context.getEpochMillis() + SessionContext.MAX_CLOCK_SKEW.toMillis();
    if (nowMillis < measurementExpiryMillis) {
      // The observed offset is the greater one if the clock was set back during the session.
      long offsetMillis = Math.max(measuredOffsetMillis, maxObservedOffsetMillis);
      latestMillis = Math.min(latestMillis, nowMillis + offsetMillis);
    }
    return latestMillis - clientEpochMillis;
  }

  /**
   * Starts a measurement unless one is recent. Returns true once it is complete or timed out.
   *
   * @param dayAgeMillis a measurement from before the day began is repeated, because its round trip
   *     may exceed this
   */
  public boolean pollMeasurement(long dayAgeMillis) {
    long nowMillis = getMonotonicMillis();
    boolean isRecent =
        nowMillis < measurementExpiryMillis
            && nowMillis - probeMillis <= dayAgeMillis + ROUNDING_MILLIS;
    if ((isRecent && unansweredProbeId == null) || output.isClosed()) {
      return true;
    }
    if (unansweredProbeId == null || nowMillis - probeMillis >= PROBE_INTERVAL_MILLIS) {
      sendProbe(nowMillis);
    }
    return nowMillis >= waitDeadlineMillis;
  }

  public long getNextProbeNumber() {
    return probeCount + 1;
  }

  /**
   * Returns whether TestRequest {@code probeNumber} or a later one has been answered. If not, it
   * sends one unless one is unanswered.
   */
  public boolean pollProbe(long probeNumber) {
    boolean isAnswered = answeredProbeNumber >= probeNumber;
    if (!isAnswered && unansweredProbeId == null) {
      sendProbe(getMonotonicMillis());
    }
    return isAnswered;
  }

  boolean awaitsHeartbeat() {
    return unansweredProbeId != null;
  }

  void recordSendingTime(long clientEpochMillis) {
    maxObservedOffsetMillis =
        Math.max(maxObservedOffsetMillis, clientEpochMillis - getMonotonicMillis());
  }

  void onHeartbeat(InboundMessage heartbeat) {
    FIXValue id = heartbeat.findValue(FIX44Tags.TestReqID);
    if (id == null || unansweredProbeId == null || !id.contentEquals(unansweredProbeId)) {
      return;
    }
    unansweredProbeId = null;
    answeredProbeNumber = probeCount;
    long resolutionMillis =
        heartbeat.getValue(FIX44Tags.SendingTime).length() == WHOLE_SECONDS_LENGTH ? 1_000 : 1;
    measuredOffsetMillis =
        heartbeat.getEpochMillis(FIX44Tags.SendingTime) + resolutionMillis - probeMillis;
    measurementExpiryMillis = getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
  }

  private void sendProbe(long nowMillis) {
    if (unansweredProbeId == null) {
      // A client that ignores TestRequests waits only once.
      waitDeadlineMillis = nowMillis + PROBE_TIMEOUT_MILLIS;
    }
    probeMillis = nowMillis;
    unansweredProbeId = "clock-" + ++probeCount;
    output.sendTestRequest(unansweredProbeId);
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.clock.getMonotonicNs());
  }
}
