package dev.orderpipe.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.subscriber.FeedEvent;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes a header, and one line for each event. */
final class CsvRowWriter implements RowWriter {

  /** The start of a text that a spreadsheet may read as a formula, number, date or truth value. */
  private static final Pattern CONVERTIBLE_TEXT =
      Pattern.compile(
          "(?i)\\P{L}|(?:true|false|"
              + "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-./, \\d]+)\\z");

  private final Matcher convertibleText = CONVERTIBLE_TEXT.matcher("");
  private final RowValues row = new RowValues();

  /** A writer takes a lock for each of a row's many small writes. */
  private final StringBuilder line = new StringBuilder();

  private final Writer writer;

  CsvRowWriter(OutputStream output) throws IOException {
    writer = new BufferedWriter(new OutputStreamWriter(output, UTF_8));
    Exports.CSV_FORMAT.printRecord(writer, AuditColumn.ALL.toArray());
  }

  @Override
  public void writeRow(FeedEvent event) throws IOException {
    @Nullable Object[] values = row.computeValues(event);
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof String text && AuditColumn.ALL.get(index).isFreeText()) {
        values[index] = protectText(text);
      }
    }
    line.setLength(0);
    Exports.CSV_FORMAT.printRecord(line, values);
    writer.append(line);
  }

  @Override
  public void flush() throws IOException {
    writer.flush();
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  /** Text that starts with an apostrophe gets one too, so removing the first restores any text. */
  private String protectText(String text) {
    return convertibleText.reset(text).lookingAt() ? "'" + text : text;
  }
}
