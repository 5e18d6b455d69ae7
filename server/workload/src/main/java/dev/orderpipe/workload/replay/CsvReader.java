package dev.orderpipe.workload.replay;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Splits text into the rows and cells of RFC 4180. Commons CSV reads by the character, which limits
 * the rate of a replay; see journal/load-generator.md.
 */
final class CsvReader {
  /** Bounds the memory that a stray quote takes. */
  private static final int MAX_QUOTED_LENGTH = 1 << 20;

  private static final char QUOTE = '"';

  private final List<String> cells = new ArrayList<>();
  private final BitSet quotedIndexes = new BitSet();
  private final StringBuilder quotedText = new StringBuilder();
  private final BufferedReader input;
  private final char delimiter;
  private final boolean stripsPadding;
  private String line = "";
  private int position;
  private long lineNumber;
  private long rowLineNumber;
  private boolean endsWithinQuotes;

  /** {@code firstLineNumber} is that of the next line of {@code input}. */
  CsvReader(BufferedReader input, long firstLineNumber, char delimiter, boolean stripsPadding) {
    this.input = input;
    this.delimiter = delimiter;
    this.stripsPadding = stripsPadding;
    lineNumber = firstLineNumber - 1;
  }

  /** Returns false at the end of the text. */
  boolean readRow() throws IOException {
    if (!readLine()) {
      return false;
    }
    rowLineNumber = lineNumber;
    cells.clear();
    quotedIndexes.clear();
    for (; position <= line.length(); position++) {
      if (stripsPadding) {
        skipWhitespace();
      }
      cells.add(isAt(QUOTE) ? readQuotedCell() : readPlainCell());
    }
    return true;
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
    return lineNumber;
  }

  /** Returns whether {@link #readRow} has failed only because the text ended. */
  boolean endsWithinQuotes() {
    return endsWithinQuotes;
  }

  BufferedReader getInput() {
    return input;
  }

  /** Returns a reader of {@code text} with the same format. */
  CsvReader createPart(String text, long firstLineNumber) {
    return new CsvReader(
        new BufferedReader(new StringReader(text)), firstLineNumber, delimiter, stripsPadding);
  }

  boolean spansLines() {
    return lineNumber > rowLineNumber;
  }

  private String readPlainCell() {
    int start = position;
    // Cells are too short for the vectorized search of String.indexOf.
    int end = start;
    while (end < line.length() && line.charAt(end) != delimiter) {
      end++;
    }
    position = end;
    String cell = line.substring(start, position);
    return stripsPadding ? cell.strip() : cell;
  }

  private String readQuotedCell() throws IOException {
    quotedIndexes.set(cells.size());
    quotedText.setLength(0);
    readBetweenQuotes();
    while (isAt(QUOTE)) {
      quotedText.append(QUOTE);
      readBetweenQuotes();
    }
    skipWhitespace();
    if (position < line.length() && !isAt(delimiter)) {
      throw new MalformedFileException(rowLineNumber, "a field continues after its closing quote");
    }
    return quotedText.toString();
  }

  /** Appends the text from the current quote to the next one, and moves past that. */
  private void readBetweenQuotes() throws IOException {
    int end = line.indexOf(QUOTE, ++position);
    for (; end < 0; end = line.indexOf(QUOTE)) {
      quotedText.append(line, position, line.length()).append('\n');
      boolean isTooLong = quotedText.length() > MAX_QUOTED_LENGTH;
      if (isTooLong || !readLine()) {
        endsWithinQuotes = !isTooLong;
        throw new MalformedFileException(rowLineNumber, "a quoted field lacks its closing quote");
      }
    }
    quotedText.append(line, position, end);
    position = end + 1;
  }

  private void skipWhitespace() {
    while (position < line.length()
        && !isAt(delimiter)
        && Character.isWhitespace(line.charAt(position))) {
      position++;
    }
  }

  private boolean isAt(char character) {
    return position < line.length() && line.charAt(position) == character;
  }

  private boolean readLine() throws IOException {
    String next = input.readLine();
    if (next == null) {
      return false;
    }
    line = next;
    position = 0;
    lineNumber++;
    return true;
  }
}
