package dev.orderpipe.protocol.record;

import static dev.orderpipe.protocol.AsciiWords.EACH_BYTE;

import dev.orderpipe.protocol.AsciiWords;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.TextField;

/**
 * The encoding of a request ID: a form byte and the content. A form below {@link #PACKED} is the
 * number of characters that follow. UUIDs and hexadecimal IDs, which are the longest in practice,
 * have two digits per byte instead. The identity of a request depends only on the ID's text.
 */
final class IdCodec {
  /** The form's lowest four bits are then the number of groups of eight digits. */
  private static final int PACKED = 0x80;

  private static final int UPPER_CASE = 0x10;

  /** The four groups have the hyphens of a UUID. */
  private static final int UUID = 0x20;

  private static final int GROUP_COUNT_MASK = 0x0f;
  private static final int MAX_GROUP_COUNT = 8;
  private static final int UUID_GROUP_COUNT = 4;
  private static final int UUID_LENGTH = 36;

  /** By form. An undefined form has a length that no record can hold. */
  private static final int[] ENCODED_LENGTHS = new int[256];

  static {
    for (int form = 0; form < ENCODED_LENGTHS.length; form++) {
      int groupCount = form & ~(PACKED | UPPER_CASE);
      boolean isHexadecimal = groupCount >= 1 && groupCount <= MAX_GROUP_COUNT;
      if (form < PACKED) {
        ENCODED_LENGTHS[form] = 1 + form;
      } else if (isHexadecimal || groupCount == (UUID | UUID_GROUP_COUNT)) {
        ENCODED_LENGTHS[form] = 1 + (form & GROUP_COUNT_MASK) * Integer.BYTES;
      } else {
        ENCODED_LENGTHS[form] = BatchLayout.MAX_RECORD_BYTES;
      }
    }
  }

  private IdCodec() {}

  /** Returns the offset after the ID that starts at {@code offset}. */
  static int skipId(Buffer buffer, int offset) {
    return offset + ENCODED_LENGTHS[Byte.toUnsignedInt(buffer.getByte(offset))];
  }

  /** Writes {@code id} at {@code offset}, and returns the offset after it. */
  static int encodeId(TextField id, Buffer target, int offset) {
    int length = id.getLength();
    boolean canBePacked =
        length == UUID_LENGTH
            ? hasUuidHyphens(id)
            : length % Long.BYTES == 0 && length > 0 && length <= MAX_GROUP_COUNT * Long.BYTES;
    return canBePacked
            && (tryPack(id, 0, target, offset) || tryPack(id, UPPER_CASE, target, offset))
        ? skipId(target, offset)
        : id.encodeTo(target, offset);
  }

  /** Makes {@code target} the text of the ID at {@code offset}, whose form must be defined. */
  static TextField decodeId(Buffer buffer, int offset, TextField target) {
    int form = Byte.toUnsignedInt(buffer.getByte(offset));
    if (form < PACKED) {
      return target.wrap(buffer, offset + 1, form);
    }
    if ((form & UUID) != 0) {
      unpackUuid(buffer, offset + 1, form, target.useStorage(UUID_LENGTH));
      return target;
    }
    int groupCount = form & GROUP_COUNT_MASK;
    Buffer text = target.useStorage(groupCount * Long.BYTES);
    for (int group = 0; group < groupCount; group++) {
      text.putLong(group * Long.BYTES, unpackGroup(buffer, offset + 1, group, form));
    }
    return target;
  }

  /** Returns whether the ID at {@code offset} has valid characters whatever its content is. */
  static boolean isPacked(Buffer buffer, int offset) {
    return buffer.getByte(offset) < 0;
  }

  private static boolean hasUuidHyphens(TextField id) {
    Buffer text = id.getBuffer();
    int offset = id.getOffset();
    return text.getByte(offset + 8) == '-'
        && text.getByte(offset + 13) == '-'
        && text.getByte(offset + 18) == '-'
        && text.getByte(offset + 23) == '-';
  }

  private static boolean tryPack(TextField id, int caseFlag, Buffer target, int offset) {
    boolean isUuid = id.getLength() == UUID_LENGTH;
    int groupCount = id.getLength() / Long.BYTES;
    int firstLetter = getFirstLetter(caseFlag);
    for (int group = 0; group < groupCount; group++) {
      long digits =
          isUuid
              ? readUuidGroup(id.getBuffer(), id.getOffset(), group)
              : id.getBuffer().getLong(id.getOffset() + group * Long.BYTES);
      long letters = AsciiWords.matchRange(digits, firstLetter, firstLetter + 5);
      if ((letters | AsciiWords.matchRange(digits, '0', '9')) != AsciiWords.ALL_MATCH) {
        return false;
      }
      long values = (digits & (0x0f * EACH_BYTE)) + 9 * (letters >>> 7);
      // Each byte gets a digit of the first half in its low bits, and one of the second half.
      target.putInt(offset + 1 + group * Integer.BYTES, (int) (values | (values >>> 28)));
    }
    target.putByte(offset, (byte) (PACKED | caseFlag | (isUuid ? UUID : 0) | groupCount));
    return true;
  }

  private static long readUuidGroup(Buffer text, int offset, int group) {
    return switch (group) {
      case 0 -> text.getLong(offset);
      case 1 -> joinHalves(text.getInt(offset + 9), text.getInt(offset + 14));
      case 2 -> joinHalves(text.getInt(offset + 19), text.getInt(offset + 24));
      default -> text.getLong(offset + 28);
    };
  }

  private static long joinHalves(int first, int second) {
    return Integer.toUnsignedLong(first) | ((long) second << Integer.SIZE);
  }

  /** Writes whole aligned words, so that a hash function's loads are served from the stores. */
  private static void unpackUuid(Buffer buffer, int offset, int form, Buffer text) {
    long second = unpackGroup(buffer, offset, 1, form);
    long third = unpackGroup(buffer, offset, 2, form);
    long fourth = unpackGroup(buffer, offset, 3, form);
    long hyphen = '-';
    text.putLong(0, unpackGroup(buffer, offset, 0, form));
    text.putLong(
        8, hyphen | ((second & 0xffff_ffffL) << 8) | (hyphen << 40) | (second >>> 32 << 48));
    text.putLong(
        16, (second >>> 48) | (hyphen << 16) | ((third & 0xffff_ffffL) << 24) | (hyphen << 56));
    text.putLong(24, (third >>> 32) | (fourth << 32));
    text.putLong(32, fourth >>> 32);
  }

  private static long unpackGroup(Buffer buffer, int offset, int group, int form) {
    long packed = Integer.toUnsignedLong(buffer.getInt(offset + group * Integer.BYTES));
    long values = (packed | ((packed & 0xf0f0_f0f0L) << 28)) & (0x0f * EACH_BYTE);
    long isLetter = ((values + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return values + '0' * EACH_BYTE + (getFirstLetter(form) - '9' - 1) * isLetter;
  }

  private static int getFirstLetter(int form) {
    return (form & UPPER_CASE) == 0 ? 'a' : 'A';
  }
}
