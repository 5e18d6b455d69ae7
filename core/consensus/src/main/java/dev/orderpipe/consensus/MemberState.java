package dev.orderpipe.consensus;

/** What a member of the replicated log currently does. */
public enum MemberState {
  /** Its disk is not proven current, so it neither votes nor acknowledges. */
  RECOVERING,
  /** It has promised a view that is not established yet. */
  VIEW_CHANGE,
  /** It knows the leader of its view, and is still copying the log with which that view began. */
  CATCHING_UP,
  /** The stage replicas have not confirmed that the log holds every entry that they received. */
  AWAITING_WITNESSES,
  /** It leads or follows an established view. */
  ACTIVE
}
