package dev.orderpipe.node.status;

/** What a status request asks of a node that an operator is about to restart. */
public enum RestartStep {
  NONE(0),

  /** The node reports {@link SummaryMetrics#RESTART_ANNOUNCED} for the next few seconds. */
  ANNOUNCE(1),

  /** Likewise, and a leader gives up its view. */
  HAND_OVER(2);

  private final byte code;

  RestartStep(int code) {
    this.code = (byte) code;
  }

  byte getCode() {
    return code;
  }
}
