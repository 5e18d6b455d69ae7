package dev.orderpipe.client;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestFields;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import java.util.List;
import java.util.Locale;

/** A decision of an abandoned timeline, with its request. */
public final class LostDecision {
  /**
   * The names of the values of {@link #listFields}. From {@code type} on they are columns of a
   * request file.
   */
  public static final List<String> FIELD_NAMES =
      List.of(
          "outcome",
          "reason",
          "sequence",
          "type",
          "account",
          "id",
          "trading_day",
          "symbol",
          "side",
          "quantity",
          "price",
          "amount",
          "order_id",
          "order_day",
          "order_type",
          "time_in_force",
          "account_type",
          "account_status",
          "reject_subject");

  private final long sequence;
  private final Reason reason;
  private final Buffer record;

  /** Copies {@code request}. */
  public LostDecision(long sequence, Reason reason, Request request) {
    this(sequence, reason, request.getRecord(), 0);
  }

  LostDecision(long sequence, Reason reason, Buffer records, int offset) {
    this.sequence = sequence;
    this.reason = reason;
    record = new Buffer(BatchLayout.getRecordLength(records, offset));
    record.putBytes(0, records, offset, record.capacity());
  }

  /** Returns the position in the abandoned timeline; the new one gives it to another record. */
  public long getSequence() {
    return sequence;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns a new view of the request as it was sent. */
  public RequestReader readRequest() {
    return new RequestReader().wrap(record, 0);
  }

  /**
   * Returns the text of each of {@link #FIELD_NAMES}, which is empty if the request lacks the
   * field.
   */
  public List<String> listFields() {
    RequestReader request = readRequest();
    RecordType type = request.getType();
    int variant = request.getVariant();
    boolean isOrder = type == RecordType.ORDER;
    boolean hasPrice = type.requiresField(RequestFields.QUANTITY);
    return List.of(
        reason.outcome().toString(),
        reason.toString(),
        Long.toString(sequence),
        formatName(type),
        AccountIds.format(request.getAccount()),
        request.getId(),
        formatDay(request.getTradingDay()),
        request.getSymbol().toString(),
        request.getSide() == Side.NULL_VAL ? "" : formatName(request.getSide()),
        type.allowsField(RequestFields.QUANTITY) ? Quantities.format(request.getQuantity()) : "",
        hasPrice && request.getPrice() != 0 ? Prices.format(request.getPrice()) : "",
        !hasPrice && type.allowsField(RequestFields.AMOUNT)
            ? Money.format(request.getAmount())
            : "",
        request.getOrderId(),
        formatDay(request.getOrderDay()),
        isOrder ? formatName(RequestVariants.getOrderType(variant)) : "",
        isOrder ? formatName(RequestVariants.getTimeInForce(variant)) : "",
        type == RecordType.OPEN_ACCOUNT ? formatName(AccountType.get((short) variant)) : "",
        type == RecordType.SET_ACCOUNT_STATUS ? formatName(AccountStatus.get((short) variant)) : "",
        type == RecordType.VENUE_REJECT && variant != 0
            ? formatName(RejectSubject.get((short) variant))
            : "");
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String formatDay(int day) {
    return day == Request.UNDATED ? "" : Integer.toString(day);
  }

  @Override
  public String toString() {
    return String.join(" ", listFields().stream().filter(field -> !field.isEmpty()).toList());
  }
}
