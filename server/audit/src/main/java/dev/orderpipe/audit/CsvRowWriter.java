package dev.orderpipe.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.subscriber.FeedEvent;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVPrinter;

/** Writes a header, and one line for each event. */
final class CsvRowWriter implements RowWriter {

  /** Text that a spreadsheet may read as a formula, a number, a date or a truth value. */
  private static final Pattern CONVERTIBLE_TEXT =
      Pattern.compile(
          "(?is)\\P{L}.*|true|false|"
              + "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-./, \\d]+");

  private final CSVPrinter printer;

  CsvRowWriter(OutputStream output) throws IOException {
    printer = Exports.CSV_FORMAT.print(new BufferedWriter(new OutputStreamWriter(output, UTF_8)));
    printer.printRecord(AuditColumn.ALL);
  }

  @Override
  public void writeRow(FeedEvent event) throws IOException {
    for (AuditColumn column : AuditColumn.ALL) {
      Object value = column.getValue(event);
      printer.print(column.isFreeText() && value != null ? protectText(value.toString()) : value);
    }
    printer.println();
  }

  @Override
  public void flush() throws IOException {
    printer.flush();
  }

  @Override
  public void close() throws IOException {
    printer.close();
  }

  /** Text that starts with an apostrophe gets one too, so removing the first restores any text. */
  private static String protectText(String text) {
    return CONVERTIBLE_TEXT.matcher(text).matches() ? "'" + text : text;
  }
}
