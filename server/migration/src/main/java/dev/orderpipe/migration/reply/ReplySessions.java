package dev.orderpipe.migration.reply;

import dev.orderpipe.migration.record.ControlStateEncoder;
import dev.orderpipe.migration.record.Limits;
import dev.orderpipe.migration.record.ReplyRunDecoder;
import dev.orderpipe.migration.record.ReplyRunEncoder;
import dev.orderpipe.migration.record.SessionOpenedDecoder;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The open sessions and their unconfirmed reply runs. No reply is sent, because every client opens
 * a new session after the upgrade, but the state hash covers them.
 */
final class ReplySessions {
  private static final int MAX_RUN_BYTES = 512;
  private static final int MAX_REPLY_BYTES =
      1
          + BatchLayout.RECORD_HEADER_BYTES
          + ControlStateEncoder.BLOCK_LENGTH
          + 1
          + Limits.MAX_ID_LENGTH;
  private static final int DUPLICATE_FLAG = 0x40;
  private static final int DETAIL_FLAG = 0x80;

  private record Run(long endNumber, long hash) {}

  private record Session(long hash, ArrayDeque<Run> runs) {}

  private final Map<Integer, Session> sessions = new HashMap<>();
  private final Buffer run = new Buffer(MAX_RUN_BYTES);
  private int runLength = ReplyRunEncoder.BLOCK_LENGTH;
  private int replyCount;
  private long contentHash;

  void readFrom(DataInput input) throws IOException {
    while (input.readBoolean()) {
      int id = input.readInt();
      long number = input.readLong();
      input.readFully(new byte[SessionOpenedDecoder.addressLength()]);
      Session session = openSession(id, number, input.readUnsignedShort());
      Buffer runs = new Buffer(input.readInt());
      input.readFully(runs.byteArray());
      for (int offset = 0; offset < runs.capacity(); ) {
        offset += storeRun(session, runs, offset);
      }
    }
  }

  long getContentHash() {
    return contentHash;
  }

  boolean isOpen(int sessionId) {
    return sessions.containsKey(sessionId);
  }

  /** Replaces any session with the same ID. */
  void openSession(SessionOpenedDecoder opened) {
    openSession(opened.sessionId(), opened.sessionNumber(), opened.port());
  }

  void closeSession(int sessionId) {
    Session session = sessions.remove(sessionId);
    if (session != null) {
      contentHash -= session.hash() + session.runs().stream().mapToLong(Run::hash).sum();
    }
  }

  void addDecision(int reasonCode) {
    run.putByte(runLength++, (byte) reasonCode);
    replyCount++;
  }

  /** Adds a reply with the fields of the {@code Retry} that {@code input} is on. */
  void addDuplicate(byte reasonCode, BatchReader input) {
    addDecision(reasonCode | DUPLICATE_FLAG);
    run.putBytes(runLength, input.getBuffer(), input.getBodyOffset(), input.getBodyLength());
    runLength += input.getBodyLength();
  }

  /** Adds a reply with the record whose body is the given range of {@code source}. */
  void addDetail(byte reasonCode, int type, Buffer source, int offset, int bodyLength) {
    addDecision(reasonCode | DETAIL_FLAG);
    run.putBytes(runLength + BatchLayout.RECORD_HEADER_BYTES, source, offset, bodyLength);
    runLength += BatchLayout.putRecordHeader(run, runLength, type, bodyLength);
  }

  boolean isRunFull() {
    return runLength + MAX_REPLY_BYTES > MAX_RUN_BYTES;
  }

  /** Ends the run with the record that {@code input} is on, and drops the confirmed runs. */
  void finishRun(BatchReader input, long digest) {
    new ReplyRunEncoder()
        .wrap(run, 0)
        .firstRequestNumber(input.getRequestNumber() - replyCount + 1)
        .firstSequence(input.getSequence() - replyCount + 1)
        .digest(digest)
        .replyCount(replyCount)
        .runLength(runLength);
    Session session = Objects.requireNonNull(sessions.get(input.getSessionId()), "session");
    long firstNeededNumber =
        Math.max(input.getOldestUnanswered(), input.getRequestNumber() + 1 - Limits.SESSION_WINDOW);
    while (!session.runs().isEmpty()
        && session.runs().getFirst().endNumber() <= firstNeededNumber) {
      contentHash -= session.runs().removeFirst().hash();
    }
    storeRun(session, run, 0);
    runLength = ReplyRunEncoder.BLOCK_LENGTH;
    replyCount = 0;
  }

  private Session openSession(int id, long number, int port) {
    closeSession(id);
    Session session =
        new Session(
            BatchDigest.HASHER.hashLongLongLongToLong(id, number, port), new ArrayDeque<>());
    sessions.put(id, session);
    contentHash += session.hash();
    return session;
  }

  /** Returns the length of the run at {@code offset}. */
  private int storeRun(Session session, Buffer source, int offset) {
    ReplyRunDecoder header =
        new ReplyRunDecoder()
            .wrap(source, offset, ReplyRunDecoder.BLOCK_LENGTH, ReplyRunDecoder.SCHEMA_VERSION);
    long hash = BatchDigest.HASHER.hashBytesToLong(source.byteArray(), offset, header.runLength());
    session.runs().add(new Run(header.firstRequestNumber() + header.replyCount(), hash));
    contentHash += hash;
    return header.runLength();
  }
}
