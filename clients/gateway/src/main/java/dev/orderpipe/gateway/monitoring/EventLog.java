package dev.orderpipe.gateway.monitoring;

import dev.orderpipe.io.Clock;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one kind of event at a bounded rate. No event may quote received bytes, which can hold a
 * password anywhere. Thread-safe.
 */
public final class EventLog {
  private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);
  private static final long PERIOD_NS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_EVENTS_PER_PERIOD = 200;

  private final Clock clock;
  private final String kind;
  private long periodEndNs = Long.MIN_VALUE;
  private long eventCount;

  /** {@code kind} is a plural, such as "FIX session events". */
  public EventLog(Clock clock, String kind) {
    this.clock = clock;
    this.kind = kind;
  }

  public synchronized void logEvent(String source, String event) {
    if (clock.getMonotonicNs() >= periodEndNs) {
      periodEndNs = clock.getMonotonicNs() + PERIOD_NS;
      eventCount = 0;
    }
    if (++eventCount <= MAX_EVENTS_PER_PERIOD) {
      LOG.info("{}: {}", source, event);
    } else if (eventCount == MAX_EVENTS_PER_PERIOD + 1) {
      LOG.warn("over {} {} in a minute; the rest are omitted", MAX_EVENTS_PER_PERIOD, kind);
    }
  }
}
