package dev.orderpipe.gateway.monitoring;

import java.util.concurrent.atomic.AtomicLongArray;

/** The metrics of one authenticated client. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // The index is never stored.
public final class ClientMetrics {
  /** The name in lower case is the metric's. One that ends in TOTAL is a counter. */
  public enum Metric {
    FIX_REQUESTS_TOTAL("Application messages received."),
    FIX_UNANSWERED_REQUESTS("Requests that lack their last report."),
    FIX_CONNECTED("1 while the client is logged on."),
    FIX_LOGONS_TOTAL("Accepted Logons."),
    FIX_SESSION_REJECTS_TOTAL("Session-level Rejects sent."),
    FIX_RESENT_MESSAGES_TOTAL("Messages sent again after a ResendRequest."),
    FIX_LOST_MESSAGES_TOTAL("Messages that a ResendRequest named, but that were no longer stored."),
    FIX_OVERLOADS_TOTAL("Notices that the client has used up its share of unanswered requests."),
    HTTP_REQUESTS_TOTAL("Requests received."),
    HTTP_CLIENT_ERRORS_TOTAL("Responses with a status from 400 to 499."),
    HTTP_SERVER_ERRORS_TOTAL("Responses with a status of 500 or more, which state no decision.");

    final String description;

    Metric(String description) {
      this.description = description;
    }
  }

  private final AtomicLongArray values = new AtomicLongArray(Metric.values().length);

  public void addValue(Metric metric, long delta) {
    values.addAndGet(metric.ordinal(), delta);
  }

  /** For a metric that only one thread changes. It is cheaper, because it needs no fence. */
  public void addValueExclusively(Metric metric, long delta) {
    values.setOpaque(metric.ordinal(), values.getPlain(metric.ordinal()) + delta);
  }

  public long getValue(Metric metric) {
    return values.get(metric.ordinal());
  }
}
