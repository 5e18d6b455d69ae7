package dev.orderpipe.stages.risk;

import static dev.orderpipe.protocol.record.ForwardedRequest.ORDER_CODE;
import static dev.orderpipe.protocol.record.ForwardedRequest.VENUE_REJECT_CODE;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.stages.table.LongTable;

/**
 * A record that the {@link RequestPlanner} has decoded, with what it has found in advance. Each row
 * is only a candidate, or {@link LongTable#ABSENT}: an earlier request may change the tables. Only
 * the first four fields have a meaning for a record that is no forwarded request.
 */
final class PlannedRequest extends ForwardedRequestReader {
  int type;
  long sequence;

  /** The argument of {@link BatchReader#skipToRecord}. */
  int offset;

  boolean isFirstInRun;

  /** The tables' hash of the order key. */
  int keyHash;

  // These only pass from one loop of the prefetching to the next.
  int accountHash;
  int instrumentHash;
  int positionHash;
  int replaceRow;

  int accountRow;
  int orderRow;
  int instrumentRow;
  int positionRow;

  /** The result of {@link DuplicateWindows#hashValues}, or 0. */
  long valueHash;

  /** Returns whether it is a cancel, a replace or a venue event. */
  boolean namesOrder() {
    return countNaming(type) != 0;
  }

  /** Returns {@link #namesOrder} of {@code type} as 1 or 0, without a branch to mispredict. */
  static int countNaming(int type) {
    return ((ORDER_CODE - type) & (type - VENUE_REJECT_CODE - 1)) >>> (Integer.SIZE - 1);
  }
}
