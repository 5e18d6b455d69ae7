package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.OrderExpiry.DAY;
import static dev.orderpipe.stages.risk.OrderExpiry.EARLY;
import static dev.orderpipe.stages.risk.OrderExpiry.GTC;
import static dev.orderpipe.stages.risk.OrderExpiry.LIFETIME_COUNT;

import dev.orderpipe.stages.table.RowCursor;

/**
 * The three columns of a sum over open orders: the total, and its parts of the early and the
 * good-till-cancelled ones. A row applies the events of the {@link OrderExpiry} when it is next
 * used, and stores the sequence number through which it has done so.
 */
record OrderSum(int totalColumn, int earlyColumn, int gtcColumn) {
  void add(RowCursor row, int lifetime, long difference) {
    row.addToValue(totalColumn, difference);
    if (lifetime != DAY) {
      addToPart(row, lifetime, difference);
    }
  }

  /** Leaves the total to the caller. {@code lifetime} is not {@code DAY}. */
  void addToPart(RowCursor row, int lifetime, long difference) {
    row.addToValue(lifetime == EARLY ? earlyColumn : gtcColumn, difference);
  }

  long getPart(RowCursor row, int lifetime) {
    return lifetime == DAY
        ? row.getValue(totalColumn) - row.getValue(earlyColumn) - row.getValue(gtcColumn)
        : row.getValue(lifetime == EARLY ? earlyColumn : gtcColumn);
  }

  /** Returns the present part of a row that is current through {@code sequence}. */
  long computePart(RowCursor row, OrderExpiry expiry, long sequence, int lifetime) {
    long sum = 0;
    for (int stored = 0; stored < LIFETIME_COUNT; stored++) {
      if (expiry.updateLifetime(sequence, stored) == lifetime
          && !expiry.isClosedAfter(sequence, stored)) {
        sum += getPart(row, stored);
      }
    }
    return sum;
  }

  long computeTotal(RowCursor row, OrderExpiry expiry, long sequence) {
    long sum = 0;
    for (int lifetime = 0; lifetime < LIFETIME_COUNT; lifetime++) {
      sum += expiry.isClosedAfter(sequence, lifetime) ? 0 : getPart(row, lifetime);
    }
    return sum;
  }

  /** Applies the events after {@code sequence}. */
  void update(RowCursor row, OrderExpiry expiry, long sequence) {
    if (row.getValue(totalColumn) != 0) {
      setSums(
          row,
          computeTotal(row, expiry, sequence),
          computePart(row, expiry, sequence, EARLY),
          computePart(row, expiry, sequence, GTC));
    }
  }

  void clear(RowCursor row) {
    setSums(row, 0, 0, 0);
  }

  private void setSums(RowCursor row, long total, long early, long gtc) {
    row.setValue(totalColumn, total);
    row.setValue(earlyColumn, early);
    row.setValue(gtcColumn, gtc);
  }
}
