package dev.orderpipe.audit;

import dev.orderpipe.subscriber.FeedEvent;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a header, and one line for each event. */
final class CsvRowWriter implements RowWriter {

  private final SpreadsheetText spreadsheet = new SpreadsheetText();
  private final RowValues row = new RowValues();

  private final CsvWriter writer;

  CsvRowWriter(OutputStream output) throws IOException {
    writer = new CsvWriter(output);
    writer.writeRow(AuditColumn.ALL.toArray());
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
    writer.writeRow(values);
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
