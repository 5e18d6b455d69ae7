package dev.orderpipe.protocol;

/** The character rules of request IDs and symbols. A client's name has the rule of an ID. */
public final class FieldRules {
  public static final String ID_RULE =
      "1 to " + Limits.MAX_ID_LENGTH + " printable ASCII characters";
  public static final String SYMBOL_RULE =
      "1 to " + Limits.MAX_SYMBOL_LENGTH + " printable ASCII characters";

  private FieldRules() {}

  public static boolean isValidId(CharSequence id) {
    return isPrintable(id, Limits.MAX_ID_LENGTH);
  }

  public static boolean isValidId(TextField id) {
    return id.isPrintable(Limits.MAX_ID_LENGTH);
  }

  public static boolean isValidSymbol(CharSequence symbol) {
    return isPrintable(symbol, Limits.MAX_SYMBOL_LENGTH);
  }

  public static boolean isValidSymbol(TextField symbol) {
    return symbol.isPrintable(Limits.MAX_SYMBOL_LENGTH);
  }

  /** Returns the characters of {@code words}, which are those of {@link TextField#getWord}. */
  public static String decodeSymbol(long... words) {
    StringBuilder text = new StringBuilder();
    for (long word : words) {
      for (long rest = word; rest != 0; rest >>>= Byte.SIZE) {
        text.append((char) (rest & 0xff));
      }
    }
    return text.toString();
  }

  private static boolean isPrintable(CharSequence text, int maxLength) {
    boolean valid = !text.isEmpty() && text.length() <= maxLength;
    for (int index = 0; valid && index < text.length(); index++) {
      valid = text.charAt(index) >= ' ' && text.charAt(index) <= '~';
    }
    return valid;
  }
}
