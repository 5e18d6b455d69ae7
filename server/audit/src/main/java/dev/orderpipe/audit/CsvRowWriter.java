package dev.orderpipe.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.subscriber.FeedEvent;
import java.io.BufferedOutputStream;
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
    writer =
        new BufferedWriter(
            new OutputStreamWriter(new BufferedOutputStream(output, 1 << 16), UTF_8));
    Exports.CSV_FORMAT.printRecord(writer, AuditColumn.ALL.toArray());
  }

  @Override
  public void writeRow(FeedEvent event) throws IOException {
    @Nullable Object[] values = row.computeValues(event);
    line.setLength(0);
    for (int index = 0; index < values.length; index++) {
      switch (values[index]) {
        case null -> {}
        case Long number -> line.append(number.longValue());
        case String text -> appendText(AuditColumn.ALL.get(index), text);
        case Object other -> line.append(other);
      }
      line.append(index == values.length - 1 ? '\n' : ',');
    }
    writer.append(line);
  }

  /** Commons CSV takes a third of an export's time, so it gets only texts that may need quotes. */
  private void appendText(AuditColumn column, String text) throws IOException {
    String cell =
        column.isFreeText()
            ? spreadsheet.protectText(text)
            : column == AuditColumn.ACCOUNT ? spreadsheet.protectAccountName(text) : text;
    for (int index = 0; index < cell.length(); index++) {
      if (cell.charAt(index) <= '#' || cell.charAt(index) == ',') {
        Exports.CSV_FORMAT.print(cell, line, /* newRecord= */ true);
        return;
      }
    }
    line.append(cell);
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
