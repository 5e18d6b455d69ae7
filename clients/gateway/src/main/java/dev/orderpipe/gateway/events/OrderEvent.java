package dev.orderpipe.gateway.events;

import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.TimeInForce;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;

/**
 * One change of an order, with the order's whole state after it. Days are epoch days, or 0 for an
 * undated request. Quantities and prices that are {@code long}s are packed. Reusable.
 */
@SuppressWarnings("EnumOrdinal") // A new order of the constants needs a new EventRing.MAGIC.
public final class OrderEvent {
  /** Why an order is closed. */
  public enum Closure {
    NONE,
    FILLED,
    CANCELLED,
    EXPIRED,
    REJECTED
  }

  static final int MAX_ENCODED_BYTES = 2048;

  private static final int AVERAGE_PRICE_DECIMALS = 8;
  private static final OrderChange[] CHANGES = OrderChange.values();
  private static final Closure[] CLOSURES = Closure.values();

  // The order's constant fields.
  public long account;
  public final TextField id = new TextField();
  public int day;
  public final TextField client = new TextField();
  public long clientHash;
  public final TextField symbol = new TextField();
  public int sideCode;
  public TimeInForce timeInForce = TimeInForce.DAY;
  public long orderSequence;
  public int orderGatewayId;

  // Its state.
  public long quantity;

  /** Is 0 for a market order. */
  public long price;

  public BigDecimal filledQuantity = BigDecimal.ZERO;
  public BigDecimal filledValue = BigDecimal.ZERO;
  public Closure closure = Closure.NONE;

  /** The order's own decision. */
  public Reason decision = Reason.OK;

  /** The last replace that took effect, if any. */
  public final TextField replaceId = new TextField();

  public int replaceDay;

  // A pending request has an ID. The event that ends the request still has its fields.
  public final TextField cancelId = new TextField();
  public long cancelClientHash;
  public final TextField pendingReplaceId = new TextField();
  public int pendingReplaceDay;
  public long replaceClientHash;
  public long pendingQuantity;
  public long pendingPrice;

  /** Whether a mass cancel, a kill switch or an end of day awaits the venue's cancel. */
  public boolean isRecalled;

  /** Whether the first of those was an end of day. */
  public boolean isExpiring;

  // The event.
  public OrderChange change = OrderChange.NONE;
  public RecordType cause = RecordType.ORDER;
  public Reason reason = Reason.OK;
  public int partition;
  public long sequence;
  public long timeMicros;
  public int gatewayId;
  public int requestDay;

  /** The ID of a fill, a bust or a superseded cancel, or the name before a replace. */
  public final TextField detailId = new TextField();

  /** The day of that name. */
  int detailDay;

  /** The client of a pending cancel whose order a second cancel has closed, or 0. */
  public long supersededClientHash;

  public long lastQuantity;
  public long lastPrice;

  // What an unmatched trade states. They are empty and 0 if it omits them.
  public final TextField lastSymbol = new TextField();
  public int lastSideCode;

  // The fill that a bust reverses. The sequence number is 0 if that is unknown.
  public int bustedPartition;
  public long bustedSequence;

  /** Whether a backfill has added the event, so that the book lacked the order at that time. */
  boolean isBackfilled;

  /** The offset of the order's previous event, or 0. */
  long previousOffset;

  public boolean isOpen() {
    return closure == Closure.NONE;
  }

  /** Returns whether one record causes this event for many orders. */
  public boolean isBulk() {
    return cause == RecordType.MASS_CANCEL
        || cause == RecordType.KILL_SWITCH
        || cause == RecordType.END_OF_DAY;
  }

  /** Returns whether the event has the ID, the quantity and the price of a fill or a bust. */
  public boolean hasTrade() {
    return change == OrderChange.FILL
        || change == OrderChange.BUST
        || change == OrderChange.UNMATCHED_TRADE;
  }

