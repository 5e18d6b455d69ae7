package dev.orderpipe.client;

import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.util.concurrent.TimeUnit;

/** Detects that a partition's log lacks entries whose commit this gateway has seen. */
final class RollbackDetector {
  /** Several times as long as a deposed leader reports an available partition. */
  private static final long SHORT_LOG_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  /** The cap keeps a pause of this process from counting towards the timeout. */
  private static final long MAX_COUNTED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long NONE = 0;

  /** A confirmed sequence number that a serving leader lacked, and no member has reported since. */
  private long missingSequence = NONE;

  private long missingDurationNs;
  private long lastStatusNs;
  private boolean rolledBack;

  boolean isRolledBack() {
    return rolledBack;
  }

  /**
   * Takes the status of any member, which may be arbitrarily old.
   *
   * @param confirmedSequence the sequence number of the last confirmed reply
   * @param confirmedCount the number of the session's requests with a confirmed reply
   */
  void checkStatus(
      SessionStatusDecoder status,
      SessionAttempt session,
      long confirmedSequence,
      long confirmedCount,
      long nowNs) {
    if (!session.isOpen()) {
      return;
    }
    if (status.committedSequence() >= missingSequence) {
      missingSequence = NONE;
    }
    // A session's number is the sequence number of the record that opened it.
    long seenSequence = Math.max(confirmedSequence, session.getNumber());
    if (status.committedSequence() >= seenSequence) {
      rolledBack |=
          status.sessionId() == session.getId() && lacksRequests(status, session, confirmedCount);
    } else if (status.fromLeader() != 0 && status.available() != 0) {
      recordShortLog(seenSequence, nowNs);
    }
  }

  /** Other clients have filled the lost sequence numbers, so the log's length proves nothing. */
  private static boolean lacksRequests(
      SessionStatusDecoder status, SessionAttempt session, long confirmedCount) {
    if (status.sessionNumber() != session.getNumber()) {
      return status.sessionNumber() < session.getNumber();
    }
    return status.nonce() != session.getNonce() || status.committedRequestNumber() < confirmedCount;
  }

  private void recordShortLog(long seenSequence, long nowNs) {
    if (missingSequence == NONE) {
      missingSequence = seenSequence;
      missingDurationNs = 0;
    } else {
      missingDurationNs += Math.min(nowNs - lastStatusNs, MAX_COUNTED_INTERVAL_NS);
    }
    lastStatusNs = nowNs;
    rolledBack |= missingDurationNs >= SHORT_LOG_TIMEOUT_NS;
  }
}
