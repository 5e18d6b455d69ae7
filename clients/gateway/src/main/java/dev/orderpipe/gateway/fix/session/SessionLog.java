package dev.orderpipe.gateway.fix.session;

import dev.orderpipe.io.Clock;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the start and the end of sessions, at a bounded rate. No event quotes received bytes, which
 * can hold a password anywhere.
 */
final class SessionLog {
  private static final Logger LOG = LoggerFactory.getLogger(SessionLog.class);
  private static final long PERIOD_NS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_EVENTS_PER_PERIOD = 200;

  private final Clock clock;
  private long periodEndNs;
  private long eventCount;

  SessionLog(Clock clock) {
    this.clock = clock;
  }

  void logEvent(String source, String event) {
    if (clock.getMonotonicNs() >= periodEndNs) {
      periodEndNs = clock.getMonotonicNs() + PERIOD_NS;
      eventCount = 0;
    }
    if (++eventCount <= MAX_EVENTS_PER_PERIOD) {
      LOG.info("{}: {}", source, event);
    } else if (eventCount == MAX_EVENTS_PER_PERIOD + 1) {
      LOG.warn(
          "over {} FIX session events in a minute; the rest are omitted", MAX_EVENTS_PER_PERIOD);
    }
  }
}
