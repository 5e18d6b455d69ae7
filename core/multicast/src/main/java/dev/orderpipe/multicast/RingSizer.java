package dev.orderpipe.multicast;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import java.util.concurrent.TimeUnit;

/** Computes the ring capacity that a stream's rate needs. A replay of it needs no more. */
public final class RingSizer {
  /** A newly started replica takes up to this long to repair its gaps. */
  private static final int RETENTION_SECONDS = 6;

  private final BatchReader batch = new BatchReader();
  private long epochSecond;
  private long bytesInSecond;

  /** Counts a batch, and returns the capacity in bytes that its second needs so far. */
  public long recordBatch(Buffer payload, int offset, int length) {
    batch.wrap(payload, offset, length);
    long batchSecond = TimeUnit.MICROSECONDS.toSeconds(batch.getTimestampMicros());
    bytesInSecond = (batchSecond == epochSecond ? bytesInSecond : 0) + length;
    epochSecond = batchSecond;
    return RETENTION_SECONDS * bytesInSecond;
  }
}
