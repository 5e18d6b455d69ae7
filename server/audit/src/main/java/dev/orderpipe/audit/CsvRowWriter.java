package dev.orderpipe.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.subscriber.FeedEvent;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import org.jspecify.annotations.Nullable;

/** Writes a header, and one line for each event. */
final class CsvRowWriter implements RowWriter {

  private final SpreadsheetText spreadsheet = new SpreadsheetText();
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
        values[index] = spreadsheet.protectText(text);
      } else if (values[index] instanceof String name
          && AuditColumn.ALL.get(index) == AuditColumn.ACCOUNT) {
        values[index] = spreadsheet.protectAccountName(name);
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
}
