package dev.orderpipe.stages.order;

/**
 * One reused row of a {@link BatchPlan}. Fields are cheaper than one array per column, each access
 * to which costs a collector barrier and a bounds check; see journal/order-stage-batches.md.
 */
final class PlannedRecord {
  // The values of kind.
  static final byte INVALID = 0;
  static final byte CONTROL = 1;
  static final byte DECISION_QUERY = 2;
  static final byte ORDER_QUERY = 3;

  /** This kind, which includes replaces and loads, and all higher ones get a recorded decision. */
  static final byte TRANSFER = 4;

  /** A good-till-cancelled order, which executes also after its date has ended. */
  static final byte GTC_ORDER = 5;

  static final byte ORDER = 6;

  /** This kind, which includes mass cancels, and all higher ones may use the reserve. */
  static final byte CANCEL = 7;

  static final byte VENUE_EVENT = 8;

  /** The position in the batch. */
  final int index;

  byte kind;
  int sessionId;

  /** The offset of the record's header in the planned output. */
  int outputOffset;

  /** Whether {@code account} is set, and so selects the record's partition. */
  boolean hasAccount;

  // The other fields are set only for a valid record with a request ID. Days are epoch days, or 0.
  long sequence;
  long account;
  int day;
  int orderDay;
  boolean isPossibleResend;
  boolean isExpired;
  long keyHigh;
  int keyLow;
  long fingerprint;
  long tags;

  // The key of the order ID, or else of the request's own ID.
  long orderKeyHigh;
  int orderKeyLow;

  PlannedRecord(int index) {
    this.index = index;
  }
}
