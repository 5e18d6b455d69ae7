package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.protocol.Sessions;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The replicated state of all {@link Sessions#COUNT} session IDs. */
public final class SessionTable {
  /** The result of a search without a match. No client has this session ID. */
  public static final int NO_SESSION = Sessions.SEQUENCER;

  static final int MAX_ENCODED_BYTES =
      Long.BYTES
          + (Sessions.COUNT + 1) * (Character.BYTES + Session.MAX_ENCODED_BYTES + Long.BYTES);

  private final Session[] sessions = new Session[Sessions.COUNT];
  private final long[] nextRequestNumbers = new long[Sessions.COUNT];

  /** The highest number of a closed operator session whose nonce has been overwritten. */
  private long overwrittenOperatorNumber;

  SessionTable() {
    Arrays.fill(sessions, Session.UNUSED);
  }

  public Session getSession(int sessionId) {
    return sessions[sessionId];
  }

  /** Returns the number of the session's first request that is not in the log. */
  public long getNextRequestNumber(int sessionId) {
    return nextRequestNumbers[sessionId];
  }

  /** Returns the ID of the operator session, open or closed, that has {@code nonce}. */
  public int findOperatorSession(int principal, long nonce) {
    for (int id = Sessions.FIRST_OPERATOR; id < Sessions.COUNT; id++) {
      if (sessions[id].number() != 0
          && sessions[id].nonce() == nonce
          && Sessions.getPrincipal(id) == principal) {
        return id;
      }
    }
    return NO_SESSION;
  }

  /**
   * Returns the session ID that an {@code OpenSession} message opens, or {@link #NO_SESSION} if the
   * message is a duplicate or outdated, or all operator sessions are open.
   */
  public int selectSessionToOpen(int principal, long expectedNumber, long nonce) {
    if (Sessions.isGateway(principal)) {
      Session current = sessions[principal];
      boolean duplicate = current.isOpen() && current.nonce() == nonce;
      return current.number() == expectedNumber && !duplicate ? principal : NO_SESSION;
    }
    if (expectedNumber < overwrittenOperatorNumber
        || findOperatorSession(principal, nonce) != NO_SESSION) {
      return NO_SESSION;
    }
    return findOldestClosedOperatorSession(principal);
  }

  private int findOldestClosedOperatorSession(int principal) {
    int oldestId = NO_SESSION;
    long oldestNumber = Long.MAX_VALUE;
    for (int id = Sessions.FIRST_OPERATOR; id < Sessions.COUNT; id++) {
      if (!sessions[id].isOpen()
          && sessions[id].number() < oldestNumber
          && Sessions.getPrincipal(id) == principal) {
        oldestId = id;
        oldestNumber = sessions[id].number();
      }
    }
    return oldestId;
  }

  void openSession(SessionOpened opened, long timestampMicros) {
    int id = opened.sessionId();
    if (!Sessions.isGateway(id)) {
      overwrittenOperatorNumber = Math.max(overwrittenOperatorNumber, sessions[id].number());
    }
    sessions[id] =
        new Session(
            opened.sessionNumber(),
            opened.gatewayEpoch(),
            opened.nonce(),
            opened.address(),
            timestampMicros);
    nextRequestNumbers[id] = 0;
  }

  void closeSession(int sessionId, long sequence) {
    sessions[sessionId] =
        new Session(
            sequence,
            /* gatewayEpoch= */ 0,
            sessions[sessionId].nonce(),
            null,
            Session.UNKNOWN_TIME);
  }

  void closeAllSessions(long sequence) {
    for (int id = 0; id < Sessions.COUNT; id++) {
      if (sessions[id].isOpen()) {
        closeSession(id, sequence);
      }
    }
  }

  /** Restarts the gateways' sessions in the child of a split, and closes all others. */
  void applyFork(long sequence) {
    for (int id = 0; id < Sessions.COUNT; id++) {
      Session session = sessions[id];
      if (session.isOpen() && Sessions.isGateway(id)) {
        sessions[id] =
            new Session(
                sequence,
                session.gatewayEpoch(),
                session.nonce(),
                session.address(),
                session.openMicros());
        nextRequestNumbers[id] = 0;
      } else if (session.isOpen()) {
        closeSession(id, sequence);
      }
    }
  }

  void setNextRequestNumber(int sessionId, long requestNumber) {
    nextRequestNumbers[sessionId] = requestNumber;
  }

  void setSession(int sessionId, Session session, long nextRequestNumber) {
    sessions[sessionId] = session;
    nextRequestNumbers[sessionId] = nextRequestNumber;
  }

  void setOverwrittenOperatorNumber(long sessionNumber) {
    overwrittenOperatorNumber = sessionNumber;
  }

  void writeTo(ByteBuffer output) {
    output.putLong(overwrittenOperatorNumber);
    for (int id = 0; id < Sessions.COUNT; id++) {
      if (sessions[id].number() != 0 || nextRequestNumbers[id] != 0) {
        sessions[id].writeTo(output.putChar((char) id));
        output.putLong(nextRequestNumbers[id]);
      }
    }
    output.putChar((char) Sessions.COUNT);
  }

  void readFrom(ByteBuffer input) {
    overwrittenOperatorNumber = input.getLong();
    Arrays.fill(sessions, Session.UNUSED);
    Arrays.fill(nextRequestNumbers, 0);
    for (int id = input.getChar(); id < Sessions.COUNT; id = input.getChar()) {
      sessions[id] = Session.readFrom(input);
      nextRequestNumbers[id] = input.getLong();
    }
  }
}
