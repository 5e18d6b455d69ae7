package dev.orderpipe.protocol.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStateEncoder;
import dev.orderpipe.protocol.record.ReplyRunEncoder;

/** A reusable builder of one run at offset 0 of its buffer; see {@link ReplyRuns}. */
public final class ReplyRunWriter {
  private static final int MAX_REPLY_BYTES = 1 + AccountStateEncoder.BLOCK_LENGTH;

  private final Buffer buffer = new Buffer(ReplyRuns.MAX_BYTES);
  private final ReplyRunEncoder header = new ReplyRunEncoder().wrap(buffer, 0);
  private int length = ReplyRuns.HEADER_BYTES;
  private int replyCount;

  public void addDecision(byte reasonCode) {
    addReplyByte(reasonCode);
  }

  public void addDuplicate(byte reasonCode, long originalSequence) {
    addReplyByte(reasonCode | ReplyRuns.DUPLICATE_FLAG);
    buffer.putLong(length, originalSequence);
    length += Long.BYTES;
  }

  /** Takes the fields of an {@code AccountState} at {@code offset}. */
  public void addAccountState(Buffer source, int offset) {
    addReplyByte(Reason.OK.code() | ReplyRuns.ACCOUNT_STATE_FLAG);
    buffer.putBytes(length, source, offset, AccountStateEncoder.BLOCK_LENGTH);
    length += AccountStateEncoder.BLOCK_LENGTH;
  }

  /** Returns whether the run must be finished before the next reply. */
  public boolean isFull() {
    return length + MAX_REPLY_BYTES > ReplyRuns.MAX_BYTES;
  }

  /** Returns the complete run, which is valid until the next reply starts another. */
  public Buffer finishRun(long lastRequestNumber, long lastSequence, long digest) {
    header
        .firstRequestNumber(lastRequestNumber - replyCount + 1)
        .firstSequence(lastSequence - replyCount + 1)
        .digest(digest)
        .replyCount(replyCount)
        .runLength(length);
    length = ReplyRuns.HEADER_BYTES;
    replyCount = 0;
    return buffer;
  }

  private void addReplyByte(int value) {
    buffer.putByte(length++, (byte) value);
    replyCount++;
  }
}