  public boolean hasCancel() {
    return cancelId.getLength() > 0;
  }

  public boolean hasReplaceRequest() {
    return pendingReplaceId.getLength() > 0;
  }

  public boolean isCancelPending() {
    return isOpen() && hasCancel() && change != OrderChange.CANCEL_REJECTED;
  }

  public boolean isReplacePending() {
    return isOpen()
        && hasReplaceRequest()
        && change != OrderChange.REPLACED
        && change != OrderChange.REPLACE_REJECTED;
  }

  /** Returns whether the change is the one that this client's cancel or replace has asked for. */
  public boolean answersRequestOf(long requesterHash) {
    return switch (change) {
      case PENDING_CANCEL -> cancelClientHash == requesterHash && cause == RecordType.CANCEL;
      case CANCELLED -> cancelClientHash == requesterHash;
      case PENDING_REPLACE, REPLACED -> replaceClientHash == requesterHash;
      default -> false;
    };
  }

  /** Returns the client whose order, cancel or replace has caused the event, or 0. */
  public long getRequesterHash() {
    return switch (cause) {
      case ORDER -> clientHash;
      case CANCEL -> cancelClientHash;
      case REPLACE -> replaceClientHash;
      default -> 0;
    };
  }

  /** Returns the ID of the last replace that took effect, or else the order's own. */
  public TextField getCurrentId() {
    return replaceId.getLength() > 0 ? replaceId : id;
  }

  public BigDecimal computeOpenQuantity() {
    return isOpen() ? computeUnfilledQuantity(quantity) : BigDecimal.ZERO;
  }

  public BigDecimal computeAveragePrice() {
    return filledQuantity.signum() == 0
        ? BigDecimal.ZERO
        : filledValue.divide(filledQuantity, AVERAGE_PRICE_DECIMALS, RoundingMode.HALF_EVEN);
  }

  /** An expired order is {@link OrderStatus#CLOSED}. */
  public OrderStatus getStatus() {
    return switch (closure) {
      case FILLED -> OrderStatus.FILLED;
      case CANCELLED -> OrderStatus.CANCELLED;
      case EXPIRED -> OrderStatus.CLOSED;
      case REJECTED -> OrderStatus.REJECTED;
      case NONE -> {
        if (isCancelPending() || isRecalled) {
          yield OrderStatus.PENDING_CANCEL;
        } else if (isReplacePending()) {
          yield OrderStatus.PENDING_REPLACE;
        }
        yield filledQuantity.signum() == 0 ? OrderStatus.OPEN : OrderStatus.PARTIALLY_FILLED;
      }
    };
  }

  BigDecimal computeUnfilledQuantity(long totalQuantity) {
    return Quantities.toDecimal(totalQuantity).subtract(filledQuantity).max(BigDecimal.ZERO);
  }

  /** Returns whether a client other than the order's has a cancel or a replace in this event. */
  boolean hasOtherRequester() {
    return (cancelClientHash != 0 && cancelClientHash != clientHash)
        || (replaceClientHash != 0 && replaceClientHash != clientHash)
        || (supersededClientHash != 0 && supersededClientHash != clientHash);
  }

  /** Returns whether this event ends a replace's request, so that some ID is no longer a name. */
  boolean hasFormerName() {
    return hasReplaceRequest() && !isReplacePending();
  }

  TextField getFormerName() {
    return change == OrderChange.REPLACED ? detailId : pendingReplaceId;
  }

  int getFormerNameDay() {
    return change == OrderChange.REPLACED ? detailDay : pendingReplaceDay;
  }

