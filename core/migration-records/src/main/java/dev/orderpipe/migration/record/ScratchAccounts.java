package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.Sessions;

/**
 * The accounts on which version 0.1.0 logged warm-up traffic, through operator sessions. They exist
 * until the first {@code OpenOrderLimit} record, which follows that version's log. The audit and
 * the feed omit their requests.
 */
public final class ScratchAccounts {
  /** Far from the values that a faulty client would send, such as -1 or {@link Long#MIN_VALUE}. */
  public static final long FIRST = -7_318_264_905_000_000_000L;

  public static final int COUNT = 4096;

  /** Is reserved but does not exist, so its requests are rejected. */
  public static final long UNKNOWN = FIRST + COUNT;

  private ScratchAccounts() {}

  public static boolean contains(long account) {
    return account >= FIRST && account <= UNKNOWN;
  }

  public static boolean existsForSession(long account, int sessionId) {
    return contains(account) && account != UNKNOWN && !Sessions.isGateway(sessionId);
  }
}
