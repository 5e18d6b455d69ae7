package dev.orderpipe.workload.replay;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** A cursor over the rows of a text, which FastCSV parses. */
final class CsvReader {
  /** {@code stripsPadding} removes the spaces around each cell. */
  record Format(char delimiter, boolean stripsPadding) {}

  /** Bounds the memory that a stray quote takes. */
  private static final int MAX_QUOTED_LENGTH = 1 << 20;

  /**
   * FastCSV accepts a quoted field without its closing quote at the end of the text. So this
   * noncharacter is appended as a last line, which such a field includes.
   */
  private static final String END_MARK = "\uffff";

  private final List<String> cells = new ArrayList<>();
  private final BitSet quotedIndexes = new BitSet();
  private final Iterator<CsvRecord> rows;
  private final boolean stripsPadding;
  private long rowLineNumber;
  private long nextLineNumber;
  private boolean endsWithinQuotes;

  CsvReader(String text, long firstLineNumber, Format format) {
    stripsPadding = format.stripsPadding;
    nextLineNumber = firstLineNumber;
    boolean endsLine = text.isEmpty() || text.endsWith("\n") || text.endsWith("\r");
    rows =
        de.siegmar.fastcsv.reader.CsvReader.builder()
            .fieldSeparator(format.delimiter)
            .trimWhitespacesAroundQuotes(stripsPadding)
            .skipEmptyLines(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .build(
                CsvRecordHandler.of(handler -> handler.fieldModifier(new CellCollector())),
                text + (endsLine ? "" : "\n") + END_MARK)
            .iterator();
  }

  /** Returns false at the end of the text, after which it must not be called again. */
  boolean readRow() throws MalformedFileException {
    rowLineNumber = nextLineNumber;
    cells.clear();
    quotedIndexes.clear();
    try {
      rows.next();
      if (cells.isEmpty()) {
        cells.add("");
      }
      if (!cells.getLast().endsWith(END_MARK)) {
        nextLineNumber++;
        return true;
      } else if (rows.hasNext()) {
        throw new MalformedFileException(rowLineNumber, "the row has the character U+FFFF");
      }
    } catch (CsvParseException e) {
      throw new MalformedFileException(rowLineNumber, describeError(e));
    }
    if (!quotedIndexes.isEmpty()) {
      endsWithinQuotes = cells.getLast().length() <= MAX_QUOTED_LENGTH;
      throw new MalformedFileException(rowLineNumber, "a quoted field lacks its closing quote");
    }
    return false;
  }

  /** Returns the cells of the current row, in a reused list. */
  List<String> getCells() {
    return cells;
  }

  boolean isQuoted(int cellIndex) {
    return quotedIndexes.get(cellIndex);
  }

  /** Returns the line on which the current row starts. */
  long getRowLineNumber() {
    return rowLineNumber;
  }

  /** Returns the last line that was read. */
  long getLineNumber() {
    return nextLineNumber - 1;
  }

  /** Returns whether {@link #readRow} has failed only because the text ended. */
  boolean endsWithinQuotes() {
    return endsWithinQuotes;
  }

  boolean spansLines() {
    return getLineNumber() > rowLineNumber;
  }

  private static String describeError(CsvParseException error) {
    String cause = String.valueOf(error.getCause() == null ? error : error.getCause().getMessage());
    return cause.contains("closing quote") ? "a field continues after its closing quote" : cause;
  }

  private final class CellCollector implements FieldModifier {
    @Override
    public String modify(long lineNumber, int index, boolean isQuoted, String text) {
      if (isQuoted) {
        quotedIndexes.set(index);
        String cell = text.replace("\r\n", "\n").replace('\r', '\n');
        nextLineNumber += cell.length() - cell.replace("\n", "").length();
        cells.add(cell);
      } else {
        cells.add(stripsPadding ? text.strip() : text);
      }
      return text;
    }
  }
}
