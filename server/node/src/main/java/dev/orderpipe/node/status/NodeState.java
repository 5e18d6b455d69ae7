package dev.orderpipe.node.status;

import java.util.Locale;

/** The state of a node as an operator sees it. */
public enum NodeState {
  ACTIVE,
  RECOVERING,
  EJECTED,
  /** The node did not answer the status request. */
  DOWN;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
