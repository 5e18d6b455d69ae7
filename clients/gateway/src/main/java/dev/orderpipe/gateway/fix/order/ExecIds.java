package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.gateway.fix.codec.FieldValue;

/**
 * Formats the ExecID(17) of a decision, {@code PARTITION-SEQUENCE-HISTORY}. Where one record
 * changes many orders, {@code -ORDER_SEQUENCE} follows. A <i>key</i> is an ExecID as a number.
 */
public final class ExecIds {
  private static final int SEQUENCE_BITS = 48;

  /** The text of {@link #suffixHistoryId}, or empty before the first decision. */
  private final FieldValue suffix = new FieldValue();

  private long suffixHistoryId;

  /** {@code orderSequence} is 0 unless the record changes many orders. */
  public FieldValue appendExecId(
      FieldValue target, int partition, long sequence, long historyId, long orderSequence) {
    if (suffix.isEmpty() || historyId != suffixHistoryId) {
      suffixHistoryId = historyId;
      suffix.clear().appendText("-%016x".formatted(historyId));
    }
    target.appendNumber(partition).appendCharacter('-').appendNumber(sequence).appendText(suffix);
    return orderSequence == 0 ? target : target.appendCharacter('-').appendNumber(orderSequence);
  }

  /** Packs a record's position. */
  static long packPosition(int partition, long sequence) {
    return ((long) partition << SEQUENCE_BITS) | sequence;
  }

  static int getPartition(long position) {
    return (int) (position >>> SEQUENCE_BITS);
  }

  static long getSequence(long position) {
    return position & ((1L << SEQUENCE_BITS) - 1);
  }

  static long computeKey(long position, long historyId, long orderSequence) {
    return OrderFilter.hashKey(position ^ historyId) + orderSequence;
  }
}
