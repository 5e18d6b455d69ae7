package dev.orderpipe.workload.replay;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a row with two valid readings: as it is, and with an unquoted comma inside a number. The
 * cell count rules out neither, because a row may omit or add empty cells at its end.
 */
final class SplitNumberCheck {
  private static final int MAX_PART_COUNT = 7;
  private static final int GROUP_LENGTH = 3;
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[+-]?[0-9]{1,3}(,[0-9]{3})+(\\.[0-9]+)?");
  private static final Pattern DECIMAL_COMMA_NUMBER =
      Pattern.compile("[+-]?[0-9]+(\\.[0-9]{3})*,[0-9]+");

  private static final Pattern CURRENCY_SUFFIX =
      Pattern.compile("(?<=[0-9])\\h*+([A-Z]{3}|\\p{Sc})?$");

  private final CsvTable table;
  private final List<Column> numericColumns;
  private final BooleanSupplier rowValidator;

  /** {@code rowValidator} returns whether the current cells of {@code table} are a valid row. */
  SplitNumberCheck(CsvTable table, List<Column> numericColumns, BooleanSupplier rowValidator) {
    this.numericColumns = numericColumns;
    this.table = table;
    this.rowValidator = rowValidator;
  }

  /** Checks the current row, which is valid as it is. */
  void checkRow() throws MalformedFileException {
    for (Column column : numericColumns) {
      String text = table.getUnquotedPart(column, 0).strip();
      for (int partCount = 2; !text.isEmpty() && partCount <= MAX_PART_COUNT; partCount++) {
        String part = table.getUnquotedPart(column, partCount - 1).stripTrailing();
        if (!mayContinueNumber(part, column, partCount)) {
          break;
        }
        text += "," + CURRENCY_SUFFIX.matcher(part).replaceFirst("");
        String number = findPlainNumber(text, table.isIgnored(column, partCount - 1));
        if (number != null && table.testJoinedRow(column, partCount, number, rowValidator)) {
          throw table.createError(
              column,
              "'"
                  + text
                  + "' may be one number. Write it without a comma, or else put the first of these"
                  + " fields in quotes");
        }
      }
    }
  }

  /** Spares most rows the regular expressions, which take longer than all other parsing. */
  private boolean mayContinueNumber(String part, Column column, int partCount) {
    int digitCount = 0;
    while (digitCount < part.length() && Character.isDigit(part.charAt(digitCount))) {
      digitCount++;
    }
    return digitCount == GROUP_LENGTH
        || (digitCount > 0 && (table.hasSurplusCell() || table.isIgnored(column, partCount - 1)));
  }

  /**
   * Any two integers look like one with a decimal comma, which a file with commas cannot have. So
   * that needs a further sign: a surplus cell, or a fraction in a column that is ignored.
   */
  private @Nullable String findPlainNumber(String text, boolean endsInIgnoredColumn) {
    if (GROUPED_NUMBER.matcher(text).matches()) {
      return text.replace(",", "");
    }
    return (endsInIgnoredColumn || table.hasSurplusCell())
            && DECIMAL_COMMA_NUMBER.matcher(text).matches()
        ? text.replace(".", "").replace(',', '.')
        : null;
  }
}
