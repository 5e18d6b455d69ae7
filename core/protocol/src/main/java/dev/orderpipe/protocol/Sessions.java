package dev.orderpipe.protocol;

/** The session ID space. A gateway's session ID is its gateway ID. */
public final class Sessions {
  /** The session of records that the sequencer creates itself. They get no reply. */
  public static final int SEQUENCER = 0;

  public static final int FIRST_OPERATOR = Limits.MAX_GATEWAY_ID + 1;
  public static final int OPERATOR_COUNT = 256;

  /** Every session ID is below this. */
  public static final int COUNT = FIRST_OPERATOR + OPERATOR_COUNT;

  private Sessions() {}

  public static boolean isGateway(int sessionId) {
    return sessionId > SEQUENCER && sessionId < FIRST_OPERATOR;
  }

  /** Returns the client principal whose key authenticates the session: 0 for an operator. */
  public static int getPrincipal(int sessionId) {
    return isGateway(sessionId) ? sessionId : 0;
  }
}
