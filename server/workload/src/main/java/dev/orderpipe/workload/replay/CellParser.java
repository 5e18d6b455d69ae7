package dev.orderpipe.workload.replay;

import dev.orderpipe.protocol.FieldRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** The cells of a {@link CsvTable}'s current row, without a spreadsheet's formatting. */
final class CellParser implements FieldSource {
  private static final Pattern ZERO_DECIMALS = Pattern.compile("\\.0{1,2}$");
  private static final Pattern DIGIT_GROUP =
      Pattern.compile("[+-]?(0*[1-9][0-9]{0,2}|00+)[.,][0-9]{3}");

  /** A single comma without a decimal point could be a decimal comma. */
  private static final Pattern GROUPED_BY_COMMAS =
      Pattern.compile("-?[1-9][0-9]{0,2}(,[0-9]{3}){1,6}(,[0-9]{3}|\\.[0-9]+)");

  private static final Pattern GROUPED_BY_POINTS =
      Pattern.compile("-?[1-9][0-9]{0,2}(\\.[0-9]{3}){1,6}(,[0-9]+)?");

  private static final Pattern SCIENTIFIC =
      Pattern.compile("[+-]?[0-9]{1,20}(\\.[0-9]{0,20})?[eE][+-]?[0-9]{1,3}");

  /** As in 1E+11, 1.23457E11, 1234.0 or 1,234. A hexadecimal ID has no plus sign or point. */
  private static final Pattern REFORMATTED_INTEGER =
      Pattern.compile(
          "[1-9]([.,][0-9]+)?[eE]\\+[0-9]{1,3}|[1-9][.,][0-9]+[eE][0-9]{1,3}|[0-9]+[.,]00?"
              + "|[1-9][0-9]{0,2}(([,' ][0-9]{3})+|(\\.[0-9]{3}){2,}|(,[0-9]{2})+,[0-9]{3})"
              + "([.,]00?)?");

  private static final Pattern NUMBER_LIKE =
      Pattern.compile("[+-]?[0-9.,' ]*([0-9][eE][+-]?[0-9]+)?");

  private static final String NUMBER_PUNCTUATION = "+.,' ";
  private static final int CENT_DECIMALS = 2;

  /** No number of this many digits overflows a {@code long}. */
  private static final int MAX_SAFE_DIGITS = 18;

  private static final BigInteger TWO_ZEROS = BigInteger.valueOf(100);

  private final CsvTable table;
  private final boolean hasExactIds;

  CellParser(CsvTable table, boolean hasExactIds) {
    this.table = table;
    this.hasExactIds = hasExactIds;
  }

  @Override
  public String getText(Column column) {
    String cell = table.getCell(column);
    for (int index = 0; index < cell.length(); index++) {
      if (!isVisibleAscii(cell.charAt(index))) {
        return cell.replace('\u00a0', ' ').strip();
      }
    }
    return cell;
  }

  @Override
  public boolean isBlank(Column column) {
    String cell = table.getCell(column);
    return cell.isEmpty() || (!isVisibleAscii(cell.charAt(0)) && getText(column).isEmpty());
  }

  /** Spaces are printable, so they are part of an ID. */
  @Override
  public String parseId(Column column) throws MalformedFileException {
    String id = table.getCell(column);
    if (!FieldRules.isValidId(id)) {
      throw createRuleError(column, FieldRules.ID_RULE);
    }
    if (!hasExactIds && isReformattedInteger(id.strip())) {
      throw table.createError(
          column,
          "'"
              + id
              + "' may be a number that a spreadsheet has changed. Format the column as text and"
              + " enter the IDs again, or pass --exact-ids if they are right");
    }
    if (!hasExactIds && id.startsWith("'")) {
      throw table.createError(
          column,
          id
              + " starts with an apostrophe, which an export may have added. Remove it, or pass"
              + " --exact-ids if it is part of the ID");
    }
    return id;
  }

