package dev.orderpipe.workload.generator;

import dev.orderpipe.protocol.Ranges;

/**
 * The shares of the requests that routers and back offices send. Unless it is {@link #NONE},
 * requests also name clients, cancels name symbols, and some symbols are long.
 *
 * @param massCancelInterval in one of this many blocks of 100 requests, a settlement is replaced by
 *     a mass cancel
 */
public record BackOfficeMix(
    int fillPercent, int withdrawalPercent, int settlementPercent, int massCancelInterval) {
  public static final BackOfficeMix NONE = new BackOfficeMix(0, 0, 0, 1);

  public BackOfficeMix {
    Ranges.checkRange("fillPercent", fillPercent, 0, 100);
    Ranges.checkRange("withdrawalPercent", withdrawalPercent, 0, 100);
    Ranges.checkRange("settlementPercent", settlementPercent, 0, 100);
    Ranges.checkRange("massCancelInterval", massCancelInterval, 1, Integer.MAX_VALUE);
  }

  int getTotalPercent() {
    return fillPercent + withdrawalPercent + settlementPercent;
  }
}
