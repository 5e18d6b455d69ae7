package dev.orderpipe.workload.replay;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A cursor over the non-empty rows of a CSV file, as a spreadsheet may have saved it. */
@SuppressWarnings("EnumOrdinal") // The ordinal only indexes an array in memory.
final class CsvTable {
  private static final List<String> INFORMATIONAL_COLUMNS =
      List.of("note", "notes", "comment", "comments", "remark", "remarks", "memo", "description");
  private static final int ABSENT = Integer.MAX_VALUE / 2;
  private static final int READ_BUFFER_BYTES = 256 << 10;
  private static final char BYTE_ORDER_MARK = '\ufeff';
  private static final Pattern DELIMITER = Pattern.compile("[,;\t]");
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*\"");

  /** A title may name a column or two, as in "Account,17". */
  private static final int MIN_HEADER_NAMES = 3;

  /** By a column's ordinal. An absent one has an index that no row reaches. */
  private final int[] cellIndexes;

  /** These columns must be empty: a value, such as a multiplier, may change a row's meaning. */
  private final Map<Integer, String> unknownNamesByIndex = new TreeMap<>();

  private final BitSet knownIndexes = new BitSet();
  private final List<Column> knownColumns;
  private final List<Column> requiredColumns;
  private final BufferedReader unreadText;
  private final CsvReader.Format format;
  private final CsvReader rows;
  private final char delimiter;
  private final int columnCount;
  private final List<String> cells;
  private long lineNumber;

  /**
   * Reads the header, which follows any empty rows and titles, and determines the delimiter. The
   * rows are in {@link #readBody} or {@link #createPart}.
   */
  CsvTable(
      InputStream input,
      List<Column> knownColumns,
      List<Column> requiredColumns,
      List<String> ignoredColumns)
      throws IOException {
    cellIndexes = new int[Column.values().length];
    Arrays.fill(cellIndexes, ABSENT);
    this.knownColumns = knownColumns;
    this.requiredColumns = requiredColumns;
    unreadText = decodeText(input);
    String header = readHeaderLine(unreadText);

    String maskedHeader = maskQuotedText(header);
    delimiter =
        Stream.of(',', ';', '\t')
            .max(Comparator.comparingLong(candidate -> countCharacter(maskedHeader, candidate)))
            .orElseThrow();
    // Spaces belong to an ID, unless the header shows that they only pad the fields.
    boolean isPadded =
        maskedHeader.contains(delimiter + " ") || maskedHeader.contains(" " + delimiter);
    format = new CsvReader.Format(delimiter, isPadded);
    rows = new CsvReader(header, lineNumber, format);
    rows.readRow();
    cells = rows.getCells();
    columnCount = mapColumns(cells, ignoredColumns);
  }

  private CsvTable(CsvTable header, CsvReader rows) {
    this.rows = rows;
    unreadText = header.unreadText;
    format = header.format;
    cellIndexes = header.cellIndexes;
    unknownNamesByIndex.putAll(header.unknownNamesByIndex);
    knownIndexes.or(header.knownIndexes);
    knownColumns = header.knownColumns;
    requiredColumns = header.requiredColumns;
    delimiter = header.delimiter;
    columnCount = header.columnCount;
    cells = rows.getCells();
  }

  /** Returns a cursor over {@code text}, which is a part of this file. Thread-safe. */
  CsvTable createPart(String text, long firstLineNumber) {
    return new CsvTable(this, new CsvReader(text, firstLineNumber, format));
  }

  /** Returns a cursor over all rows after the header. */
  CsvTable readBody() throws IOException {
    return createPart(unreadText.readAllAsString(), getLineNumber() + 1);
  }

  /** Returns the text after the header. */
  Reader getInput() {
    return unreadText;
  }

  /** Returns the last line that was read. */
  long getLineNumber() {
    return rows.getLineNumber();
  }

  /** See {@link CsvReader#endsWithinQuotes}. */
  boolean endsWithinQuotes() {
    return rows.endsWithinQuotes();
  }

  /** Returns false at the end of the file. */
  boolean moveToNextRow() throws IOException {
    do {
      if (!rows.readRow()) {
        return false;
      }
      lineNumber = rows.getRowLineNumber();
    } while (isBlankFrom(0));
    if (!isBlankFrom(columnCount)) {
      throw new MalformedFileException(
          lineNumber, "the row has " + cells.size() + " fields, but the header has " + columnCount);
    }
    if (rows.spansLines()) {
      checkCellsHideNoRequest();
    }
    checkUnknownColumnsAreEmpty();
    return true;
  }

  /** Returns the cell as it is, or an empty string if the file or the row lacks it. */
  String getCell(Column column) {
    int index = getIndex(column);
    return index >= cells.size() ? "" : cells.get(index);
  }

  boolean hasColumn(Column column) {
    return getIndex(column) != ABSENT;
  }

  boolean hasSurplusCell() {
    return cells.size() > columnCount;
  }

  /**
   * Returns whether no request field comes from the cell {@code offset} cells after {@code column}.
   */
  boolean isIgnored(Column column, int offset) {
    return !knownIndexes.get(getIndex(column) + offset);
  }

  /**
   * Returns the cell {@code offset} cells after that of {@code column} if it can be a part of a
   * value with commas, and otherwise an empty string.
   */
  String getUnquotedPart(Column column, int offset) {
    int index = getIndex(column) + offset;
    return delimiter != ',' || index >= cells.size() || rows.isQuoted(index)
        ? ""
        : cells.get(index);
  }

  /**
   * Runs {@code test} while {@code text} replaces {@code cellCount} cells from {@code column} on.
   */
  boolean testJoinedRow(Column column, int cellCount, String text, BooleanSupplier test) {
    int index = getIndex(column);
    List<String> originalCells = List.copyOf(cells);
    cells.subList(index + 1, index + cellCount).clear();
    cells.set(index, text);
    boolean result = test.getAsBoolean();
    cells.clear();
    cells.addAll(originalCells);
    return result;
  }

  /** Spreadsheets separate fields by semicolons in the locales that write a decimal comma. */
  boolean allowsDecimalComma() {
    return delimiter == ';';
  }

  /** The locales that group digits by a point do not separate fields by commas. */
  boolean mayGroupDigitsByPoint() {
    return delimiter != ',';
  }

  MalformedFileException createError(Column column, String cause) {
    return new MalformedFileException(lineNumber, column, cause);
  }

  private int getIndex(Column column) {
    return cellIndexes[column.ordinal()];
  }

  private static BufferedReader decodeText(InputStream input) throws IOException {
    InputStream stream = new BufferedInputStream(input, READ_BUFFER_BYTES);
    stream.mark(2);
    int firstBytes = (stream.read() << Byte.SIZE) | stream.read();
    stream.reset();
    boolean isUtf16 =
        firstBytes == BYTE_ORDER_MARK || firstBytes == Character.reverseBytes(BYTE_ORDER_MARK);
    BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                stream, isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8));
    reader.mark(1);
    if (reader.read() != BYTE_ORDER_MARK) {
      reader.reset();
    }
    return reader;
  }

  /** A short row of column names is a title if a header follows, and otherwise a wrong header. */
  private String readHeaderLine(BufferedReader reader) throws IOException {
    String shortHeader = null;
    long shortHeaderLineNumber = 0;
    while (true) {
      lineNumber++;
      String line = reader.readLine();
      if (line == null && shortHeader != null) {
        lineNumber = shortHeaderLineNumber;
        return shortHeader;
      } else if (line == null) {
        throw new MalformedFileException(
            lineNumber, "the file is empty, or lacks a header with the columns " + requiredColumns);
      }
      boolean namesColumns =
          splitCells(line).filter(cell -> findColumn(cell).isPresent()).count()
              >= Math.min(MIN_HEADER_NAMES, requiredColumns.size());
      boolean isShort =
          splitCells(maskQuotedText(line.replace("\"\"", ""))).count() < requiredColumns.size();
      if (namesColumns && isShort) {
        shortHeader = line;
        shortHeaderLineNumber = lineNumber;
      } else if (namesColumns) {
        return line;
      } else if (!isShort) {
        // Skipping such a row could omit a request.
        throw new MalformedFileException(
            lineNumber,
            "the row has too many cells for a title, but is no header with the columns "
                + requiredColumns);
      }
    }
  }

  /** Returns the non-empty cells of {@code line}, whose delimiter is not yet known. */
  private static Stream<String> splitCells(String line) {
    return DELIMITER.splitAsStream(line.replace("\"", "")).filter(cell -> !cell.isBlank());
  }

  private static String maskQuotedText(String line) {
    return QUOTED_TEXT.matcher(line).replaceAll("x");
  }

  private static long countCharacter(String text, char character) {
    return text.chars().filter(code -> code == character).count();
  }

  /** Finds the known columns, and returns the number of all columns. */
  private int mapColumns(List<String> names, List<String> ignoredColumns)
      throws MalformedFileException {
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index).strip();
      Optional<Column> column =
          findColumn(name)
              .filter(known -> !known.isIgnorable() || !containsName(ignoredColumns, name));
      if (column.isEmpty()
          && !containsName(ignoredColumns, name)
          && !containsName(INFORMATIONAL_COLUMNS, name)) {
        unknownNamesByIndex.put(index, name);
      }
      if (column.isPresent()) {
        if (hasColumn(column.get())) {
          throw createError(column.get(), "the header has this column twice");
        }
        cellIndexes[column.get().ordinal()] = index;
        knownIndexes.set(index);
      }
    }
    for (Column column : requiredColumns) {
      if (!hasColumn(column)) {
        throw createError(column, "missing; the header needs the columns " + requiredColumns);
      }
    }

    return names.size();
  }

  /** Two stray quotes, such as ditto marks, make one field of the rows between them. */
  private void checkCellsHideNoRequest() throws MalformedFileException {
    if (cells.stream().flatMap(cell -> cell.lines().skip(1)).anyMatch(this::mayBeRow)) {
      throw new MalformedFileException(
          lineNumber, "a quoted field contains a line that may be a request; remove stray quotes");
    }
  }

  private boolean mayBeRow(String line) {
    String[] fields = line.split(String.valueOf(delimiter), -1);
    return fields.length >= requiredColumns.size()
        && matchesField(fields, Column.GATEWAY, "[0-9]+")
        && matchesField(fields, Column.TYPE, "[A-Za-z_ -]+");
  }

  private boolean matchesField(String[] fields, Column column, String pattern) {
    int index = getIndex(column);
    return index == ABSENT || (index < fields.length && fields[index].strip().matches(pattern));
  }

  private Optional<Column> findColumn(String header) {
    return knownColumns.stream()
        .filter(known -> Column.isSameName(known.name(), header))
        .findFirst();
  }

  private void checkUnknownColumnsAreEmpty() throws MalformedFileException {
    for (Map.Entry<Integer, String> unknown : unknownNamesByIndex.entrySet()) {
      int index = unknown.getKey();
      if (index < cells.size() && !cells.get(index).isBlank()) {
        throw new MalformedFileException(
            lineNumber,
            ("column %d has the unknown name '%s' and the value '%s'. If that does not change the"
                    + " request, remove the column or name it in --ignore-columns")
                .formatted(index + 1, unknown.getValue(), cells.get(index)));
      }
    }
  }

  private static boolean containsName(List<String> names, String name) {
    return names.stream().anyMatch(candidate -> Column.isSameName(candidate, name));
  }

  private boolean isBlankFrom(int firstIndex) {
    for (int index = firstIndex; index < cells.size(); index++) {
      if (!cells.get(index).isBlank()) {
        return false;
      }
    }
    return true;
  }
}