  @Override
  public long parseInteger(Column column, long min, long max) throws MalformedFileException {
    String text = table.getCell(column);
    long value;
    try {
      value =
          hasOnlyDigits(text) && text.length() <= MAX_SAFE_DIGITS
              ? parseDigits(text)
              : Long.parseLong(
                  ZERO_DECIMALS
                      .matcher(getPlainNumber(column, /* decimalCount= */ 0))
                      .replaceFirst(""));
    } catch (NumberFormatException _) {
      throw createRuleError(column, "a 64-bit integer without digit grouping");
    }
    if (value < min || value > max) {
      throw createRuleError(column, "between " + min + " and " + max);
    }
    return value;
  }

  /** With exact IDs, a cell that looks like a number and is no integer, such as 1E5, is a name. */
  @Override
  public String getAccount() throws MalformedFileException {
    String text = getText(Column.ACCOUNT);
    if (hasOnlyDigits(text)
        || (!text.isEmpty() && text.charAt(0) > '9')
        || !NUMBER_LIKE.matcher(text).matches()) {
      return text;
    }
    try {
      return Long.toString(parseInteger(Column.ACCOUNT, Long.MIN_VALUE, Long.MAX_VALUE));
    } catch (MalformedFileException e) {
      if (hasExactIds) {
        return text;
      }
      throw e;
    }
  }

  @Override
  public String getNumber(Column column, int decimalCount) throws MalformedFileException {
    if (table.mayGroupDigitsByPoint() && DIGIT_GROUP.matcher(getText(column)).matches()) {
      throw table.createError(
          column,
          "'"
              + getText(column)
              + "' is ambiguous in a file with semicolons or tabs; write four decimals, or no"
              + " thousands separator");
    }
    return getPlainNumber(column, decimalCount);
  }

  @Override
  public MalformedFileException createError(Column column, String cause) {
    return table.createError(
        column,
        table.hasColumn(column) ? cause : "the row needs this column, but the header lacks it");
  }

  @Override
  public MalformedFileException createRuleError(Column column, String rule) {
    return createError(column, "must be " + rule + ", but is '" + table.getCell(column) + "'");
  }

  private static boolean isVisibleAscii(char character) {
    return character > ' ' && character <= '~';
  }

  private static boolean hasOnlyDigits(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return !text.isEmpty();
  }

  private static long parseDigits(String digits) {
    long value = 0;
    for (int index = 0; index < digits.length(); index++) {
      value = 10 * value + (digits.charAt(index) - '0');
    }
    return value;
  }

  private boolean isReformattedInteger(String id) {
    if (id.isEmpty() || id.charAt(0) > '9') {
      return false;
    }
    for (int i = 0; i < NUMBER_PUNCTUATION.length(); i++) {
      if (id.indexOf(NUMBER_PUNCTUATION.charAt(i)) > 0) {
        return REFORMATTED_INTEGER.matcher(id).matches()
            || (table.mayGroupDigitsByPoint() && GROUPED_BY_POINTS.matcher(id).matches());
      }
    }
    return false;
  }

  /** Returns the cell with a decimal point instead of a comma, and without grouping or exponent. */
  private String getPlainNumber(Column column, int decimalCount) throws MalformedFileException {
    String text = getText(column);
    if (hasOnlyDigits(text)) {
      return text;
    }
    if (text.contains(",") && GROUPED_BY_COMMAS.matcher(text).matches()) {
      return text.replace(",", "");
    }
    if (table.allowsDecimalComma()
        && text.contains(",")
        && GROUPED_BY_POINTS.matcher(text).matches()) {
      text = text.replace(".", "");
    }
    if (table.allowsDecimalComma() && !text.contains(".")) {
      text = text.replace(',', '.');
    }
    if ((text.indexOf('E') < 0 && text.indexOf('e') < 0) || !SCIENTIFIC.matcher(text).matches()) {
      return text;
    }
    BigDecimal written = new BigDecimal(text);
    if (!showsAllDigits(written, decimalCount)) {
      throw createRuleError(
          column, "written with all its digits, which a spreadsheet may round off");
    }
    return written.stripTrailingZeros().toPlainString();
  }

  /**
   * An exponent hides rounding, unless the digits reach the last decimal, or the cents and end in
   * 00.
   */
  private static boolean showsAllDigits(BigDecimal written, int decimalCount) {
    return written.scale() >= decimalCount
        || (written.scale() >= CENT_DECIMALS
            && written.unscaledValue().mod(TWO_ZEROS).signum() == 0);
  }
}
