package dev.orderpipe.feed.filter;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;

/** A reusable cursor over what a {@link MatchWriter} has encoded. */
public final class MatchCursor {
  private final Buffer buffer = new Buffer(0);
  private final BatchReader record = new BatchReader();
  private int offset;
  private int endOffset;
  private byte reasonCode;
  private long nextSequence;
  private long previousDigest;

  /** Positions the cursor before the first record. {@code body} must not change while in use. */
  public MatchCursor wrap(BulkMessage body) {
    buffer.wrap(body.getArray());
    offset = body.getOffset();
    endOffset = offset + body.getLength() - MatchWriter.TRAILER_BYTES;
    nextSequence = buffer.getLong(endOffset);
    previousDigest = buffer.getLong(endOffset + Long.BYTES);
    return this;
  }

  /** Has no records, and stays at the given position. */
  public MatchCursor wrapPosition(long sequence, long digest) {
    offset = endOffset;
    nextSequence = sequence;
    previousDigest = digest;
    return this;
  }

  /** Moves to the next record, or returns false at the end. */
  public boolean nextRecord() {
    if (offset >= endOffset) {
      return false;
    }
    int length = buffer.getShort(offset);
    reasonCode = buffer.getByte(offset + Short.BYTES);
    record.wrap(buffer, offset + MatchWriter.MATCH_HEADER_BYTES, length).next();
    offset += MatchWriter.MATCH_HEADER_BYTES + length;
    return true;
  }

  /** Returns a reader on the current record, which the caller must not move. */
  public BatchReader getRecord() {
    return record;
  }

  public byte getReasonCode() {
    return reasonCode;
  }

  /** Returns the first sequence number that the filter has not tested. */
  public long getNextSequence() {
    return nextSequence;
  }

  public long getPreviousDigest() {
    return previousDigest;
  }
}
