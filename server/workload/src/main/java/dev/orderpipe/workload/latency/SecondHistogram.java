package dev.orderpipe.workload.latency;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * One measured second in a form that can be merged, which percentiles cannot.
 *
 * @param decidedLatencies a compressed HdrHistogram of microseconds, in Base64
 */
public record SecondHistogram(
    int second, long refusedCount, long unansweredCount, String decidedLatencies) {
  static String encodeLatencies(Histogram latencies) {
    ByteBuffer buffer = ByteBuffer.allocate(latencies.getNeededByteBufferCapacity());
    int length = latencies.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  Histogram decodeLatencies() {
    try {
      return Histogram.fromString(decidedLatencies);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("the histogram of second " + second + " is corrupt", e);
    }
  }
}
