package dev.orderpipe.control.state;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;

/**
 * An upper bound of the timestamp of the log's last request. It depends on where the member's log
 * starts, so it is not part of the replicated state.
 */
public final class LastRequestTime {
  private final BatchReader batch = new BatchReader();
  private long epochMicros = Long.MAX_VALUE;

  public void recordBatch(Buffer payload, int offset, int length) {
    batch.wrap(payload, offset, length);
    if (epochMicros == Long.MAX_VALUE
        || (batch.next() && batch.getSessionId() != Sessions.SEQUENCER)) {
      epochMicros = batch.getTimestampMicros();
    }
  }

  /** The skipped batches may hold requests. */
  public void recordSnapshot() {
    epochMicros = Long.MAX_VALUE;
  }

  public long getEpochMicros() {
    return epochMicros;
  }
}