  /** Keeps only the order's state. */
  void clearEvent() {
    if (!isCancelPending()) {
      cancelId.useStorage(0);
      cancelClientHash = 0;
    }
    if (!isReplacePending()) {
      pendingReplaceId.useStorage(0);
      pendingReplaceDay = 0;
      replaceClientHash = 0;
      pendingQuantity = 0;
      pendingPrice = 0;
    }
    change = OrderChange.NONE;
    detailId.useStorage(0);
    detailDay = 0;
    supersededClientHash = 0;
    lastQuantity = 0;
    lastPrice = 0;
    lastSymbol.useStorage(0);
    lastSideCode = 0;
    bustedPartition = 0;
    bustedSequence = 0;
  }

  static void copyText(TextField source, TextField target) {
    int length = source.getLength();
    target.useStorage(length).putBytes(0, source.getBuffer(), source.getOffset(), length);
  }

  /** The ring's header has the account and the client's hash. */
  void encodeFields(FieldCodec output) {
    output.putText(id).putNumber(day).putText(client).putText(symbol).putNumber(sideCode);
    output.putNumber(timeInForce.value()).putNumber(orderSequence).putNumber(orderGatewayId);
    output.putNumber(quantity).putNumber(price).putDecimal(filledQuantity).putDecimal(filledValue);
    output.putNumber(closure.ordinal()).putNumber(decision.code());
    output.putText(replaceId).putNumber(replaceDay).putText(cancelId).putNumber(cancelClientHash);
    output.putText(pendingReplaceId).putNumber(pendingReplaceDay).putNumber(replaceClientHash);
    output.putNumber(pendingQuantity).putNumber(pendingPrice);
    output.putNumber(Flags.encode(isRecalled)).putNumber(Flags.encode(isExpiring));
    output.putNumber(change.ordinal()).putNumber(cause.getCode()).putNumber(reason.code());
    output.putNumber(partition).putNumber(sequence).putNumber(timeMicros).putNumber(gatewayId);
    output
        .putNumber(requestDay)
        .putText(detailId)
        .putNumber(detailDay)
        .putNumber(lastQuantity)
        .putNumber(lastPrice);
    output.putNumber(bustedPartition).putNumber(bustedSequence).putNumber(previousOffset);
    output.putNumber(supersededClientHash).putText(lastSymbol).putNumber(lastSideCode);
    output.putNumber(Flags.encode(isBackfilled));
  }

  void decodeFields(FieldCodec input) {
    input.readText(id);
    day = input.readInt();
    input.readText(client);
    input.readText(symbol);
    sideCode = input.readInt();
    timeInForce = TimeInForce.get(input.readInt());
    orderSequence = input.readNumber();
    orderGatewayId = input.readInt();
    quantity = input.readNumber();
    price = input.readNumber();
    filledQuantity = input.readDecimal();
    filledValue = input.readDecimal();
    closure = CLOSURES[input.readInt()];
    decision = Objects.requireNonNull(Reason.fromCode((byte) input.readInt()));
    input.readText(replaceId);
    replaceDay = input.readInt();
    input.readText(cancelId);
    cancelClientHash = input.readNumber();
    input.readText(pendingReplaceId);
    pendingReplaceDay = input.readInt();
    replaceClientHash = input.readNumber();
    pendingQuantity = input.readNumber();
    pendingPrice = input.readNumber();
    isRecalled = input.readInt() != 0;
    isExpiring = input.readInt() != 0;
    change = CHANGES[input.readInt()];
    cause = RecordType.fromCode(input.readInt());
    reason = Objects.requireNonNull(Reason.fromCode((byte) input.readInt()));
    partition = input.readInt();
    sequence = input.readNumber();
    timeMicros = input.readNumber();
    gatewayId = input.readInt();
    requestDay = input.readInt();
    input.readText(detailId);
    detailDay = input.readInt();
    lastQuantity = input.readNumber();
    lastPrice = input.readNumber();
    bustedPartition = input.readInt();
    bustedSequence = input.readNumber();
    previousOffset = input.readNumber();
    supersededClientHash = input.readNumber();
    input.readText(lastSymbol);
    lastSideCode = input.readInt();
    isBackfilled = input.readInt() != 0;
  }
}
