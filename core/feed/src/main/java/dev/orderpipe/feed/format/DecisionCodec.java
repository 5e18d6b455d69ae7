package dev.orderpipe.feed.format;

import dev.orderpipe.protocol.Buffer;

/**
 * The encoding of one decision: the reason's code in one byte. For a retry its highest bit is set,
 * and the original's sequence number follows.
 */
public final class DecisionCodec {
  public static final int MAX_BYTES = 1 + Long.BYTES;

  private static final int RETRY_BIT = 0x80;
  private static final long RETRY_BITS = 0x8080_8080_8080_8080L;

  private DecisionCodec() {}

  /** Returns the offset after the decision. {@code originalSequence} is 0 except for a retry. */
  public static int putDecision(Buffer buffer, int offset, byte reasonCode, long originalSequence) {
    if (originalSequence == 0) {
      buffer.putByte(offset, reasonCode);
      return offset + 1;
    }
    buffer.putByte(offset, (byte) (reasonCode | RETRY_BIT));
    buffer.putLong(offset + 1, originalSequence);
    return offset + MAX_BYTES;
  }

  public static int countDecisions(Buffer buffer, int offset, int length) {
    int count = 0;
    int end = offset + length;
    for (int position = offset; position < end; ) {
      if (position + Long.BYTES <= end && (buffer.getLong(position) & RETRY_BITS) == 0) {
        position += Long.BYTES;
        count += Long.BYTES;
      } else {
        position += getLength(buffer, position);
        count++;
      }
    }
    return count;
  }

  static int getLength(Buffer buffer, int offset) {
    return isRetry(buffer, offset) ? MAX_BYTES : 1;
  }

  static byte getReasonCode(Buffer buffer, int offset) {
    return (byte) (buffer.getByte(offset) & (RETRY_BIT - 1));
  }

  static long getOriginalSequence(Buffer buffer, int offset) {
    return isRetry(buffer, offset) ? buffer.getLong(offset + 1) : 0;
  }

  private static boolean isRetry(Buffer buffer, int offset) {
    return (buffer.getByte(offset) & RETRY_BIT) != 0;
  }
}
