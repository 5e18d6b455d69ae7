package dev.orderpipe.workload.replay;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a row with two valid readings: as it is, and with an unquoted comma inside a number. The
 * second reading has fewer cells. So it is ruled out for a row with the header's cell count, unless
 * another row shows that the file omits trailing cells.
 */
final class SplitNumberCheck {
  private static final List<Column> NUMERIC_COLUMNS =
      List.of(Column.TIME_US, Column.ACCOUNT, Column.QUANTITY, Column.PRICE, Column.AMOUNT);
  private static final int MAX_PART_COUNT = 7;
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[1-9][0-9]{0,2}(,[0-9]{3})+(\\.[0-9]+)?");
  private static final Pattern DECIMAL_COMMA_NUMBER =
      Pattern.compile("[0-9]+(\\.[0-9]{3})*,[0-9]+");

  private final CsvTable table;
  private final BooleanSupplier rowValidator;
  private @Nullable MalformedFileException deferredError;
  private boolean hasShortRow;

  /** {@code rowValidator} returns whether the current cells of {@code table} are a request. */
  SplitNumberCheck(CsvTable table, BooleanSupplier rowValidator) {
    this.table = table;
    this.rowValidator = rowValidator;
  }

  /** Checks the current row, which is valid as it is. The error may name an earlier row. */
  void checkRow() throws MalformedFileException {
    int surplusCount = table.getSurplusCellCount();
    hasShortRow |= surplusCount < 0;
    if (surplusCount != 0) {
      throwIfPresent(findAmbiguity());
    } else if (deferredError == null) {
      deferredError = findAmbiguity();
    }
    if (hasShortRow) {
      throwIfPresent(deferredError);
    }
  }

  private static void throwIfPresent(@Nullable MalformedFileException error)
      throws MalformedFileException {
    if (error != null) {
      throw error;
    }
  }

  private @Nullable MalformedFileException findAmbiguity() {
    for (Column column : NUMERIC_COLUMNS) {
      String text = table.getUnquotedPart(column, 0).strip();
      for (int partCount = 2; !text.isEmpty() && partCount <= MAX_PART_COUNT; partCount++) {
        String part = table.getUnquotedPart(column, partCount - 1).stripTrailing();
        if (part.isEmpty() || !Character.isDigit(part.charAt(0))) {
          break;
        }
        text += "," + part;
        String number = findPlainNumber(text);
        if (number != null && table.testJoinedRow(column, partCount, number, rowValidator)) {
          return table.createError(
              column,
              "'"
                  + text
                  + "' may be one number. Write it without a comma, or else give every row as many"
                  + " fields as the header");
        }
      }
    }
    return null;
  }

  /** A file with commas has no decimal commas, so only a surplus cell suggests one. */
  private @Nullable String findPlainNumber(String text) {
    if (GROUPED_NUMBER.matcher(text).matches()) {
      return text.replace(",", "");
    }
    return table.getSurplusCellCount() > 0 && DECIMAL_COMMA_NUMBER.matcher(text).matches()
        ? text.replace(".", "").replace(',', '.')
        : null;
  }
}
