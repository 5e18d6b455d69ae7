package dev.orderpipe.client;

import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.control.SessionStatusDecoder;

/** One attempt to hold a session in a partition. Its nonce identifies it in the log. */
final class SessionAttempt {
  private enum State {
    OPENING,
    OPEN,
    /** A later log entry replaced or closed the session. */
    LOST
  }

  private final boolean operator;
  private final long nonce;
  private State state = State.OPENING;
  private int id;

  /** While opening: the highest number seen, which is the expected value of the compare-and-set. */
  private long number;

  SessionAttempt(int principal, long nonce) {
    operator = principal == Principals.OPERATOR;
    id = principal;
    this.nonce = nonce;
  }

  /** Takes the status of any member, which may be arbitrarily old. */
  void applyStatus(SessionStatusDecoder status) {
    if (state == State.OPENING) {
      continueOpening(status);
    } else if (status.sessionId() == id && status.sessionNumber() > number) {
      state = State.LOST;
    }
  }

  private void continueOpening(SessionStatusDecoder status) {
    if (status.sessionNumber() < number) {
      return;
    }
    number = status.sessionNumber();
    if (status.nonce() == nonce) {
      id = status.sessionId();
      state = State.OPEN;
    } else if (status.sessionId() != id) {
      // An operator's session was opened, and expired before any status arrived.
      state = State.LOST;
    }
  }

  boolean matches(int sessionId, long sessionNumber) {
    return isOpen() && sessionId == id && sessionNumber == number;
  }

  boolean isOpening() {
    return state == State.OPENING;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  boolean isLost() {
    return state == State.LOST;
  }

  boolean isOperator() {
    return operator;
  }

  int getId() {
    return id;
  }

  long getNumber() {
    return number;
  }

  long getNonce() {
    return nonce;
  }
}
