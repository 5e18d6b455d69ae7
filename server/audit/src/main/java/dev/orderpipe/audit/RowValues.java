package dev.orderpipe.audit;

import dev.orderpipe.subscriber.FeedEvent;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Computes the cells of one row after another. */
final class RowValues {
  private final @Nullable Object[] values = new Object[AuditColumn.ALL.size()];

  /** The events of one log entry share their time, which is slow to format. */
  private Instant lastTime = Instant.EPOCH;

  private String lastTimeText = lastTime.toString();

  /** Returns the values by column, which are valid until the next call. */
  @Nullable Object[] computeValues(FeedEvent event) {
    for (int index = 0; index < values.length; index++) {
      Object value = AuditColumn.ALL.get(index).getValue(event);
      values[index] = value instanceof Instant time ? formatTime(time) : value;
    }
    return values;
  }

  private String formatTime(Instant time) {
    if (!time.equals(lastTime)) {
      lastTime = time;
      lastTimeText = time.toString();
    }
    return lastTimeText;
  }
}
