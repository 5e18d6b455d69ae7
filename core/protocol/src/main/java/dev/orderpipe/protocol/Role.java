package dev.orderpipe.protocol;

import java.util.List;
import java.util.Locale;

/** A group of three nodes, in pipeline order. */
public enum Role {
  SEQUENCER(0),
  ORDER(1),
  RISK(2),
  REPLY(3);

  public static final List<Role> ALL = List.of(values());
  public static final List<Role> STAGES = List.of(ORDER, RISK, REPLY);

  private final int index;

  Role(int index) {
    this.index = index;
  }

  /** Returns the position in {@link #ALL}. */
  public int index() {
    return index;
  }

  /** Returns the group whose output this stage consumes. */
  public Role getUpstream() {
    return ALL.get(index - 1);
  }

  /** Returns the stage that consumes this group's output; the reply stage has none. */
  public Role getDownstream() {
    return ALL.get(index + 1);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
