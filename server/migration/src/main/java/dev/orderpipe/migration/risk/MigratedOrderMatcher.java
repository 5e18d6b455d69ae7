package dev.orderpipe.migration.risk;

import dev.orderpipe.migration.record.Instruments;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.OrderEncoder;
import dev.orderpipe.migration.record.OrderFields;
import dev.orderpipe.migration.record.Side;
import dev.orderpipe.migration.record.ValueHasher;
import dev.orderpipe.protocol.Buffer;
import java.util.function.LongPredicate;

/**
 * Checks a cancel's symbol and side against a {@link OpenOrders migrated} order. Only the order's
 * fingerprint has them, hashed with its quantity and price. Their product is known, so each of its
 * divisors is tried as the quantity. See journal/request-identity.md.
 */
final class MigratedOrderMatcher {
  private final Buffer candidateBody = new Buffer(OrderEncoder.BLOCK_LENGTH);
  private final OrderEncoder candidate = new OrderEncoder().wrap(candidateBody, 0);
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
    candidate.symbol(Instruments.getSymbol(instrument));
    return Instruments.getSideCode(instrument) == 0
        ? matchesSide(Side.BUY) || matchesSide(Side.SELL)
        : matchesSide(Instruments.getSide(instrument));
  }

  /** Returns the order's quantity, after {@link #matches} has returned true. */
  long getMatchedQuantity() {
    return candidateQuantity;
  }

  private boolean matchesSide(Side side) {
    candidate.side(side);
    return divisors.anyMatch(orderValue, quantityPredicate);
  }

  private boolean matchesQuantity(long quantity) {
    candidateQuantity = quantity;
    candidate.quantity(quantity).price(orderValue / quantity);
    return hasher.hashFixedFields(LegacyRecordType.ORDER, candidateBody, 0) == orderFingerprint;
  }
}
