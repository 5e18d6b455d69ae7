package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.reply.ReplyRunQueue;
import dev.orderpipe.protocol.reply.ReplyRuns;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * The reply runs that one session's client may still need: at most those of the last {@link
 * Limits#SESSION_WINDOW} requests.
 */
final class ReplyLog {
  private final ReplyRunQueue runs = new ReplyRunQueue();
  private long endNumber;
  private long contentHash;

  static ReplyLog readFrom(DataInput input) throws IOException {
    Buffer bytes = new Buffer(input.readInt());
    input.readFully(bytes.byteArray());
    ReplyLog log = new ReplyLog();
    for (int offset = 0; offset < bytes.capacity(); offset += ReplyRuns.getLength(bytes, offset)) {
      log.storeRun(bytes, offset);
    }
    return log;
  }

  static void writeRuns(DataOutput output, byte[] copiedRuns) throws IOException {
    output.writeInt(copiedRuns.length);
    output.write(copiedRuns);
  }

  byte[] copyRuns() {
    return Arrays.copyOfRange(
        runs.getBuffer().byteArray(), runs.getStartOffset(), runs.getEndOffset());
  }

  /** For reading only. */
  ReplyRunQueue getRuns() {
    return runs;
  }

  long getContentHash() {
    return contentHash;
  }

  /**
   * Appends {@code run}, which starts at offset 0, and drops the runs before {@code
   * oldestUnanswered}.
   */
  void appendRun(Buffer run, long oldestUnanswered) {
    long startNumber = ReplyRuns.getStartNumber(run, 0);
    Invariants.check(
        startNumber == endNumber,
        "a session's request numbers are consecutive",
        startNumber,
        endNumber);
    long firstNeededNumber =
        Math.max(oldestUnanswered, ReplyRuns.getEndNumber(run, 0) - Limits.SESSION_WINDOW);
    while (runs.hasRunBefore(firstNeededNumber)) {
      contentHash -= hashRun(runs.getBuffer(), runs.getStartOffset());
      runs.removeOldestRun();
    }
    storeRun(run, 0);
  }

  private void storeRun(Buffer source, int offset) {
    runs.putRun(source, offset);
    contentHash += hashRun(source, offset);
    endNumber = ReplyRuns.getEndNumber(source, offset);
  }

  private static long hashRun(Buffer buffer, int offset) {
    return BatchDigest.HASHER.hashBytesToLong(
        buffer.byteArray(), offset, ReplyRuns.getLength(buffer, offset));
  }
}
