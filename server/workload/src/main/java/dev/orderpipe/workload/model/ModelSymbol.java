package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.record.InstrumentStatus;
import java.math.RoundingMode;

/** An instrument, listed or not, and its reference price. */
final class ModelSymbol {
  final String name;

  /** Dense, in the order of first use. */
  final int index;

  boolean isListed;
  InstrumentStatus status = InstrumentStatus.ACTIVE;
  int multiplier = 1;
  boolean isShortable;

  /** 0 if there is none. */
  long referencePrice;

  long referenceTimeMicros;

  ModelSymbol(String name, int index) {
    this.name = name;
    this.index = index;
  }

  ModelSymbol copy() {
    ModelSymbol copy = new ModelSymbol(name, index);
    copy.isListed = isListed;
    copy.status = status;
    copy.multiplier = multiplier;
    copy.isShortable = isShortable;
    copy.referencePrice = referencePrice;
    copy.referenceTimeMicros = referenceTimeMicros;
    return copy;
  }

  long computeValue(long quantity, long price) {
    return ExactMath.computeValue(quantity, price, multiplier, RoundingMode.UP);
  }

  long computeProceeds(long quantity, long price) {
    return ExactMath.computeValue(quantity, price, multiplier, RoundingMode.DOWN);
  }
}
