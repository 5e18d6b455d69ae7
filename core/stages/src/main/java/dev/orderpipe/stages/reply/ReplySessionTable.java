package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.partition.SplitCommit;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The open sessions by ID, with an order-independent hash of them and their replies. */
final class ReplySessionTable {
  /** The sessions at a checkpoint, which a worker may write while the table changes. */
  static final class Capture {
    private final ReplySession[] sessions;
    private final byte[][] replies;
    private final int mapVersion;

    private Capture(ReplySession[] sessions, byte[][] replies, int mapVersion) {
      this.mapVersion = mapVersion;
      this.sessions = sessions;
      this.replies = replies;
    }

    /** Writes what {@link #readFrom} reads. */
    void writeTo(DataOutput output) throws IOException {
      for (int i = 0; i < sessions.length; i++) {
        output.writeBoolean(true);
        sessions[i].writeTo(output, replies[i]);
      }
      output.writeBoolean(false);
      output.writeInt(mapVersion);
    }
  }

  private final @Nullable ReplySession[] sessions = new ReplySession[Sessions.COUNT];
  private final BitSet openIds = new BitSet(Sessions.COUNT);
  private final BitSet changedSessionIds = new BitSet(Sessions.COUNT);
  private long contentHash;

  /** That of the newest split in the log. Each message to a client names it. */
  private int mapVersion;

  /** Returns the set to which each change adds its session's ID. The reader removes them. */
  BitSet getChangedSessionIds() {
    return changedSessionIds;
  }

  void readFrom(DataInput input) throws IOException {
    while (input.readBoolean()) {
      openSession(ReplySession.readFrom(input));
    }
    setMapVersion(input.readInt());
  }

  /** Copies only the replies, because the code of a checkpoint mostly runs in the interpreter. */
  Capture captureSessions() {
    int count = openIds.cardinality();
    Capture capture = new Capture(new ReplySession[count], new byte[count][], mapVersion);
    for (int i = 0, id = -1; i < count; i++) {
      id = openIds.nextSetBit(id + 1);
      ReplySession session = Objects.requireNonNull(sessions[id]);
      capture.sessions[i] = session;
      capture.replies[i] = session.replies().copyRuns();
    }
    return capture;
  }

  long getContentHash() {
    return contentHash;
  }

  int getOpenCount() {
    return openIds.cardinality();
  }

  @Nullable ReplySession findSession(int sessionId) {
    return sessionId < sessions.length ? sessions[sessionId] : null;
  }

  /** Replaces any session with the same ID. */
  void openSession(ReplySession session) {
    closeSession(session.id());
    sessions[session.id()] = session;
    openIds.set(session.id());
    changedSessionIds.set(session.id());
    contentHash += session.getContentHash();
  }

  void closeSession(int sessionId) {
    ReplySession session = findSession(sessionId);
    if (session != null) {
      contentHash -= session.getContentHash();
      sessions[sessionId] = null;
      openIds.clear(sessionId);
    }
  }

  /** Keeps {@code run}, and drops the session's runs before {@code oldestUnanswered}. */
  void appendRun(ReplySession session, Buffer run, long oldestUnanswered) {
    ReplyLog replies = session.replies();
    contentHash -= replies.getContentHash();
    replies.appendRun(run, oldestUnanswered);
    contentHash += replies.getContentHash();
    changedSessionIds.set(session.id());
  }

  int getMapVersion() {
    return mapVersion;
  }

  /** In the child, the gateways' sessions restart with {@code sequence}, and all others close. */
  void applySplit(SplitCommit commit, long sequence) {
    setMapVersion(commit.mapVersion());
    for (int id = 0; commit.isChild() && id < sessions.length; id++) {
      ReplySession session = sessions[id];
      closeSession(id);
      if (session != null && Sessions.isGateway(id)) {
        openSession(new ReplySession(id, sequence, session.address(), new ReplyLog()));
      }
    }
  }

  private void setMapVersion(int version) {
    contentHash += version - mapVersion;
    mapVersion = version;
  }
}
