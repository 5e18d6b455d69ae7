package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.record.Instruments;
import dev.orderpipe.protocol.record.OrderFields;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.stages.ValueHasher;
import java.util.function.LongPredicate;

/**
 * Checks a cancel's symbol and side against a {@link OpenOrders migrated} order. Only the order's
 * fingerprint has them, hashed with its quantity and price. Their product is known, so each of its
 * divisors is tried as the quantity. See journal/request-identity.md.
 */
final class MigratedOrderMatcher {
  private long symbol;
  private Side side = Side.BUY;
  private final Divisors divisors = new Divisors();
  private final LongPredicate quantityPredicate = this::matchesQuantity;
  private ValueHasher hasher = new ValueHasher(0);
  private long orderValue;
  private long orderFingerprint;
  private long candidateQuantity;

  /** A side without a symbol cannot be checked, and does not match. */
  boolean matches(long originalValue, OrderFields cancel) {
    if (hasher.getKey() != cancel.getFingerprintKey()) {
      hasher = new ValueHasher(cancel.getFingerprintKey());
    }
    orderValue = originalValue;
    orderFingerprint = cancel.getOrderFingerprint();
    long instrument = cancel.getInstrument();
    symbol = Instruments.getSymbol(instrument);
    return Instruments.getSideCode(instrument) == 0
        ? matchesSide(Side.BUY) || matchesSide(Side.SELL)
        : matchesSide(Instruments.getSide(instrument));
  }

  /** Returns the order's quantity, after {@link #matches} has returned true. */
  long getMatchedQuantity() {
    return candidateQuantity;
  }

  private boolean matchesSide(Side side) {
    this.side = side;
    return divisors.anyMatch(orderValue, quantityPredicate);
  }

  private boolean matchesQuantity(long quantity) {
    candidateQuantity = quantity;
    return hasher.hashValues(
            RecordType.ORDER, side.value(), symbol, quantity, orderValue / quantity)
        == orderFingerprint;
  }
}
