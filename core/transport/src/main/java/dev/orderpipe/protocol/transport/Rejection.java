package dev.orderpipe.protocol.transport;

import java.util.Locale;

/** Why the transport dropped a datagram, a message or a bulk request. */
public enum Rejection {
  MALFORMED("it is truncated or its framing is invalid"),
  UNKNOWN_VERSION("this build does not support its version"),
  MISDIRECTED("it is addressed to another cluster, partition or node"),
  AUTHENTICATION_FAILURE("its authentication tag is invalid; the sender's key is probably wrong"),
  UNKNOWN_KEY("its key belongs to a generation that is retired, or not installed here"),
  REVOKED_KEY("its key is revoked"),
  FENCED("its sender's slot was given to another machine"),
  REPLAY("it is a duplicate or a replay"),
  STALE_PROOF("it answers an address challenge of another node, boot or address"),
  FORBIDDEN_TYPE("its message type is unknown, or not permitted for its sender");

  private final String cause;

  Rejection(String cause) {
    this.cause = cause;
  }

  /** Returns the name of the counter in {@link dev.orderpipe.io.Metrics}. */
  public String getMetricName() {
    return "transport_rejected_" + name().toLowerCase(Locale.ROOT) + "_total";
  }

  String getCause() {
    return cause;
  }
}
