package dev.orderpipe.workload.replay;

import java.io.IOException;

/** The texts of one request or instrument: the cells of a row, or the options of a command. */
public interface FieldSource {
  /** Returns "" for an absent field. */
  String getText(Column column);

  String parseId(Column column) throws IOException;

  /** Returns the text of a number or a name. */
  String getAccount() throws IOException;

  /** Returns a plain decimal number, whose source must show {@code decimalCount} decimals. */
  String getNumber(Column column, int decimalCount) throws IOException;

  long parseInteger(Column column, long min, long max) throws IOException;

  IOException createError(Column column, String cause);

  default boolean isBlank(Column column) {
    return getText(column).isEmpty();
  }

  default IOException createRuleError(Column column, String rule) {
    return createError(column, "must be " + rule + ", but is '" + getText(column) + "'");
  }
}
