package dev.orderpipe.migration;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.migration.risk.LegacyRiskStage;
import dev.orderpipe.migration.risk.RiskStateVisitor;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.risk.RiskSnapshotBuilder;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the state of a {@link LegacyRiskStage} as a snapshot of this build. */
final class RiskConversion implements RiskStateVisitor {
  private final Environment environment;
  private final FileStore store;

  /** Whether the order stage names orders by {@link SequenceKeys}. */
  private final boolean hasSequenceKeys;

  private @Nullable RiskSnapshotBuilder builder;
  private long maxAccountRows;

  private RiskConversion(Environment environment, FileStore store, boolean hasSequenceKeys) {
    this.environment = environment;
    this.store = store;
    this.hasSequenceKeys = hasSequenceKeys;
  }

  /** Empties {@code legacy}, and returns files that are pinned once. Blocking. */
  static List<StoredFile> writeSnapshot(
      Environment environment,
      FileStore store,
      LegacyRiskStage legacy,
      long sequence,
      long dayStartSequence)
      throws IOException {
    boolean hasSequenceKeys = dayStartSequence == 0;
    boolean hasAllTotals = legacy.hasAllFillTotals() && !hasSequenceKeys;
    RiskConversion conversion = new RiskConversion(environment, store, hasSequenceKeys);
    legacy.drainState(conversion);
    // A close discarded all totals.
    conversion
        .getBuilder()
        .setFillTotalsIncompleteThrough(hasAllTotals ? dayStartSequence : sequence);
    return conversion.getBuilder().writeSnapshot(conversion.maxAccountRows);
  }

  @Override
  public void visitSettings(
      int partition,
      int partitionCount,
      long accountCount,
      long maxOpenOrders,
      long maxAccountRows) {
    builder =
        new RiskSnapshotBuilder(
            environment, store, partition, partitionCount, accountCount, maxOpenOrders);
    this.maxAccountRows = maxAccountRows;
  }

  @Override
  public void visitAccount(long account, long balance, long filledExposure) {
    getBuilder().addAccount(account, balance, filledExposure);
  }

  @Override
  public void visitControl(
      KillScope scope, long target, boolean isEngaged, long maxQuantity, long maxValue) {
    if (isEngaged) {
      getBuilder().engageKillSwitch(scope, target);
    }
    if (maxQuantity != 0 || maxValue != 0) {
      getBuilder().setOrderLimit(target, maxQuantity, maxValue);
    }
  }

  @Override
  public void visitClientKillSwitch(String client) {
    getBuilder().engageClientKillSwitch(client);
  }

  @Override
  public void visitOpenOrder(
      OrderId id,
      long sequence,
      Side side,
      String symbol,
      long price,
      long openQuantity,
      Totals fills) {
    getBuilder()
        .addOpenOrder(
            id.account(),
            hasSequenceKeys ? SequenceKeys.getKeyHigh(sequence) : id.keyHigh(),
            hasSequenceKeys ? SequenceKeys.KEY_LOW : id.keyLow(),
            sequence,
            side,
            symbol,
            price,
            openQuantity,
            getQuantity(fills),
            fills.value());
  }

  @Override
  public void visitOpenValue(long account, long sequence, long openValue, Totals fills) {
    Invariants.check(hasSequenceKeys, "both stages know of an order of release 0.1.0");
    getBuilder()
        .addOpenOrderByValue(
            account,
            SequenceKeys.getKeyHigh(sequence),
            SequenceKeys.KEY_LOW,
            sequence,
            openValue,
            getQuantity(fills),
            fills.value());
  }

  /**
   * The totals do not name their order's sequence number, so with such keys none could be found.
   */
  @Override
  public void visitClosedOrder(
      OrderId id, long firstFillSequence, Totals fills, boolean isComplete) {
    if (!hasSequenceKeys) {
      getBuilder()
          .addClosedOrderTotals(
              id.keyHigh(),
              id.keyLow(),
              firstFillSequence,
              fills.quantity(),
              fills.value(),
              isComplete);
    }
  }

  private RiskSnapshotBuilder getBuilder() {
    return Objects.requireNonNull(builder, "the settings come first");
  }

  private static long getQuantity(Totals fills) {
    return fills.equals(Totals.UNKNOWN) ? CancelDecisions.NOT_STORED : fills.quantity();
  }
}
