package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The latest requests whose last result had an assumed day. A retry that has lost that day's sign
 * would be dated, and so execute a request of the previous day again. The cluster cannot tell it
 * from a deliberate repetition. Thread-safe.
 */
final class AssumedDays {
  private static final int MAX_REQUESTS = 1 << 16;

  /** Negative days, oldest first. */
  private final SequencedMap<ByteBuffer, Integer> daysByRecord = new LinkedHashMap<>();

  /** Returns {@code tradingDay}, negated if it is the assumed day of {@code record}. */
  synchronized int restoreSign(Buffer record, int tradingDay) {
    boolean isAssumed =
        tradingDay > 0
            && !daysByRecord.isEmpty()
            && hasRequestId(record)
            && daysByRecord.getOrDefault(createKey(record), 0) == -tradingDay;
    return isAssumed ? -tradingDay : tradingDay;
  }

  /** Takes the trading day of a result of {@code record}. */
  synchronized void recordResult(Buffer record, int tradingDay) {
    if (tradingDay < 0 && hasRequestId(record)) {
      daysByRecord.putLast(createKey(record), tradingDay);
      if (daysByRecord.size() > MAX_REQUESTS) {
        daysByRecord.pollFirstEntry();
      }
    } else if (!daysByRecord.isEmpty() && hasRequestId(record)) {
      daysByRecord.remove(createKey(record));
    }
  }

  private static boolean hasRequestId(Buffer record) {
    return RecordType.fromCode(BatchLayout.getRecordType(record, 0)).hasRequestId();
  }

  /** The day field has no defined content before the transmission. */
  private static ByteBuffer createKey(Buffer record) {
    return ByteBuffer.wrap(record.byteArray().clone());
  }
}
