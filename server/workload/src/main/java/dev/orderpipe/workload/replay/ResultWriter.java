package dev.orderpipe.workload.replay;

import dev.orderpipe.protocol.Reason;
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

  private static final int MAX_DIGITS = 20;

  /** By the code of a reason: its outcome and its name, between commas. */
  private static final byte[][] REASON_FIELDS = new byte[Byte.MAX_VALUE][];

  private static final byte[] DUPLICATE_FIELD = toBytes(",true,");
  private static final byte[] ORIGINAL_FIELD = toBytes(",false,");

  static {
    for (Reason reason : Reason.values()) {
      REASON_FIELDS[reason.code()] = toBytes("," + reason.outcome() + "," + reason + ",");
    }
  }

  private final byte[] digits = new byte[MAX_DIGITS];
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
    Reason reason = answer.getReason();
    lineBytes.clear();
    putNumber(row.rowNumber).put(REASON_FIELDS[reason.code()]);
    putNumber(partition).put((byte) ',');
    if (reason.outcome().isDecision()) {
      putNumber(answer.getSequence());
    }
    lineBytes.put(answer.isDuplicate() ? DUPLICATE_FIELD : ORIGINAL_FIELD);
    putNumber(answer.getTimeNs() / 1000 - row.timeMicros).put((byte) ',');
    putNumber(row.tradingDay).put((byte) '\n');
  }

  private ByteBuffer putNumber(long value) {
    int start = digits.length;
    long rest = Math.abs(value);
    do {
      digits[--start] = (byte) ('0' + rest % 10);
      rest /= 10;
    } while (rest != 0);
    if (value < 0) {
      digits[--start] = '-';
    }
    return lineBytes.put(digits, start, digits.length - start);
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  private void writeLine(ByteBuffer bytes) throws IOException {
    output.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
  }
}
