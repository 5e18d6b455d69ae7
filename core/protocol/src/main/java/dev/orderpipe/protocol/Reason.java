package dev.orderpipe.protocol;

import static dev.orderpipe.protocol.Outcome.ACCEPTED;
import static dev.orderpipe.protocol.Outcome.REFUSED;
import static dev.orderpipe.protocol.Outcome.REJECTED;
import static dev.orderpipe.protocol.Outcome.UNKNOWN;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The cause of an {@link Outcome}. Codes are stored on disk, so they never change. */
public enum Reason {
  OK(1, ACCEPTED),
  /** An order or a withdrawal would leave the exposure above the balance. */
  INSUFFICIENT_FUNDS(2, REJECTED),
  /** A value, a balance or an exposure would not fit 64 bits. */
  OVERFLOW(3, REJECTED),
  UNKNOWN_ACCOUNT(4, REJECTED),
  /** A cancel's order ID names no open order of its account. */
  UNKNOWN_ORDER(5, REJECTED),
  /** The request ID was already used with other field values, or by another client. */
  ID_CONFLICT(6, REJECTED),
  /** The partition holds its maximum number of open orders. */
  TOO_MANY_OPEN_ORDERS(7, REJECTED),
  /** The order first arrived after its date had ended. */
  DAY_CLOSED(8, REJECTED),
  /** A field is outside its rules. The ID stays unused. */
  MALFORMED(9, REJECTED),
  /** The session may not send this type of record. */
  NOT_PERMITTED(10, REJECTED),
  /** A kill switch is engaged for the account, the client, the gateway or the firm. */
  KILL_SWITCH(11, REJECTED),
  QUANTITY_LIMIT(12, REJECTED),
  VALUE_LIMIT(13, REJECTED),
  /** A query names a request that has not been decided, or no further control exists. */
  NOT_FOUND(14, REJECTED),
  /** A fill was added to the exposure and released nothing, because its order was not open. */
  LATE_FILL(15, ACCEPTED),
  /** Only in audit rows from before 0.4.0: an undated request repeated one of the previous day. */
  AMBIGUOUS_DAY(16, UNKNOWN),
  /** A cancel's symbol or side is not that of its order, which stays open. */
  ORDER_MISMATCH(17, REJECTED),
  /** A settlement exceeds the account's filled exposure. */
  EXCESS_SETTLEMENT(18, REJECTED),
  /** The partition stores its maximum number of accounts or controls. */
  TOO_MANY_ACCOUNTS(19, REJECTED),
  /** The permanent index of undated requests is full. Date the request; its ID stays unused. */
  DAY_REQUIRED(20, REJECTED),
  /** A fill omits the day of an order that was dated. Add it; the fill's ID stays unused. */
  ORDER_DAY_REQUIRED(21, REJECTED),
  /** An open order of the account, with another trading day, has this order's ID. */
  ID_IN_USE(22, REJECTED),
  /** A flagged FIX resend is unknown in its date, but equals a request of the previous date. */
  POSSIBLE_DUPLICATE(23, REJECTED),
  /** A fill exceeded its order's open quantity. All of it was applied. */
  OVERFILL(24, ACCEPTED),
  /** A cancel or a replace awaits the venue's answer, or a client's kill switch another step. */
  PENDING(25, ACCEPTED),
  /** The account was opened before, or has traded as a credit account. */
  ACCOUNT_EXISTS(26, REJECTED),
  ACCOUNT_CLOSED(27, REJECTED),
  /** The account is closing-only, and the order is neither a sell nor a covering buy. */
  CLOSING_ONLY(28, REJECTED),
  /** A settlement names a cash account, or a position's load a credit account. */
  WRONG_ACCOUNT_TYPE(29, REJECTED),
  /** The quantity exceeds the part of the position that no open order claims. */
  INSUFFICIENT_POSITION(30, REJECTED),
  NOT_SHORTABLE(31, REJECTED),
  /** Instruments are loaded, and the symbol is not one of them. */
  UNKNOWN_SYMBOL(37, REJECTED),
  RESTRICTED_SYMBOL(38, REJECTED),
  HALTED_SYMBOL(39, REJECTED),
  /** The symbol has no reference price, or a market order's is not fresh. */
  NO_REFERENCE_PRICE(40, REJECTED),
  /** A market order cannot be valued, because neither its account nor the firm has a collar. */
  COLLAR_REQUIRED(41, REJECTED),
  PRICE_COLLAR(42, REJECTED),
  /** Too many orders with equal values, and other IDs, were accepted within a second. */
  DUPLICATE_ORDER(43, REJECTED),
  THROTTLED(44, REJECTED),
  GROUP_LIMIT(45, REJECTED),
  FIRM_LIMIT(46, REJECTED),
  /** An earlier cancel or replace of the order awaits the venue's answer. */
  ORDER_PENDING(47, REJECTED),
  /** A cash account's fill or bust lacks its symbol or side, and no open order supplies them. */
  SYMBOL_REQUIRED(53, REJECTED),
  TOO_MANY_POSITIONS(54, REJECTED),
  TOO_MANY_INSTRUMENTS(55, REJECTED),
  /**
   * Under venue confirmation, an end of day or a kill switch has recalled orders, and closed none.
   */
  RECALLED(58, ACCEPTED),
  /** A gateway had kept the request pending for too long, and no earlier attempt had arrived. */
  REQUEST_EXPIRED(61, REJECTED),
  /** The audit's row of a request that a gateway rejected itself. */
  GATEWAY_REJECTED(63, REJECTED),

