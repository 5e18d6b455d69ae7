package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;

/**
 * Encodes and decodes the records of {@code stage-outputs.xml} that several stages use. {@link
 * ForwardedRequest} has the order stage's new requests.
 */
public final class StageOutputs {
  /** The bits of a {@code Decision}'s byte that hold the reason code. */
  public static final int REASON_MASK = 0x3f;

  /**
   * Is set in the {@code Decision} of an order or an accepted replace, which a status query can
   * then find.
   */
  public static final int ORDER_FLAG = 0x40;

  /** Is set in the {@code Decision} of a request that the permanent index holds. */
  public static final int PERMANENT_FLAG = 0x80;

  private StageOutputs() {}

  /** Appends the decision of a request that the index holds. */
  public static void appendDecision(
      BatchWriter output, Reason reason, boolean isOrder, boolean isPermanent) {
    output.appendDecisionByte(encodeDecision(reason, isOrder, isPermanent));
  }

  public static int encodeDecision(Reason reason, boolean isOrder, boolean isPermanent) {
    return reason.code() | (isOrder ? ORDER_FLAG : 0) | (isPermanent ? PERMANENT_FLAG : 0);
  }

  public static void appendRetry(BatchWriter output, long originalSequence) {
    output.getBuffer().putLong(output.getBodyOffset(), originalSequence);
    output.endRecord(RetryEncoder.TEMPLATE_ID, RetryEncoder.BLOCK_LENGTH);
  }

  /**
   * Appends an order status query.
   *
   * @param queryDay the epoch day that the query names, or 0
   * @param entrySequence the sequence number of the request that the index has under the ID, or 0
   * @param entryDay the epoch day of that request, or 0 if it is in the permanent index
   * @param absentReason the answer if there is neither that request nor an open order
   */
  public static void appendOrderLookup(
      BatchWriter output,
      long account,
      long keyHigh,
      int keyLow,
      int queryDay,
      long entrySequence,
      int entryDay,
      Reason absentReason) {
    Buffer buffer = output.getBuffer();
    int offset = output.getBodyOffset();
    buffer.putLong(offset + OrderQueryEncoder.accountEncodingOffset(), account);
    buffer.putLong(offset + OrderQueryEncoder.keyHighEncodingOffset(), keyHigh);
    buffer.putInt(offset + OrderQueryEncoder.keyLowEncodingOffset(), keyLow);
    buffer.putShort(offset + OrderQueryEncoder.queryDayEncodingOffset(), (short) queryDay);
    buffer.putLong(offset + OrderQueryEncoder.entrySequenceEncodingOffset(), entrySequence);
    buffer.putShort(offset + OrderQueryEncoder.entryDayEncodingOffset(), (short) entryDay);
    buffer.putByte(offset + OrderQueryEncoder.absentReasonEncodingOffset(), absentReason.code());
    output.endRecord(OrderQueryEncoder.TEMPLATE_ID, OrderQueryEncoder.BLOCK_LENGTH);
  }

  /**
   * Appends the order stage's output for a {@code TradingDayChanged}.
   *
   * @param firstKeptSequence no request of a kept date has a lower sequence number
   */
  public static void appendDaysChanged(BatchWriter output, int currentDay, long firstKeptSequence) {
    new DaysChangedEncoder()
        .wrap(output.getBuffer(), output.getBodyOffset())
        .currentDay(currentDay)
        .firstKeptSequence(firstKeptSequence);
    output.endRecord(RecordType.DAYS_CHANGED);
  }

  public static void appendReply(BatchWriter output, byte reasonCode) {
    output.appendByteRecord(ReplyEncoder.TEMPLATE_ID, reasonCode);
  }

  public static void appendDuplicateReply(
      BatchWriter output, byte reasonCode, long originalSequence) {
    Buffer buffer = output.getBuffer();
    int offset = output.getBodyOffset();
    buffer.putByte(offset + ReplyEncoder.reasonEncodingOffset(), reasonCode);
    buffer.putLong(offset + ReplyEncoder.originalSequenceEncodingOffset(), originalSequence);
    output.endRecord(ReplyEncoder.TEMPLATE_ID, ReplyEncoder.BLOCK_LENGTH);
  }

  /** Returns the reason code in the reply stage's output record that {@code replies} is on. */
  public static byte getReplyReason(BatchReader replies) {
    int offset = replies.getBodyOffset() + ReplyDecoder.reasonEncodingOffset();
    return replies.getBuffer().getByte(offset);
  }

  /** Like {@link #getReplyReason}: a duplicate's original sequence number, or else 0. */
  public static long getOriginalSequence(BatchReader replies) {
    int offset = replies.getBodyOffset() + ReplyDecoder.originalSequenceEncodingOffset();
    return replies.getBodyLength() < ReplyDecoder.BLOCK_LENGTH
        ? 0
        : replies.getBuffer().getLong(offset);
  }
}
