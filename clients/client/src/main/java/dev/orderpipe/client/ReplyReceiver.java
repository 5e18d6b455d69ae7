package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.RepliesDecoder;
import dev.orderpipe.protocol.control.SessionStatusDecoder;

/** Confirms a session's replies, and asks its standby replica when a second copy is late. */
final class ReplyReceiver {
  private final RepliesDecoder replies = new RepliesDecoder();
  private final HedgeTimer hedge = new HedgeTimer();
  private final RollbackDetector rollback = new RollbackDetector();
  private final RequestWindow window;
  private final ReplyVotes votes;
  private final ProgressTimer progress;
  private final ControlSender control;

  ReplyReceiver(RequestWindow window, ProgressTimer progress, ControlSender control) {
    this.window = window;
    this.progress = progress;
    this.control = control;
    votes = new ReplyVotes(window);
  }

  /** Takes a {@code Replies} message of at least the length of its fields. */
  void onReplies(
      Session session, NodeId replica, Buffer buffer, int offset, int length, long nowNs) {
    replies.wrap(buffer, offset, RepliesDecoder.BLOCK_LENGTH, RepliesDecoder.SCHEMA_VERSION);
    control.recordReplyMessage(replica);
    hedge.setWithholding(replica.slot(), replies.withholding() != 0);
    if (window.isEmpty() || !session.matches(replies.sessionId(), replies.sessionNumber())) {
      return;
    }
    votes.addVotes(replica.slot(), buffer, replies.limit(), offset + length);
    if (votes.isOldestConfirmed()) {
      progress.recordReply(window.getOldestTransmissionNs(), nowNs);
      votes.reportConfirmedReplies();
    }
    if (votes.isAwaiting(Sessions.getStandbySlot(session.getId()))) {
      hedge.start(window.getStartNumber(), progress.getRoundTripNs(), nowNs);
    } else {
      hedge.cancel();
    }
  }

  /** Compares a sequencer's committed state with the replies confirmed so far. */
  void checkStatus(SessionStatusDecoder status, Session session, long nowNs) {
    rollback.checkStatus(
        status, session, votes.getConfirmedSequence(), window.getStartNumber(), nowNs);
  }

  boolean hasLostDecisions() {
    return rollback.isRolledBack();
  }

  void sendNakIfDue(Session session, long nowNs) {
    if (hedge.pollExpiry(nowNs)) {
      control.sendNakToStandby(session, window.getStartNumber());
    }
  }

  /** If true, the oldest request has been decided, and only copies of its reply are missing. */
  boolean hasUnconfirmedReply() {
    return votes.hasUnconfirmedVote();
  }

  long getNextDeadlineNs() {
    return hedge.getDeadlineNs();
  }

  /** Discards the votes of a lost session. */
  void clear() {
    votes.clear();
    hedge.cancel();
  }
}
