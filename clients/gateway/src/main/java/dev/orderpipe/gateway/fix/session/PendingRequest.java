package dev.orderpipe.gateway.fix.session;

import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An application message that lacks its last report. It is reused after {@link #finish}. */
public final class PendingRequest {
  static final int NOT_ADMITTED = -1;

  @Nullable SessionState owner;
  @Nullable PendingRequest previous;
  @Nullable PendingRequest next;
  ReplyRoute route = ReplyRoute.NONE;
  long sequenceNumber;

  /** The number of the session's first message after this one's arrival. */
  long outboundNumber;

  boolean precedesLogon;
  int quotaUnits;
  int partition;

  PendingRequest() {}

  public ReplyRoute getRoute() {
    return route;
  }

  /** Returns whether the client has first sent this message before its present connection. */
  public boolean precedesLogon() {
    return precedesLogon;
  }

  /** Takes a part of the gateway's quota. On false, the request must be refused as overloaded. */
  public boolean tryAdmit(int targetPartition) {
    return getOwner().tryAdmit(this, targetPartition);
  }

  /** Call it once, after the last report. The message then counts as processed. */
  public void finish() {
    getOwner().removeRequest(this);
  }

  private SessionState getOwner() {
    return Objects.requireNonNull(owner, "the request is already finished");
  }
}
