package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.control.RepliesDecoder;
import dev.orderpipe.protocol.control.SessionStatusDecoder;

/** Confirms a session's replies. */
final class ReplyReceiver {
  private final RepliesDecoder replies = new RepliesDecoder();

  private final RollbackDetector rollback = new RollbackDetector();
  private final RequestWindow window;
  private final ReplyVotes votes;
  private final RetransmissionTimer progress;
  private final ControlSender control;
  private final PartitionLink link;

  /** The newest partition map that a reply presupposes. No result is reported without that map. */
  private int mapVersion;

  ReplyReceiver(
      RequestWindow window,
      RetransmissionTimer progress,
      ControlSender control,
      PartitionLink link) {
    this.link = link;
    this.window = window;
    this.progress = progress;
    this.control = control;
    votes = new ReplyVotes(window);
  }

  /** Takes a {@code Replies} message of at least the length of its fields. */
  void onReplies(
      SessionAttempt session, NodeId replica, Buffer buffer, int offset, int length, long nowNs) {
    replies.wrap(buffer, offset, RepliesDecoder.BLOCK_LENGTH, RepliesDecoder.SCHEMA_VERSION);
    control.recordReplyMessage(replica);

    if (window.isEmpty() || !session.matches(replies.sessionId(), replies.sessionNumber())) {
      return;
    }
    int replicaIndex =
        replies.confirmed() != 0 ? ReplyVotes.CONFIRMED_INDEX : replica.replicaIndex();
    votes.addVotes(replicaIndex, replies.epoch(), buffer, replies.limit(), offset + length);
    mapVersion = Math.max(mapVersion, replies.mapVersion());
    reportConfirmedReplies(nowNs);
  }

  void reportConfirmedReplies(long nowNs) {
    if (link.checkMapVersion(mapVersion, nowNs) && votes.isOldestConfirmed()) {
      progress.recordReply(window.getOldestTransmissionNs(), nowNs);
      long startNumber = window.getStartNumber();
      long startSequence = votes.getConfirmedSequence();
      votes.reportConfirmedReplies();
      window
          .getController()
          .recordProgress(
              Math.max(0, window.getStartNumber() - startNumber),
              votes.getConfirmedSequence() - startSequence);
      window.updateLimit(nowNs);
    }
  }

  /** Compares a sequencer's committed state with the replies confirmed so far. */
  void checkStatus(SessionStatusDecoder status, SessionAttempt session, long nowNs) {
    rollback.checkStatus(
        status, session, votes.getConfirmedSequence(), window.getStartNumber(), nowNs);
  }

  long getConfirmedSequence() {
    return votes.getConfirmedSequence();
  }

  boolean hasLostDecisions() {
    return rollback.isRolledBack();
  }

  /** If true, the oldest request has been decided, and only copies of its reply are missing. */
  boolean hasUnconfirmedReply() {
    return votes.hasUnconfirmedVote();
  }

  /** Discards the votes of a lost session. */
  void clear() {
    mapVersion = 0;
    votes.clear();
  }
}
