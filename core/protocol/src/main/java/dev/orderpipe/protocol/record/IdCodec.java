package dev.orderpipe.protocol.record;

import static dev.orderpipe.protocol.AsciiWords.EACH_BYTE;

import dev.orderpipe.protocol.AsciiWords;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.protocol.Limits;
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

  /** The longest ID, and the word after its last whole one. */
  static final int MAX_WORD_COUNT = Limits.MAX_ID_LENGTH / Long.BYTES + 1;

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
  static int skipId(byte[] bytes, int offset) {
    return offset + ENCODED_LENGTHS[bytes[offset] & 0xff];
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
        ? skipId(target.byteArray(), offset)
        : id.encodeTo(target, offset);
  }

  /**
   * Stores the text of the ID at {@code offset} in {@code words}, with zeros after it in the word
   * {@code length / 8}. Returns its length, or 0 if the ID is invalid. The form must be defined,
   * and {@code offset} at least 6.
   */
  static int decodeId(byte[] bytes, int offset, long[] words) {
    int form = bytes[offset] & 0xff;
    if (form < PACKED) {
      return form == 0 || form > Limits.MAX_ID_LENGTH
          ? 0
          : copyText(bytes, offset + 1, form, words);
    }
    return (form & UUID) != 0
        ? unpackUuid(bytes, offset + 1, form, words)
        : unpackDigits(bytes, offset + 1, form, words);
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

  private static int copyText(byte[] bytes, int offset, int length, long[] words) {
    int tailLength = length & (Long.BYTES - 1);
    long tail = ByteArrays.getLongBefore(bytes, offset + length, tailLength);
    long marks = AsciiWords.markUnprintable(tail, tailLength);
    int index = length >>> 3;
    words[index] = tail;
    while (index > 0) {
      long word = ByteArrays.getLong(bytes, offset + --index * Long.BYTES);
      words[index] = word;
      marks |= AsciiWords.markUnprintable(word);
    }
    return (marks & AsciiWords.ALL_MATCH) == 0 ? length : 0;
  }

  private static int unpackDigits(byte[] bytes, int offset, int form, long[] words) {
    int groupCount = form & GROUP_COUNT_MASK;
    for (int group = 0; group < groupCount; group++) {
      words[group] =
          unpackGroup(ByteArrays.getInt(bytes, offset + group * Integer.BYTES), getLetterGap(form));
    }
    words[groupCount] = 0;
    return groupCount * Long.BYTES;
  }

  private static int unpackUuid(byte[] bytes, int offset, int form, long[] words) {
    long firstHalf = ByteArrays.getLong(bytes, offset);
    long secondHalf = ByteArrays.getLong(bytes, offset + Long.BYTES);
    int letterGap = getLetterGap(form);
    long second = unpackGroup(firstHalf >>> 32, letterGap);
    long third = unpackGroup(secondHalf, letterGap);
    long fourth = unpackGroup(secondHalf >>> 32, letterGap);
    long hyphen = '-';
    words[4] = fourth >>> 32;
    words[3] = (third >>> 32) | (fourth << 32);
    words[2] = (second >>> 48) | (hyphen << 16) | ((third & 0xffff_ffffL) << 24) | (hyphen << 56);
    words[1] = hyphen | ((second & 0xffff_ffffL) << 8) | (hyphen << 40) | (second >>> 32 << 48);
    words[0] = unpackGroup(firstHalf, letterGap);
    return UUID_LENGTH;
  }

  /** Returns the eight digits in the lower half of {@code packed}. */
  private static long unpackGroup(long packed, int letterGap) {
    long values = (packed & 0x0f0f_0f0fL) | ((packed & 0xf0f0_f0f0L) << 28);
    long isLetter = ((values + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return values + '0' * EACH_BYTE + letterGap * isLetter;
  }

  /** Returns the number of characters between '9' and the first letter. */
  private static int getLetterGap(int form) {
    return getFirstLetter(form) - '9' - 1;
  }

  private static int getFirstLetter(int form) {
    return (form & UPPER_CASE) == 0 ? 'a' : 'A';
  }
}
