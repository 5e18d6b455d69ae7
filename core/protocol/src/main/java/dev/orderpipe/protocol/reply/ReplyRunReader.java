package dev.orderpipe.protocol.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RetryDecoder;

/** A reusable cursor over the replies of one run; see {@link ReplyRuns}. */
public final class ReplyRunReader {

  private Buffer buffer = new Buffer(0);
  private int fieldsOffset;
  private int nextOffset;
  private int replyByte;
  private long sequence;
  private long lastSequence;

  /** Positions the cursor before the first reply of the run at {@code offset}. */
  public ReplyRunReader wrap(Buffer buffer, int offset) {
    this.buffer = buffer;
    nextOffset = offset + ReplyRuns.HEADER_BYTES;
    sequence = ReplyRuns.getFirstSequence(buffer, offset) - 1;
    lastSequence = ReplyRuns.getLastSequence(buffer, offset);
    return this;
  }

  /** Moves to the next reply, or returns false at the end of the run. */
  public boolean next() {
    if (sequence == lastSequence) {
      return false;
    }
    sequence++;
    replyByte = buffer.getByte(nextOffset++);
    fieldsOffset = nextOffset;
    if (isDuplicate()) {
      nextOffset += RetryDecoder.BLOCK_LENGTH;
    } else if (hasDetail()) {
      nextOffset += BatchLayout.getRecordLength(buffer, nextOffset);
    }
    return true;
  }

  public byte getReasonCode() {
    return (byte) (replyByte & ReplyRuns.REASON_MASK);
  }

  public boolean isDuplicate() {
    return (replyByte & ReplyRuns.DUPLICATE_FLAG) != 0;
  }

  /** Returns the request's sequence number, or the original's for a duplicate. */
  public long getDecisionSequence() {
    return isDuplicate()
        ? buffer.getLong(fieldsOffset + RetryDecoder.originalSequenceEncodingOffset())
        : sequence;
  }

  public boolean hasDetail() {
    return (replyByte & ReplyRuns.DETAIL_FLAG) != 0;
  }

  /** Returns the offset of a framed record in {@link #getBuffer}. Requires {@link #hasDetail}. */
  public int getDetailOffset() {
    return fieldsOffset;
  }

  public Buffer getBuffer() {
    return buffer;
  }
}
