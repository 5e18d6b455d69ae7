package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The open sessions by ID, with an order-independent hash of them and their replies. */
final class SessionTable {
  private final @Nullable ClientSession[] sessions = new ClientSession[Sessions.COUNT];
  private final BitSet changedSessionIds = new BitSet(Sessions.COUNT);
  private long contentHash;

  /** Returns the set to which each change adds its session's ID. The reader removes them. */
  BitSet getChangedSessionIds() {
    return changedSessionIds;
  }

  void readFrom(DataInput input) throws IOException {
    while (input.readBoolean()) {
      openSession(ClientSession.readFrom(input));
    }
  }

  void writeTo(DataOutput output) throws IOException {
    for (ClientSession session : sessions) {
      if (session != null) {
        output.writeBoolean(true);
        session.writeTo(output);
      }
    }
    output.writeBoolean(false);
  }

  long getContentHash() {
    return contentHash;
  }

  @Nullable ClientSession findSession(int sessionId) {
    return sessionId < sessions.length ? sessions[sessionId] : null;
  }

  /** Replaces any session with the same ID. */
  void openSession(ClientSession session) {
    closeSession(session.id());
    sessions[session.id()] = session;
    changedSessionIds.set(session.id());
    contentHash += session.getContentHash();
  }

  void closeSession(int sessionId) {
    ClientSession session = findSession(sessionId);
    if (session != null) {
      contentHash -= session.getContentHash();
      sessions[sessionId] = null;
    }
  }

  /** Keeps {@code run}, and drops the session's runs before {@code oldestUnanswered}. */
  void appendRun(ClientSession session, Buffer run, long oldestUnanswered) {
    ReplyLog replies = session.replies();
    contentHash -= replies.getContentHash();
    replies.appendRun(run, oldestUnanswered);
    contentHash += replies.getContentHash();
    changedSessionIds.set(session.id());
  }
}
