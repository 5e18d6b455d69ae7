package dev.orderpipe.client;

import dev.orderpipe.protocol.Reason;

/** A page of a list was rejected, refused or not answered. */
public final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Reason reason;

  QueryException(Reason reason) {
    super("the query is " + reason.outcome() + ": " + reason);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
