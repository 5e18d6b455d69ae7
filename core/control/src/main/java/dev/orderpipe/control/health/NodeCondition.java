package dev.orderpipe.control.health;

/** What one sequencer concludes from a node's reports. */
public enum NodeCondition {
  /** No report has arrived recently. */
  UNRESPONSIVE,
  /** It has no usable state, and needs a newer checkpoint or a rewind. */
  EMPTY,
  /** It loads a checkpoint, or is about to: its epoch is outdated or its state has diverged. */
  LOADING,
  CATCHING_UP,
  /** It reports, but does not follow the stream or the epoch. */
  STALLED,
  /** Its digest contradicts a peer's, and no majority decides between them. */
  DISPUTED,
  LIVE;

  /** Returns whether the node is live, or will become so without an action of the leader. */
  public boolean isProgressing() {
    return this == LOADING || this == CATCHING_UP || this == LIVE;
  }
}
