package dev.orderpipe.feed.filter;

import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;

/** What an {@link OrderFilter} tests of a record, decoded once for any number of them. Reusable. */
public final class RecordKeys {
  /** Which orders a record can change. */
  enum Scope {
    NEW_ORDER,
    ACCOUNT,
    PARTITION
  }

  Scope scope = Scope.PARTITION;
  long account;

  // The results of OrderFilter.hashKey. That of the client is 0 without one.
  long accountHash;
  long clientHash;

  private final RequestReader request = new RequestReader();

  /**
   * Returns false if {@code record} changes no order.
   *
   * @param originalSequence is 0 except for a retry
   */
  public boolean tryDecode(BatchReader record, byte reasonCode, long originalSequence) {
    RecordType type = record.getRecordType();
    Reason reason = Reason.fromCode(reasonCode);
    if (reason == null
        || originalSequence != 0
        || record.isLegacy()
        || !(type == RecordType.ORDER
            ? createsOrder(reason)
            : reason.outcome() == Outcome.ACCEPTED)) {
      return false;
    }
    if (type == RecordType.ORDER || type.hasOrderId() || type == RecordType.MASS_CANCEL) {
      scope = type == RecordType.ORDER ? Scope.NEW_ORDER : Scope.ACCOUNT;
      account = request.wrap(record).getAccount();
      accountHash = OrderFilter.hashKey(account);
      clientHash = scope == Scope.NEW_ORDER ? OrderFilter.hashKey(request.getClientHash()) : 0;
      return true;
    }
    scope = Scope.PARTITION;
    return type == RecordType.END_OF_DAY
        || type == RecordType.KILL_SWITCH
        || type == RecordType.SPLIT_COMMITTED;
  }

  /** Excludes the decisions that leave the order's key unused, or that concern another order. */
  private static boolean createsOrder(Reason reason) {
    return switch (reason) {
      case ID_CONFLICT, ID_IN_USE, POSSIBLE_DUPLICATE, DAY_REQUIRED, MALFORMED -> false;
      default -> reason.outcome().isDecision();
    };
  }
}
