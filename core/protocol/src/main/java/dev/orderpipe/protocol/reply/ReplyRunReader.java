package dev.orderpipe.protocol.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.AccountStateDecoder;

/** A reusable cursor over the replies of one run; see {@link ReplyRuns}. */
public final class ReplyRunReader {
  private final AccountStateDecoder accountState = new AccountStateDecoder();
  private Buffer buffer = new Buffer(0);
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
    if (isDuplicate()) {
      nextOffset += Long.BYTES;
    } else if (hasAccountState()) {
      nextOffset += AccountStateDecoder.BLOCK_LENGTH;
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
    return isDuplicate() ? buffer.getLong(nextOffset - Long.BYTES) : sequence;
  }

  public boolean hasAccountState() {
    return (replyByte & ReplyRuns.ACCOUNT_STATE_FLAG) != 0;
  }

  /** Requires {@link #hasAccountState}. */
  public AccountStateDecoder getAccountState() {
    int length = AccountStateDecoder.BLOCK_LENGTH;
    return accountState.wrap(
        buffer, nextOffset - length, length, AccountStateDecoder.SCHEMA_VERSION);
  }
}
