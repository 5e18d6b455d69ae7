package dev.orderpipe.workload.replay;

import dev.orderpipe.workload.history.Answer;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Writes a result file in row order, without allocating per row. No field ever needs quotes. */
final class ResultWriter implements Closeable {
  private static final String HEADER =
      "row,outcome,reason,partition,sequence,duplicate,latency_us,trading_day\n";
  private static final int BUFFER_BYTES = 64 << 10;

  private final StringBuilder line = new StringBuilder();
  private final ByteBuffer lineBytes = ByteBuffer.allocate(SortedSpool.MAX_RECORD_BYTES);
  private final OutputStream output;

  /** Restores the row order; null if the results arrive in it. */
  private final @Nullable SortedSpool spool;

  ResultWriter(OutputStream output, boolean arriveInRowOrder) throws IOException {
    this.output = new BufferedOutputStream(output, BUFFER_BYTES);
    this.output.write(HEADER.getBytes(StandardCharsets.US_ASCII));
    spool = arriveInRowOrder ? null : new SortedSpool();
  }

  void writeResult(RequestRow row, int partition, Answer answer) throws IOException {
    formatLine(row, partition, answer);
    lineBytes.clear();
    for (int index = 0; index < line.length(); index++) {
      lineBytes.put((byte) line.charAt(index));
    }
    if (spool == null) {
      writeLine(lineBytes.flip());
    } else {
      spool.appendRecord(row.rowNumber, lineBytes.flip());
    }
  }

  void flush() throws IOException {
    output.flush();
  }

  /** Writes what is held back, and leaves the stream open. */
  @Override
  public void close() throws IOException {
    if (spool != null) {
      try (spool) {
        SpoolReader lines = spool.openReader();
        while (lines.hasNext()) {
          writeLine(lines.readNext());
        }
      }
    }
    flush();
  }

  private void formatLine(RequestRow row, int partition, Answer answer) {
    line.setLength(0);
    line.append(row.rowNumber).append(',');
    line.append(answer.getReason().outcome()).append(',');
    line.append(answer.getReason()).append(',');
    line.append(partition).append(',');
    if (answer.getReason().outcome().isDecision()) {
      line.append(answer.getSequence());
    }
    line.append(',').append(answer.isDuplicate());
    line.append(',').append(answer.getTimeNs() / 1000 - row.timeMicros);
    line.append(',').append(row.tradingDay).append('\n');
  }

  private void writeLine(ByteBuffer bytes) throws IOException {
    output.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
  }
}
