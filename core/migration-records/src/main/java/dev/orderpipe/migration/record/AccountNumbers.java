package dev.orderpipe.migration.record;

/** The 32-bit account numbers of the risk stage. */
public final class AccountNumbers {
  /** Stands for every logged number that no account can have. */
  public static final int NONE = 0;

  private AccountNumbers() {}

  /** Returns a negative number for one of the {@link ScratchAccounts}. */
  public static int narrow(long account, int sessionId) {
    if (account >= 1 && account <= Integer.MAX_VALUE) {
      return (int) account;
    }
    return ScratchAccounts.existsForSession(account, sessionId)
        ? Integer.MIN_VALUE + (int) (account - ScratchAccounts.FIRST)
        : NONE;
  }

  /**
   * Reverses {@link #narrow} for a scratch account, and returns the logged number of any account
   * unchanged.
   */
  public static long widen(long account) {
    return account < 0 && account >= Integer.MIN_VALUE
        ? ScratchAccounts.FIRST + (account - Integer.MIN_VALUE)
        : account;
  }
}
