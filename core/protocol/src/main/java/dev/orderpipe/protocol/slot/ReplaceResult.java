package dev.orderpipe.protocol.slot;

/** The leader's answer to a request to move a slot. */
public enum ReplaceResult {
  PENDING("the leader has not committed the replacement yet"),
  COMMITTED("the slot is on that host"),
  BUSY("the partition is replacing another slot"),
  GROUP_NOT_READY(
      "the two other nodes of its group must be active, with free disk space, verified files and"
          + " complete audit records"),
  SHARED_FAILURE_DOMAIN("another node of its group is on that host or in its failure domain"),
  HOST_UNAVAILABLE(
      "the supervisor of that host does not answer (run 'orderpipe up' with --host there), or the"
          + " host is low on disk space, or lacks the memory for the limit of open orders (lower it"
          + " with 'orderpipe resize')");

  private final String description;

  ReplaceResult(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
