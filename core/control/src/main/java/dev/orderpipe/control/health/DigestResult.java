package dev.orderpipe.control.health;

/** The result of comparing one replica's digests at one index with those of the other replicas. */
enum DigestResult {
  /** A peer computed the same output from the correct input. */
  CONFIRMED,
  /** A peer computed a different output from the correct input, and there is no majority. */
  DISPUTED,
  /** It consumed a copy that the upstream majority contradicts. It is rebuilt, but not ejected. */
  WRONG_INPUT,
  /** It consumed the correct input, and both peers contradict its output. */
  WRONG_OUTPUT
}
