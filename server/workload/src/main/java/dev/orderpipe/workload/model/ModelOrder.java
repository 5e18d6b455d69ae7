package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An open order. {@link ModelOrders} reuses the object once the order has closed. */
public final class ModelOrder extends OrderTerms {
  /** An order as a query reports it. A market order has a {@code limit} of 0. */
  public record State(
      long sequence,
      int day,
      OrderStatus status,
      String symbol,
      Side side,
      long limit,
      long openQuantity,
      long filledQuantity,
      long pendingOpenQuantity,
      long pendingLimit) {}

  /** The key of an ID, with the date that its request had. */
  public record Name(long key, int day) {}

  /** A replace, whose ID is a name of its order. */
  static final class Replace extends OrderTerms {
    final long key;
    final int day;

    Replace(long key, int day) {
      this.key = key;
      this.day = day;
    }
  }

  static final int NOT_EARLY = -1;

  ModelAccount account;
  ModelSymbol symbol;

  /** Null for a credit account. */
  @Nullable ModelPosition position;

  long key;
  int day;
  long sequence;
  Side side = Side.NULL_VAL;
  boolean isGoodTillCancelled;
  @Nullable String client;

  /** If it was dated after the current date, the number of date changes before it. */
  int earlyDayChangeCount;

  long filledQuantity;
  boolean isCancelPending;
  boolean isRecalled;
  @Nullable Replace lastReplace;
  @Nullable Replace pendingReplace;

  @Nullable ModelOrder nextInBucket;
  @Nullable ModelOrder previousOfAccount;
  @Nullable ModelOrder nextOfAccount;

  ModelOrder(ModelAccount account, ModelSymbol symbol) {
    this.account = account;
    this.symbol = symbol;
  }

  public State getState() {
    return new State(
        sequence,
        day,
        getStatus(),
        symbol.name,
        side,
        limit,
        getOpenQuantity(),
        filledQuantity,
        getPendingOpenQuantity(),
        pendingReplace == null ? 0 : pendingReplace.limit);
  }

  @Override
  public String toString() {
    return getState().toString();
  }

  long getOpenQuantity() {
    return getOpenQuantity(this);
  }

  private long getPendingOpenQuantity() {
    return pendingReplace == null ? 0 : getOpenQuantity(pendingReplace);
  }

  private OrderStatus getStatus() {
    if (isPendingCancel()) {
      return OrderStatus.PENDING_CANCEL;
    } else if (pendingReplace != null) {
      return OrderStatus.PENDING_REPLACE;
    }
    return filledQuantity == 0 ? OrderStatus.OPEN : OrderStatus.PARTIALLY_FILLED;
  }

  /** Returns the keys of its names, from the oldest. */
  public List<Long> listNameKeys() {
    return Stream.concat(
            Stream.of(key),
            Stream.of(lastReplace, pendingReplace)
                .filter(Objects::nonNull)
                .map(replace -> replace.key))
        .toList();
  }

  boolean isPendingCancel() {
    return isCancelPending || isRecalled;
  }

  long getOpenQuantity(OrderTerms terms) {
    return ExactMath.subtractQuantities(terms.quantity, filledQuantity);
  }

  /** Returns the larger open quantity of its versions. */
  long getMaxOpenQuantity() {
    return ExactMath.maxQuantity(getOpenQuantity(), getPendingOpenQuantity());
  }

  boolean isCovering() {
    return credit != null;
  }

  boolean claimsLong() {
    return account.isCash && side == Side.SELL;
  }

  long computeReservation(OrderTerms terms) {
    return claimsLong() ? 0 : terms.computeNetValue(getOpenQuantity(terms));
  }

  long computeReservation() {
    return Math.max(
        computeReservation(this), pendingReplace == null ? 0 : computeReservation(pendingReplace));
  }

  /** Adds its reservation and its claim to the account. */
  void reserve() {
    account.addExposure(computeReservation());
    if (position != null && claimsLong()) {
      position.claimedLong = ExactMath.addQuantities(position.claimedLong, getMaxOpenQuantity());
    } else if (position != null && isCovering()) {
      position.claimedShort = ExactMath.addQuantities(position.claimedShort, getMaxOpenQuantity());
    }
  }

  /** Reverses {@link #reserve}. Every change of quantities or versions lies between the two. */
  void release() {
    account.addExposure(-computeReservation());
    if (position != null && claimsLong()) {
      position.claimedLong =
          ExactMath.subtractQuantities(position.claimedLong, getMaxOpenQuantity());
    } else if (position != null && isCovering()) {
      position.claimedShort =
          ExactMath.subtractQuantities(position.claimedShort, getMaxOpenQuantity());
    }
  }

  boolean hasPendingName(long nameKey) {
    return pendingReplace != null && pendingReplace.key == nameKey;
  }

  /** Requires that {@code nameKey} is one of its names. */
  public int getNameDay(long nameKey) {
    if (nameKey == key) {
      return day;
    }
    return Objects.requireNonNull(hasPendingName(nameKey) ? pendingReplace : lastReplace).day;
  }

  boolean matchesInstrument(RequestValues request) {
    return (request.symbol == null || request.symbol.equals(symbol.name))
        && (request.side == Side.NULL_VAL || (request.side == Side.BUY) == (side == Side.BUY));
  }
}
