package dev.orderpipe.workload.replay;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A completely validated request file, held in a temporary file in binary form and in the order of
 * its send times. So the CSV text is parsed once, and never while latency is being measured.
 */
public final class RequestFile implements Closeable {
  private static final int PROGRESS_INTERVAL_ROWS = 4096;

  private final SortedSpool spool = new SortedSpool();
  private final BitSet gatewayIds = new BitSet();
  private long rowCount;

  private RequestFile() throws IOException {}

  /**
   * Reads {@code input} to its end.
   *
   * @param ignoredColumns the names of additional columns that may have values
   * @param hasExactIds whether an ID may look like a number that a spreadsheet has reformatted
   * @param progress periodically receives the number of rows read so far
   * @throws MalformedFileException at the first row that breaks a rule
   */
  public static RequestFile read(
      InputStream input,
      int gatewayCount,
      List<String> ignoredColumns,
      boolean hasExactIds,
      LongConsumer progress)
      throws IOException {
    ParallelRowParser parser =
        new ParallelRowParser(
            new CsvTable(input, Column.OF_REQUESTS, RowParser.REQUIRED_COLUMNS, ignoredColumns),
            ParallelRowParser.CHUNK_LENGTH,
            gatewayCount,
            hasExactIds);
    RequestFile file = new RequestFile();
    try {
      file.spoolRows(parser, progress);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  public long getRowCount() {
    return rowCount;
  }

  int[] getGatewayIds() {
    return gatewayIds.stream().toArray();
  }

  boolean isSortedByTime() {
    return spool.wasAppendedInOrder();
  }

  /** Returns a reader of {@link SpooledRow}s in the order of sending. */
  SpoolReader openReader() throws IOException {
    return spool.openReader();
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }

  private void spoolRows(ParallelRowParser parser, LongConsumer progress) throws IOException {
    parser.parseRows(
        (timeMicros, row) -> {
          int gatewayId = SpooledRow.putRowNumber(row, ++rowCount);
          spool.appendRecord(timeMicros, row);
          gatewayIds.set(gatewayId);
          if (rowCount % PROGRESS_INTERVAL_ROWS == 0) {
            progress.accept(rowCount);
          }
        });
  }
}
