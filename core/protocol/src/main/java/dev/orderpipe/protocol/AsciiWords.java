package dev.orderpipe.protocol;

/** Tests of eight characters at once, which are the bytes of a little-endian word. */
public final class AsciiWords {
  public static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  /** The result of {@link #matchRange} if all eight characters match. */
  public static final long ALL_MATCH = EACH_BYTE << 7;

  private AsciiWords() {}

  /** Sets the highest bit of each byte of {@code word} from {@code first} through {@code last}. */
  public static long matchRange(long word, int first, int last) {
    long ascii = word & ~ALL_MATCH;
    long atLeastFirst = ascii + (0x80 - first) * EACH_BYTE;
    long aboveLast = ascii + (0x7f - last) * EACH_BYTE;
    return atLeastFirst & ~aboveLast & ~word & ALL_MATCH;
  }

  /**
   * Returns a word that has a bit of {@link #ALL_MATCH} if and only if some byte of {@code word} is
   * not printable. Only such a byte causes a carry.
   */
  public static long markUnprintable(long word) {
    return (word + EACH_BYTE) | (word - ' ' * EACH_BYTE);
  }

  /** Like {@link #markUnprintable}, for 0 to 8 characters that are followed by zeros. */
  public static long markUnprintable(long word, int length) {
    return markUnprintable(word | ((' ' * EACH_BYTE) << (length * 4) << (length * 4)));
  }
}
