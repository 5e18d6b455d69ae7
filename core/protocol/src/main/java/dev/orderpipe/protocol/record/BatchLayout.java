package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.VersionRange;

/**
 * The framing of a batch payload: a {@code BatchHeader}, then runs. A run is a {@code RunHeader}
 * and consecutive records of one session. A record is its body's length and its type, one byte
 * each, and the body. Gateways send, and receive, records in the same framing.
 */
public final class BatchLayout {
  public static final int HEADER_BYTES = BatchHeaderEncoder.BLOCK_LENGTH;
  public static final int RUN_HEADER_BYTES = RunHeaderEncoder.BLOCK_LENGTH;
  public static final int RECORD_HEADER_BYTES = 2;
  public static final int MAX_BODY_BYTES = 255;
  public static final int MAX_RECORD_BYTES = RECORD_HEADER_BYTES + MAX_BODY_BYTES;

  /** The version of a batch in a new log. The migration reads version 0. */
  public static final int FORMAT_VERSION = VersionRange.INITIAL_VERSION;

  /** The highest byte of the header's {@code firstSequence} is the batch's format version. */
  static final int SEQUENCE_BITS = 56;

  private BatchLayout() {}

  /** Returns the length, with its header, of the record that starts at {@code offset}. */
  public static int getRecordLength(Buffer buffer, int offset) {
    return RECORD_HEADER_BYTES + Byte.toUnsignedInt(buffer.getByte(offset));
  }

  public static int getRecordType(Buffer buffer, int offset) {
    return Byte.toUnsignedInt(buffer.getByte(offset + 1));
  }

  /** Writes a record's header at {@code offset}, and returns the record's whole length. */
  public static int putRecordHeader(Buffer buffer, int offset, int type, int bodyLength) {
    buffer.putByte(offset, (byte) bodyLength);
    buffer.putByte(offset + 1, (byte) type);
    return RECORD_HEADER_BYTES + bodyLength;
  }

  /** Returns the number of records in the range, or -1 if the last one does not end with it. */
  public static int countRecords(Buffer buffer, int offset, int length) {
    int recordCount = 0;
    int position = offset;
    for (; position < offset + length; position += getRecordLength(buffer, position)) {
      recordCount++;
    }
    return position == offset + length ? recordCount : -1;
  }

  /**
   * Returns the payload bytes that the sequencer reserves for the record at {@code offset}, so that
   * every stage's output for the batch also fits one packet.
   */
  public static int getReservedBytes(Buffer buffer, int offset) {
    return Math.max(
        getRecordLength(buffer, offset),
        RECORD_HEADER_BYTES
            + RecordType.fromCode(getRecordType(buffer, offset)).getMaxOutputBytes());
  }
}
