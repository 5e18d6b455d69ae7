package dev.orderpipe.workload.replay;

import dev.orderpipe.protocol.FieldRules;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** Converts the texts of a {@link FieldSource} to values. */
final class FieldConverter {
  private final FieldSource source;

  FieldConverter(FieldSource source) {
    this.source = source;
  }

  String parseSymbol() throws IOException {
    String symbol = source.getText(Column.SYMBOL);
    if (!FieldRules.isValidSymbol(symbol)) {
      throw source.createRuleError(Column.SYMBOL, FieldRules.SYMBOL_RULE);
    }
    return symbol;
  }

  /** {@code parser} takes a plain decimal number without a sign. */
  long parseNumber(
      Column column, int decimalCount, boolean allowsZero, ToLongFunction<String> parser)
      throws IOException {
    String text = source.getNumber(column, decimalCount);
    boolean hasDigits = !text.isEmpty() && !text.startsWith("-");
    long value = hasDigits ? convertText(column, text, parser) : 0;
    if (!hasDigits || (value == 0 && !allowsZero)) {
      throw source.createRuleError(column, allowsZero ? "0 or more" : "positive");
    }
    return value;
  }

  long convertText(Column column, String text, ToLongFunction<String> parser) throws IOException {
    try {
      return parser.applyAsLong(text);
    } catch (IllegalArgumentException e) {
      throw source.createError(column, String.valueOf(e.getMessage()));
    }
  }

  /** A blank field selects the first of {@code keywords}. */
  <E extends Enum<E>> E parseOptionalKeyword(Column column, List<E> keywords) throws IOException {
    return source.isBlank(column) ? keywords.getFirst() : parseKeyword(column, keywords);
  }

  <E extends Enum<E>> E parseKeyword(Column column, List<E> keywords) throws IOException {
    String text = source.getText(column);
    for (int index = 0; index < keywords.size(); index++) {
      E keyword = keywords.get(index);
      if (matchesKeyword(text, keyword.name())) {
        return keyword;
      }
    }
    throw source.createRuleError(column, "one of " + keywords.toString().toLowerCase(Locale.ROOT));
  }

  /** Ignores the case of ASCII letters, and takes a hyphen or a space for an underscore. */
  private static boolean matchesKeyword(String text, String name) {
    if (text.length() != name.length()) {
      return false;
    }
    for (int index = 0; index < name.length(); index++) {
      char actual = text.charAt(index);
      char expected = name.charAt(index);
      boolean isVariant =
          expected == '_'
              ? actual == '-' || actual == ' '
              : actual == Character.toLowerCase(expected);
      if (actual != expected && !isVariant) {
        return false;
      }
    }
    return true;
  }
}
