package dev.orderpipe.workload.check;

/** No correct cluster could have produced the history. */
public final class PromiseViolationException extends RuntimeException {
  /** The checks, named by what they find. */
  public enum Kind {
    /** An answer differs from that of the model. */
    WRONG_DECISION,
    /** A request ID was decided twice, or a retry did not return the original decision. */
    INCONSISTENT_RETRY,
    /** A gateway's requests were not applied in the order sent. */
    GATEWAY_ORDER,
    /**
     * Two decisions share a sequence number, or one precedes an answer known before it was sent.
     */
    SEQUENCE_ORDER,
    /** The cluster has a decision for an ID that was never transmitted. */
    REFUSED_BUT_APPLIED,
    /** An account's final state is not the result of exactly the acknowledged requests. */
    WRONG_ACCOUNT_STATE,
    /** No request was decided, so the history proves nothing. */
    EMPTY_HISTORY
  }

  private final Kind kind;

  PromiseViolationException(Kind kind, String detail) {
    super(kind + ": " + detail);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
