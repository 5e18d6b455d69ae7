package dev.orderpipe.protocol;

/** The session ID space. A gateway's session ID is its gateway ID. */
public final class Sessions {
  /** The session of records that the sequencer creates itself. They get no reply. */
  public static final int SEQUENCER = 0;

  public static final int FIRST_OPERATOR = Limits.MAX_GATEWAY_ID + 1;

  /** The sessions of the shared operator key. Those of the named operators follow them. */
  public static final int OPERATOR_COUNT = 256;

  private static final int FIRST_NAMED_OPERATOR = FIRST_OPERATOR + OPERATOR_COUNT;
  private static final int SESSIONS_PER_NAMED_OPERATOR = 8;

  /** Every session ID is below this. */
  public static final int COUNT =
      FIRST_NAMED_OPERATOR + Limits.MAX_NAMED_OPERATORS * SESSIONS_PER_NAMED_OPERATOR;

  private Sessions() {}

  public static boolean isGateway(int sessionId) {
    return sessionId > SEQUENCER && sessionId < FIRST_OPERATOR;
  }

  /** Returns 0 for the session of any operator. */
  public static int getGatewayId(int sessionId) {
    return isGateway(sessionId) ? sessionId : 0;
  }

  /** Returns the client principal whose key authenticates the session. */
  public static int getPrincipal(int sessionId) {
    if (sessionId < FIRST_NAMED_OPERATOR) {
      return getGatewayId(sessionId);
    }
    return Limits.MAX_GATEWAY_ID
        + 1
        + (sessionId - FIRST_NAMED_OPERATOR) / SESSIONS_PER_NAMED_OPERATOR;
  }
}
