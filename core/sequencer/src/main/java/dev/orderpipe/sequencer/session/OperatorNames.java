package dev.orderpipe.sequencer.session;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteQueues;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;

/**
 * Makes the operator's name in a command the authenticated one: that of the session's key. Once any
 * operator has a key, the name that a holder of the shared key claims gets {@link #SHARED_PREFIX}.
 */
final class OperatorNames {
  /** No name of a key has a colon. */
  static final String SHARED_PREFIX = "shared:";

  private final Buffer records = new Buffer(0);

  private int length;
  private boolean hasKeyChange;

  /** Copies the records of a range. Returns false if they are not framed correctly. */
  boolean rewriteRecords(
      KeyTable keys, int principal, Buffer source, int offset, int sourceLength) {
    length = 0;
    hasKeyChange = false;
    int end = offset + sourceLength;
    int position = offset;
    while (position + BatchLayout.RECORD_HEADER_BYTES <= end
        && position + BatchLayout.getRecordLength(source, position) <= end) {
      if (length + BatchLayout.MAX_RECORD_BYTES > records.capacity()) {
        ByteQueues.compactBuffer(records, 0, length, BatchLayout.MAX_RECORD_BYTES);
      }
      rewriteRecord(keys, principal, source, position);
      position += BatchLayout.getRecordLength(source, position);
    }
    return position == end;
  }

  Buffer getRecords() {
    return records;
  }

  int getLength() {
    return length;
  }

  /** Returns whether one of the records may revoke a key. */
  boolean hasKeyChange() {
    return hasKeyChange;
  }

  private void rewriteRecord(KeyTable keys, int principal, Buffer source, int offset) {
    RecordType type = RecordType.fromCode(BatchLayout.getRecordType(source, offset));
    hasKeyChange |= type == RecordType.CHANGE_KEYS;
    int end = offset + BatchLayout.getRecordLength(source, offset);
    int bodyOffset = offset + BatchLayout.RECORD_HEADER_BYTES;
    // The name is the first text of each command. The stages reject one that overruns its record.
    int nameOffset = bodyOffset + type.getBlockLength() + 1;
    int nameEnd =
        nameOffset + (nameOffset <= end ? Byte.toUnsignedInt(source.getByte(nameOffset - 1)) : 0);
    if (type.getSender() != RecordType.Sender.OPERATOR
        || nameEnd > end
        || (principal == Principals.OPERATOR && !keys.hasNamedOperators())) {
      appendBytes(source, offset, end - offset);
      return;
    }
    byte[] name =
        principal == Principals.OPERATOR
            ? prefixName(source, nameOffset, nameEnd)
            : keys.getName(principal).getBytes(US_ASCII);
    int bodyLength = (nameOffset - bodyOffset) + name.length + (end - nameEnd);
    if (bodyLength > BatchLayout.MAX_BODY_BYTES) {
      // Only a cause beyond its limit leaves no space. Without a body the command is malformed.
      length += BatchLayout.putRecordHeader(records, length, type.getCode(), 0);
      return;
    }
    BatchLayout.putRecordHeader(records, length, type.getCode(), bodyLength);
    length += BatchLayout.RECORD_HEADER_BYTES;
    appendBytes(source, bodyOffset, type.getBlockLength());
    records.putByte(length++, (byte) name.length);
    appendBytes(new Buffer(name), 0, name.length);
    appendBytes(source, nameEnd, end - nameEnd);
  }

  private void appendBytes(Buffer source, int offset, int byteCount) {
    records.putBytes(length, source, offset, byteCount);
    length += byteCount;
  }

  /** Drops the rest of a character that the limit of the length has cut. */
  private static byte[] prefixName(Buffer source, int offset, int end) {
    int keptLength = Math.min(end - offset, Limits.MAX_OPERATOR_BYTES - SHARED_PREFIX.length());
    return (SHARED_PREFIX
            + new String(source.byteArray(), offset, keptLength, UTF_8).replace("\ufffd", ""))
        .getBytes(UTF_8);
  }
}
