package dev.orderpipe.client;

import dev.orderpipe.io.Environment;

/**
 * A gateway's nonce, which is the same in all partitions, so that they order two processes alike.
 * The upper half is the wrapping time of the start in milliseconds, and the lower half is random.
 */
final class GatewayNonces {
  private GatewayNonces() {}

  static long createNonce(Environment environment) {
    return (environment.getClock().getEpochMillis() << Integer.SIZE)
        | environment.getRandom().nextLong(1, 1L << Integer.SIZE);
  }

  /** Returns false for 0, which stands for a closed session. */
  static boolean isNewer(long nonce, long otherNonce) {
    return nonce != 0 && nonce - otherNonce > 0;
  }
}
