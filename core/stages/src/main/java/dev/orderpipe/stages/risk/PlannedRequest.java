package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.stages.table.LongTable;

/**
 * A record that the {@link BatchPrefetcher} has decoded, with what it has found in advance. Each
 * row is only a candidate, or {@link LongTable#ABSENT}: an earlier request may change the tables.
 * Only the fields through {@link #oldestUnanswered} are set for a record that is no forwarded
 * request.
 */
final class PlannedRequest extends ForwardedRequest {
  int type;
  int sessionId;
  long sequence;
  boolean isFirstInRun;

  // Only for the first record of a run.
  long requestNumber;
  long oldestUnanswered;

  int accountRow;

  /** The tables' hash of the order key, if the type has one. */
  int keyHash;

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
