package dev.orderpipe.protocol.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ReplyRunEncoder;
import dev.orderpipe.protocol.record.RetryEncoder;

/** A reusable builder of one run at offset 0 of its buffer; see {@link ReplyRuns}. */
public final class ReplyRunWriter {
  private static final int MAX_REPLY_BYTES = 1 + BatchLayout.MAX_RECORD_BYTES;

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
    length += RetryEncoder.BLOCK_LENGTH;
  }

  /** Adds a reply with the record whose body is the given range of {@code source}. */
  public void addDetail(
      byte reasonCode, RecordType type, Buffer source, int offset, int bodyLength) {
    addReplyByte(reasonCode | ReplyRuns.DETAIL_FLAG);
    buffer.putBytes(length + BatchLayout.RECORD_HEADER_BYTES, source, offset, bodyLength);
    length += BatchLayout.putRecordHeader(buffer, length, type.getCode(), bodyLength);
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
