package dev.orderpipe.workload.generator;

import dev.orderpipe.client.AsciiText;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;

/**
 * Formats the ID of a key: a counter with a prefix for the run, a UUID, or 64 hexadecimal digits.
 * Each form holds 64 bits that depend on the seed, so runs share no ID.
 */
public final class RequestId {
  private static final int DIGITS_PER_WORD = 16;
  private static final int WORDS_PER_ID = Limits.MAX_ID_LENGTH / DIGITS_PER_WORD;
  private static final int UUID_LENGTH = 36;
  private static final int[] UUID_HYPHEN_INDEXES = {8, 13, 18, 23};
  private static final int UUID_VERSION_INDEX = 14;

  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long EIGHT_DIGIT_LIMIT = 100_000_000;

  private final Workload workload;
  private final AsciiText text = new AsciiText();
  private final Buffer hexadecimal = new Buffer(Limits.MAX_ID_LENGTH);
  private final Buffer counter = new Buffer(Limits.MAX_ID_LENGTH);
  private final int prefixLength;

  public RequestId(Workload workload) {
    this.workload = workload;
    String prefix = Long.toUnsignedString(workload.getSeed(), Character.MAX_RADIX);
    prefixLength = counter.putStringWithoutLengthAscii(0, prefix);
  }

  /** Returns the ID of {@code key}, which is valid until the next call. */
  public AsciiText moveTo(long key) {
    int percentile = workload.draw(Draw.ID_FORMAT, key, 100);
    if (percentile < workload.getTraffic().longIdPercent()) {
      return formatHexadecimal(key, Limits.MAX_ID_LENGTH);
    }
    return percentile % 3 == 0 ? formatUuid(key) : formatCounter(key);
  }

  /** Requires a key of at most 16 digits. */
  private AsciiText formatCounter(long key) {
    counter.putByte(prefixLength, (byte) (key < 0 ? '-' : '.'));
    long value = Math.abs(key);
    boolean hasTwoWords = value >= EIGHT_DIGIT_LIMIT;
    long leadingDigits = toDecimalDigits(hasTwoWords ? value / EIGHT_DIGIT_LIMIT : value);
    int zeroCount = Math.min(Long.numberOfTrailingZeros(leadingDigits) / Byte.SIZE, Long.BYTES - 1);
    counter.putLong(
        prefixLength + 1, (leadingDigits + '0' * EACH_BYTE) >>> (zeroCount * Byte.SIZE));
    int length = prefixLength + 1 + Long.BYTES - zeroCount;
    if (hasTwoWords) {
      counter.putLong(length, toDecimalDigits(value % EIGHT_DIGIT_LIMIT) + '0' * EACH_BYTE);
      length += Long.BYTES;
    }
    return text.wrap(counter.byteArray(), 0, length);
  }

  /**
   * Returns the eight digits of {@code value} as byte values, the first in the lowest byte. Each
   * step splits all lanes at once, and divides by multiplying with a reciprocal.
   */
  private static long toDecimalDigits(long value) {
    long fourDigitLanes = (value / 10_000) | ((value % 10_000) << 32);
    long hundreds = ((fourDigitLanes * 10_486) >>> 20) & 0x0000_007f_0000_007fL;
    long twoDigitLanes = hundreds | ((fourDigitLanes - 100 * hundreds) << 16);
    long tens = ((twoDigitLanes * 103) >>> 10) & 0x000f_000f_000f_000fL;
    return tens | ((twoDigitLanes - 10 * tens) << 8);
  }

  private AsciiText formatUuid(long key) {
    AsciiText uuid = formatHexadecimal(key, UUID_LENGTH);
    for (int index : UUID_HYPHEN_INDEXES) {
      hexadecimal.putByte(index, (byte) '-');
    }
    hexadecimal.putByte(UUID_VERSION_INDEX, (byte) '4');
    return uuid;
  }

  private AsciiText formatHexadecimal(long key, int digitCount) {
    for (int word = 0; word * DIGITS_PER_WORD < digitCount; word++) {
      long bits = workload.drawBits(Draw.ID_DIGITS, key * WORDS_PER_ID + word);
      hexadecimal.putLong(word * DIGITS_PER_WORD, toHexadecimalDigits(bits));
      hexadecimal.putLong(word * DIGITS_PER_WORD + Long.BYTES, toHexadecimalDigits(bits >>> 4));
    }
    return text.wrap(hexadecimal.byteArray(), 0, digitCount);
  }

  /** Converts the low half of each of the eight bytes to an ASCII digit. */
  private static long toHexadecimalDigits(long bits) {

    long values = bits & (0x0f * EACH_BYTE);
    long isLetter = ((values + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return values + '0' * EACH_BYTE + ('a' - '9' - 1) * isLetter;
  }
}
