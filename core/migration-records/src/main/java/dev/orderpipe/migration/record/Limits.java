package dev.orderpipe.migration.record;

/** The limits of a release on which its decisions and state hashes depend. */
public final class Limits {
  public static final int MAX_GATEWAY_ID = 1000;
  public static final int MAX_ID_LENGTH = 64;
  public static final int MAX_SYMBOL_LENGTH = 8;

  /** The reply stage keeps the replies to so many requests of a session. */
  public static final int SESSION_WINDOW = 16_384;

  private Limits() {}
}
