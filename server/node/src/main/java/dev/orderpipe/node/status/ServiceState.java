package dev.orderpipe.node.status;

import java.util.Locale;

/** What a partition does with new requests. The constants are in order of falling severity. */
public enum ServiceState {
  UNAVAILABLE("does not accept requests, because a group lacks a majority"),
  STALLED("does not accept requests, because nothing has been decided for over 1 s"),
  /** The observer reaches too few nodes. Gateways may still reach them. */
  UNKNOWN("is in an unknown state"),
  RETIRED("decides no requests"),
  LAG_LIMIT("refuses requests, because the standby's lag exceeds its limit"),
  STANDBY("is a standby site"),
  LOW_DISK("refuses new orders and transfers as low_disk"),
  RECONCILING("refuses new orders and withdrawals until 'orderpipe reconcile'"),
  HALTED("rejects all new orders, because the firm's kill switch is engaged"),
  ORDER_LIMIT("rejects all new orders, because it holds its maximum of open orders"),
  ACCEPTING("accepts requests");

  private final String description;

  ServiceState(String description) {
    this.description = description;
  }

  /** Returns the predicate of a sentence about a cluster or a partition. */
  public String getDescription() {
    return description;
  }

  /** Returns whether at least cancels and operator commands are known to get a decision. */
  public boolean isDeciding() {
    return this == LOW_DISK || isAvailable();
  }

  /**
   * Returns whether every request is known to get the answer of the stages, which may be a
   * rejection.
   */
  public boolean isAvailable() {
    return this == RECONCILING || this == HALTED || this == ORDER_LIMIT || this == ACCEPTING;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
