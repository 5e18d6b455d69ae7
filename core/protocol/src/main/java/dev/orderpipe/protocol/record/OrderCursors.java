package dev.orderpipe.protocol.record;

/**
 * The cursor of a list of open orders. A page has the account's orders among the table's rows below
 * the cursor's ordinal, and at or above that of the next cursor. A query ignores the move count.
 */
public final class OrderCursors {
  private OrderCursors() {}

  /** {@code moveCount} changes whenever a row may have moved to a lower ordinal. */
  public static long encode(int ordinal, long moveCount) {
    return ordinal == 0 ? 0 : (moveCount & Integer.MAX_VALUE) << Integer.SIZE | ordinal;
  }

  /** Returns 0 for the start and for the end of a list. */
  public static int getOrdinal(long cursor) {
    return cursor <= 0 ? 0 : (int) cursor & Integer.MAX_VALUE;
  }

  public static int getMoveCount(long cursor) {
    return (int) (cursor >>> Integer.SIZE);
  }
}
