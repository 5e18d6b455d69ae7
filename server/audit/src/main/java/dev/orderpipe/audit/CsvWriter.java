package dev.orderpipe.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes RFC 4180 rows in UTF-8, each ending with a line feed. Commons CSV took most of an export's
 * time; see journal/broker-interfaces.md.
 */
public final class CsvWriter implements Closeable, Flushable {
  private static final int FLUSH_LENGTH = 1 << 16;

  private final StringBuilder text = new StringBuilder();
  private final OutputStream output;

  public CsvWriter(OutputStream output) {
    this.output = output;
  }

  /** A null cell is empty. Any other than a {@link String} must need no quotes. */
  public void writeRow(@Nullable Object... cells) throws IOException {
    for (Object cell : cells) {
      if (cell instanceof String string) {
        appendText(string);
      } else if (cell instanceof Long number) {
        text.append(number.longValue());
      } else if (cell != null) {
        text.append(cell);
      }
      text.append(',');
    }
    text.setCharAt(text.length() - 1, '\n');
    if (text.length() >= FLUSH_LENGTH) {
      flush();
    }
  }

  @Override
  public void flush() throws IOException {
    byte[] bytes = text.toString().getBytes(UTF_8);
    text.setLength(0);
    output.write(bytes);
    output.flush();
  }

  @Override
  public void close() throws IOException {
    try (output) {
      flush();
    }
  }

  private void appendText(String cell) {
    if (needsQuotes(cell)) {
      text.append('"').append(cell.replace("\"", "\"\"")).append('"');
    } else {
      text.append(cell);
    }
  }

  /** Some readers trim a cell, or take a leading number sign for a comment. */
  private static boolean needsQuotes(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      if (character <= ','
          && (character == ',' || character == '"' || character == '\n' || character == '\r')) {
        return true;
      }
    }
    return !cell.isEmpty() && (cell.charAt(0) <= '#' || cell.charAt(cell.length() - 1) <= ' ');
  }
}
