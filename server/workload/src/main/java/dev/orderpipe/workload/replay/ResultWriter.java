package dev.orderpipe.workload.replay;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.history.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.agrona.AsciiEncoding;
import org.jspecify.annotations.Nullable;

/** Writes a result file in row order, without allocating per row. No field ever needs quotes. */
final class ResultWriter implements Closeable {
  private static final String HEADER =
      "row,outcome,reason,partition,sequence,duplicate,latency_us,trading_day\n";
  private static final int BUFFER_BYTES = 64 << 10;

  /** By the code of a reason: its outcome and its name, between commas. */
  private static final byte[][] REASON_FIELDS = new byte[Byte.MAX_VALUE][];

  private static final byte[] DUPLICATE_FIELD = toBytes(",true,");
  private static final byte[] ORIGINAL_FIELD = toBytes(",false,");

  static {
    for (Reason reason : Reason.values()) {
      REASON_FIELDS[reason.code()] = toBytes("," + reason.outcome() + "," + reason + ",");
    }
  }

  private final byte[] lines = new byte[BUFFER_BYTES + SortedSpool.MAX_RECORD_BYTES];
  private final ByteBuffer lineView = ByteBuffer.wrap(lines);
  private final OutputStream output;

  /** Restores the row order; null if the results arrive in it. */
  private final @Nullable SortedSpool spool;

  /** The bytes of {@link #lines} that wait for the output. */
  private int length;

  ResultWriter(OutputStream output, boolean arriveInRowOrder) throws IOException {
    this.output = output;
    length = putBytes(toBytes(HEADER), 0);
    spool = arriveInRowOrder ? null : new SortedSpool();
  }

  void writeResult(SpooledRow row, int partition, Answer answer) throws IOException {
    int end = formatLine(row, partition, answer);
    if (spool == null) {
      advanceTo(end);
    } else {
      spool.appendRecord(row.rowNumber, lineView.limit(end).position(length));
    }
  }

  void flush() throws IOException {
    output.write(lines, 0, length);
    length = 0;
    output.flush();
  }

  /** Writes what is held back, and leaves the stream open. */
  @Override
  public void close() throws IOException {
    if (spool != null) {
      try (spool) {
        SpoolReader sorted = spool.openReader();
        while (sorted.hasNext()) {
          ByteBuffer line = sorted.readNext();
          line.get(0, lines, length, line.limit());
          advanceTo(length + line.limit());
        }
      }
    }
    flush();
  }

  /** Writes the line at {@link #length}, and returns its end. */
  private int formatLine(SpooledRow row, int partition, Answer answer) {
    Reason reason = answer.getReason();
    int offset = putBytes(REASON_FIELDS[reason.code()], putNumber(row.rowNumber, length));
    offset = putNumber(partition, offset);
    lines[offset++] = ',';
    if (reason.outcome().isDecision()) {
      offset = putNumber(answer.getSequence(), offset);
    }
    offset = putBytes(answer.isDuplicate() ? DUPLICATE_FIELD : ORIGINAL_FIELD, offset);
    offset = putNumber(answer.getTimeNs() / 1000 - row.timeMicros, offset);
    lines[offset++] = ',';
    offset = putNumber(row.tradingDay, offset);
    lines[offset] = '\n';
    return offset + 1;
  }

  private int putNumber(long value, int offset) {
    int start = offset;
    if (value < 0) {
      lines[start++] = '-';
    }
    long rest = Math.abs(value);
    int end = start + AsciiEncoding.digitCount(rest);
    int index = end;
    for (; rest >= 100; rest /= 100) {
      int pair = (int) (rest % 100);
      lines[--index] = (byte) ('0' + pair % 10);
      lines[--index] = (byte) ('0' + pair / 10);
    }
    lines[index - 1] = (byte) ('0' + rest % 10);
    lines[start] = (byte) ('0' + (rest < 10 ? rest : rest / 10));
    return end;
  }

  private int putBytes(byte[] field, int offset) {
    System.arraycopy(field, 0, lines, offset, field.length);
    return offset + field.length;
  }

  private void advanceTo(int end) throws IOException {
    length = end;
    if (length > BUFFER_BYTES) {
      flush();
    }
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
