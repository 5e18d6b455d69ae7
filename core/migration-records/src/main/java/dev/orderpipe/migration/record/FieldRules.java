package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.Buffer;

/** The character rules of request IDs and symbols, for text and for encoded bytes. */
public final class FieldRules {

  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long HIGHEST_BITS = EACH_BYTE << 7;

  private FieldRules() {}

  public static boolean isValidId(Buffer buffer, int offset, int length) {
    if (length >= Long.BYTES) {
      return isIdLength(length) && hasOnlyIdWords(buffer, offset, offset + length - Long.BYTES);
    }
    boolean valid = isIdLength(length);
    for (int i = 0; valid && i < length; i++) {
      valid = isIdCharacter(buffer.getByte(offset + i));
    }
    return valid;
  }

  public static boolean isValidSymbol(CharSequence symbol) {
    boolean valid = !symbol.isEmpty() && symbol.length() <= Limits.MAX_SYMBOL_LENGTH;
    for (int i = 0; valid && i < symbol.length(); i++) {
      valid = isSymbolCharacter(symbol.charAt(i));
    }
    return valid;
  }

  /** Checks a symbol in the form of {@link #encodeSymbol}. */
  public static boolean isValidSymbol(long symbol) {
    long usedBytes = HIGHEST_BITS >>> (Long.numberOfLeadingZeros(symbol) & -Byte.SIZE);
    return (matchRange(symbol, 'A', 'Z')
            | matchRange(symbol, '0', '9')
            | matchRange(symbol, '.', '.'))
        == usedBytes;
  }

  /** Packs a valid symbol, with its first character in the lowest byte. */
  public static long encodeSymbol(CharSequence symbol) {
    long encoded = 0;
    for (int i = symbol.length() - 1; i >= 0; i--) {
      encoded = (encoded << Byte.SIZE) | symbol.charAt(i);
    }
    return encoded;
  }

  public static String decodeSymbol(long symbol) {
    StringBuilder text = new StringBuilder();
    for (long rest = symbol; rest != 0; rest >>>= Byte.SIZE) {
      text.append((char) (rest & 0xff));
    }
    return text.toString();
  }

  private static boolean isIdLength(int length) {
    return length >= 1 && length <= Limits.MAX_ID_LENGTH;
  }

  private static boolean isIdCharacter(int character) {
    return character >= ' ' && character <= '~';
  }

  /** Checks words that may overlap, instead of a loop whose end would be unpredictable. */
  private static boolean hasOnlyIdWords(Buffer buffer, int offset, int lastOffset) {
    long matches = matchIdWord(buffer, lastOffset) & matchFourIdWords(buffer, offset, lastOffset);
    int secondHalfOffset = offset + Limits.MAX_ID_LENGTH / 2;
    if (secondHalfOffset < lastOffset) {
      matches &= matchFourIdWords(buffer, secondHalfOffset, lastOffset);
    }
    return matches == HIGHEST_BITS;
  }

  private static long matchFourIdWords(Buffer buffer, int offset, int lastOffset) {
    return matchIdWord(buffer, offset)
        & matchIdWord(buffer, Math.min(offset + Long.BYTES, lastOffset))
        & matchIdWord(buffer, Math.min(offset + 2 * Long.BYTES, lastOffset))
        & matchIdWord(buffer, Math.min(offset + 3 * Long.BYTES, lastOffset));
  }

  private static long matchIdWord(Buffer buffer, int offset) {
    return matchRange(buffer.getLong(offset), ' ', '~');
  }

  /** Sets the highest bit of each byte of {@code word} from {@code first} through {@code last}. */
  private static long matchRange(long word, char first, char last) {
    long ascii = word & ~HIGHEST_BITS;
    long atLeastFirst = ascii + (0x80 - first) * EACH_BYTE;
    long aboveLast = ascii + (0x7f - last) * EACH_BYTE;
    return atLeastFirst & ~aboveLast & ~word & HIGHEST_BITS;
  }

  private static boolean isSymbolCharacter(int character) {
    return (character >= 'A' && character <= 'Z')
        || (character >= '0' && character <= '9')
        || character == '.';
  }
}
