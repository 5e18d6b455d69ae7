package dev.orderpipe.migration.risk;

import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.Side;

/** Receives the state of a {@link LegacyRiskStage}, in the order of these methods. */
public interface RiskStateVisitor {
  /** The account and 96-bit key of an order. */
  record OrderId(long account, long keyHigh, int keyLow) {}

  /** The sums of an order's fills. */
  record Totals(long quantity, long value) {
    static final Totals NONE = new Totals(0, 0);

    /** Stands for fills whose sums were not stored. */
    public static final Totals UNKNOWN = new Totals(-1, 0);
  }

  /** {@code maxAccountRows} is 0 for no limit. */
  void visitSettings(
      int partition,
      int partitionCount,
      long accountCount,
      long maxOpenOrders,
      long maxAccountRows);

  void visitAccount(long account, long balance, long filledExposure);

  /** {@code target} is the account, the gateway ID, or 0. A maximum of 0 is not set. */
  void visitControl(
      KillScope scope, long target, boolean isEngaged, long maxQuantity, long maxValue);

  void visitClientKillSwitch(String client);

  void visitOpenOrder(
      OrderId id,
      long sequence,
      Side side,
      String symbol,
      long price,
      long openQuantity,
      Totals fills);

  /** Receives an order of release 0.1.0, which stored neither its key nor its fields. */
  void visitOpenValue(long account, long sequence, long openValue, Totals fills);

  /** {@code isComplete} is true if a fill closed the order. */
  void visitClosedOrder(OrderId id, long firstFillSequence, Totals fills, boolean isComplete);
}