  /** The request is of a day whose decisions are no longer kept. Nothing was executed now. */
  DAY_EXPIRED(32, UNKNOWN),
  /** No decision arrived within the caller's timeout. */
  TIMEOUT(33, UNKNOWN),
  /** The session was fenced or closed after the request was transmitted. */
  SESSION_LOST(34, UNKNOWN),
  /** The request's date does not accept requests yet. Nothing was executed or recorded. */
  DAY_NOT_STARTED(36, UNKNOWN),

  /** A group lacks a majority, or nothing has progressed for a second. */
  UNAVAILABLE(48, REFUSED),
  /** The gateway's bounded queue is full. */
  OVERLOADED(49, REFUSED),
  /** The cluster is low on disk space, and takes no new orders or deposits. */
  LOW_DISK(50, REFUSED),
  /** Another process has opened a session under this gateway ID. */
  FENCED(51, REFUSED),
  /** The client was closed. */
  CLOSED(52, REFUSED),
  /** The cluster lacks decisions that this gateway has received: it was reverted or restored. */
  DECISIONS_LOST(60, REFUSED),
  /** An operator has revoked the key of this gateway or operator. */
  KEY_REVOKED(57, REFUSED),
  /**
   * After a data loss, no new order, replace or withdrawal executes until an operator has
   * reconciled.
   */
  RECONCILING(59, REFUSED),
  /** A split has moved the account, so nothing was executed. The library resends the request. */
  WRONG_PARTITION(56, REFUSED);

  private static final @Nullable Reason[] BY_CODE = new Reason[256];

  static {
    for (Reason reason : values()) {
      BY_CODE[reason.code] = reason;
    }
  }

  private final byte code;
  private final Outcome outcome;
  private final String text = name().toLowerCase(Locale.ROOT);

  Reason(int code, Outcome outcome) {
    this.code = (byte) code;
    this.outcome = outcome;
  }

  /** Returns the reason with {@code code}, or null if there is none. */
  public static @Nullable Reason fromCode(byte code) {
    return BY_CODE[Byte.toUnsignedInt(code)];
  }

  public byte code() {
    return code;
  }

  public Outcome outcome() {
    return outcome;
  }

  /** Returns whether the cluster gives this answer. The library determines the others itself. */
  public boolean isFromCluster() {
    return hasSequence()
        || this == DAY_EXPIRED
        || this == DAY_NOT_STARTED
        || this == RECONCILING
        || this == WRONG_PARTITION;
  }

  /** Returns whether a result with this reason has a position in its partition's total order. */
  public boolean hasSequence() {
    return outcome.isDecision() || this == AMBIGUOUS_DAY;
  }

  @Override
  public String toString() {
    return text;
  }
}
