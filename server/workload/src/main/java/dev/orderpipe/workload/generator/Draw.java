package dev.orderpipe.workload.generator;

/** The random choices of a workload. Each has its own independent sequence. */
enum Draw {
  GATEWAY,
  BASKET,
  REROUTING,
  ACCOUNT,
  SYMBOL,
  SIDE,
  QUANTITY,
  PRICE,
  AMOUNT,
  ALTERATION,
  UNKNOWN_ACCOUNT,
  OVERFLOW,
  ID_FORMAT,
  ID_DIGITS
}
