package dev.orderpipe.migration;

import dev.orderpipe.protocol.BatchDigest;

/** The key of an open order in the risk stage, derived from the order's sequence number. */
final class SequenceKeys {
  static final int KEY_LOW = 0;

  private SequenceKeys() {}

  /** The tables expect uniformly distributed keys. */
  static long getKeyHigh(long sequence) {
    return BatchDigest.HASHER.hashLongToLong(sequence);
  }
}
