package dev.orderpipe.migration.record;

/**
 * Packs a symbol and a side into {@link #BITS} bits: 6 per character, then 2 for the side. A part
 * that is absent is 0.
 */
public final class Instruments {
  private static final int SYMBOL_BITS = 48;
  public static final int BITS = SYMBOL_BITS + 2;
  public static final long MASK = (1L << BITS) - 1;

  private static final long SYMBOL_MASK = (1L << SYMBOL_BITS) - 1;
  private static final long SIDE_MASK = MASK & ~SYMBOL_MASK;

  /** These bits differ between all characters that a symbol may have. */
  private static final long CHARACTER_BITS = 0x3f3f_3f3f_3f3f_3f3fL;

  private static final long LETTER_BITS = 0x4040_4040_4040_4040L;

  private Instruments() {}

  public static long pack(LegacyRequestReader request) {
    long side = request.hasValidSide() ? request.getSideCode() : 0;
    return Long.compress(request.getSymbol(), CHARACTER_BITS) | (side << SYMBOL_BITS);
  }

  /** Returns whether {@code instrument} has each part that {@code expected} has. */
  public static boolean matches(long instrument, long expected) {
    long mask =
        ((expected & SYMBOL_MASK) == 0 ? 0 : SYMBOL_MASK)
            | ((expected & SIDE_MASK) == 0 ? 0 : SIDE_MASK);
    return (instrument & mask) == expected;
  }

  /**
   * Returns the symbol in the form of {@link
   * dev.orderpipe.migration.record.FieldRules#encodeSymbol}.
   */
  public static long getSymbol(long instrument) {
    long characters = Long.expand(instrument, CHARACTER_BITS);
    // A letter is a non-zero character without the bit 0x20.
    return characters | ((characters + CHARACTER_BITS) & ~(characters << 1) & LETTER_BITS);
  }

  /** Requires that {@code instrument} has a side. */
  public static Side getSide(long instrument) {
    return Side.get(getSideCode(instrument));
  }

  /** Returns 0 if {@code instrument} has no side. */
  public static short getSideCode(long instrument) {
    return (short) ((instrument & SIDE_MASK) >>> SYMBOL_BITS);
  }
}
