package dev.orderpipe.protocol.reply;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.ReplyRunEncoder;

/**
 * The layout of a reply run, which answers consecutive requests of one session that have
 * consecutive sequence numbers. It is a {@code ReplyRun} header and one byte per reply: the reason
 * code and two flags. Run boundaries depend only on the log, so correct replicas produce equal
 * bytes.
 */
public final class ReplyRuns {
  static final int HEADER_BYTES = ReplyRunEncoder.BLOCK_LENGTH;

  /** Fits the smallest datagram. */
  static final int MAX_BYTES = 672;

  static final int REASON_MASK = 0x3f;

  /** The fields of a {@code Retry} follow the reply's byte. */
  static final int DUPLICATE_FLAG = 0x40;

  /** A framed record, such as an {@code AccountState}, follows the reply's byte. */
  static final int DETAIL_FLAG = 0x80;

  private ReplyRuns() {}

  /** Returns whether a whole, non-empty run lies between {@code offset} and {@code endOffset}. */
  public static boolean hasRun(Buffer buffer, int offset, int endOffset) {
    return offset + HEADER_BYTES <= endOffset
        && getReplyCount(buffer, offset) > 0
        && getLength(buffer, offset) >= HEADER_BYTES + getReplyCount(buffer, offset)
        && offset + getLength(buffer, offset) <= endOffset;
  }

  /** Returns the length, with its header, of the run that starts at {@code offset}. */
  public static int getLength(Buffer buffer, int offset) {
    return Short.toUnsignedInt(buffer.getShort(offset + ReplyRunEncoder.runLengthEncodingOffset()));
  }

  public static long getStartNumber(Buffer buffer, int offset) {
    return buffer.getLong(offset + ReplyRunEncoder.firstRequestNumberEncodingOffset());
  }

  /** Returns the request number after the run's last one. */
  public static long getEndNumber(Buffer buffer, int offset) {
    return getStartNumber(buffer, offset) + getReplyCount(buffer, offset);
  }

  public static long getLastSequence(Buffer buffer, int offset) {
    return getFirstSequence(buffer, offset) + getReplyCount(buffer, offset) - 1;
  }

  static long getFirstSequence(Buffer buffer, int offset) {
    return buffer.getLong(offset + ReplyRunEncoder.firstSequenceEncodingOffset());
  }

  private static int getReplyCount(Buffer buffer, int offset) {
    return Short.toUnsignedInt(
        buffer.getShort(offset + ReplyRunEncoder.replyCountEncodingOffset()));
  }
}
