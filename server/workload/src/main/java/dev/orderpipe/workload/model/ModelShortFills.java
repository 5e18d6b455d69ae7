package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The fill records of docs/reference/trading.md: what recent fills did to a short position. */
final class ModelShortFills {
  private static final int MAX_RECORD_COUNT = 65_536;

  /** The values of a fill that its bust repeats. */
  record FillKey(
      long account,
      long orderKey,
      int orderDay,
      int symbolIndex,
      boolean isBuy,
      long quantity,
      long price) {
    static FillKey of(RequestValues event, ModelAccount account, ModelSymbol symbol, Side side) {
      return new FillKey(
          account.id,
          event.orderKey,
          event.orderDay,
          symbol.index,
          side == Side.BUY,
          event.quantity,
          event.priceOrAmount);
    }
  }

  /** The magnitudes by which a short position and its collateral changed. */
  record Change(long quantity, long collateral) {
    static final Change NONE = new Change(0, 0);

    static Change between(ModelPosition before, ModelPosition after) {
      return new Change(
          ExactMath.maxQuantity(
              ExactMath.subtractQuantities(before.shortQuantity, after.shortQuantity),
              ExactMath.subtractQuantities(after.shortQuantity, before.shortQuantity)),
          Math.abs(after.collateral - before.collateral));
    }

    /** Returns at most {@code maxQuantity} of this change, with its share of the collateral. */
    Change limitQuantity(long maxQuantity) {
      return ExactMath.isGreaterQuantity(quantity, maxQuantity)
          ? new Change(maxQuantity, ExactMath.scaleAmount(collateral, maxQuantity, quantity))
          : this;
    }
  }

  private final SequencedMap<FillKey, Change> changes = new LinkedHashMap<>();

  /** Returns what a bust with these values reverses. */
  Change findChange(FillKey key) {
    return changes.getOrDefault(key, Change.NONE).limitQuantity(key.quantity);
  }

  void addFill(FillKey key, Change change) {
    changes.merge(key, change, ModelShortFills::addChanges);
    if (changes.size() > MAX_RECORD_COUNT) {
      changes.pollFirstEntry();
    }
  }

  void inheritFills(ModelShortFills parent) {
    changes.putAll(parent.changes);
  }

  void subtractBust(FillKey key) {
    Change reversed = findChange(key);
    changes.computeIfPresent(
        key,
        (_, total) ->
            new Change(
                ExactMath.subtractQuantities(total.quantity, reversed.quantity),
                total.collateral - reversed.collateral));
  }

  /** Returns {@code latest} if a sum overflows. */
  private static Change addChanges(Change total, Change latest) {
    long millionths =
        Quantities.toMillionths(total.quantity) + Quantities.toMillionths(latest.quantity);
    long collateral = total.collateral + latest.collateral;
    return (millionths | collateral) < 0
        ? latest
        : new Change(Quantities.fromMillionths(millionths), collateral);
  }
}
