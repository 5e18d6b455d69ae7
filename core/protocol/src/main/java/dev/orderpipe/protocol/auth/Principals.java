package dev.orderpipe.protocol.auth;

import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.Limits;

/**
 * The numbers that identify the holders of keys: 0 for the shared operator key, then the gateway
 * IDs, the named operators and the feed. All but the feed and the nodes are <em>clients</em>, which
 * can open sessions.
 */
public final class Principals {
  public static final int NODES = -1;

  /** The shared operator key, which has no name. */
  public static final int OPERATOR = 0;

  public static final int FIRST_NAMED_OPERATOR = Limits.MAX_GATEWAY_ID + 1;
  public static final int CLIENT_COUNT = FIRST_NAMED_OPERATOR + Limits.MAX_NAMED_OPERATORS;
  public static final int FEED = CLIENT_COUNT;

  private Principals() {}

  /** Returns whether {@code principal} is a client. */
  public static boolean isValid(int principal) {
    return principal >= OPERATOR && principal < CLIENT_COUNT;
  }

  /** Returns {@code principal} if it is a client, or throws {@link IllegalArgumentException}. */
  public static int requireValid(int principal) {
    checkRange("principal", principal, OPERATOR, CLIENT_COUNT - 1);
    return principal;
  }

  /** Returns whether the key of {@code principal} is derived from the node key. */
  public static boolean hasDerivedKey(int principal) {
    return principal >= OPERATOR && principal <= FEED;
  }

  public static boolean isOperator(int principal) {
    return principal == OPERATOR || isNamedOperator(principal);
  }

  public static boolean isNamedOperator(int principal) {
    return principal >= FIRST_NAMED_OPERATOR && principal < CLIENT_COUNT;
  }

  /** Returns a noun phrase such as "gateway 7". */
  public static String describePrincipal(int principal) {
    return switch (principal) {
      case NODES -> "the nodes";
      case OPERATOR -> "the operator";
      case FEED -> "the feed";
      default ->
          isNamedOperator(principal)
              ? "operator number " + (principal - FIRST_NAMED_OPERATOR + 1)
              : "gateway " + principal;
    };
  }
}
