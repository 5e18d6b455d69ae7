package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.TagNames;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import org.jspecify.annotations.Nullable;

/** A reusable copy of an application message: what to submit, and what its report repeats. */
final class FixRequest {

  private static final int MAX_ORDINARY_CHARACTERS = 768;
  static final String FIX_SIDES = "123456789ABCDEFG";
  private static final String FIX_MASS_CANCEL_TYPES = "1234567";

  // The received texts. An absent field is empty.
  final FieldValue accountText = new FieldValue();
  final FieldValue id = new FieldValue();
  final FieldValue originalId = new FieldValue();
  final FieldValue symbol = new FieldValue();
  final FieldValue quantity = new FieldValue();
  final FieldValue price = new FieldValue();
  final FieldValue statusRequestId = new FieldValue();
  final FieldValue orderType = new FieldValue();
  final FieldValue timeInForce = new FieldValue();

  final OrderId orderId = new OrderId();
  final AuditFields auditFields = new AuditFields();

  RequestType type = RequestType.ORDER;
  long sequenceNumber;
  char side;
  char massCancelType;
  boolean isMarkedAsResend;
  boolean isPossibleDuplicate;

  /** TransactTime(60) in microseconds since the epoch, or 0 for a status request. */
  long transactMicros;

  /** The date that contains {@link #transactMicros}, or 0 if the calendar has none. */
  int tradingDay;

  /** An account that the client may use, or else 0. */
  long account;

  String clientName = "";

  /** Whether {@link #parseContent} has set the content, as it can despite an unsupported field. */
  boolean hasContent;

  // The terms of an order that has content.
  private Side parsedSide = Side.NULL_VAL;
  long parsedQuantity;
  long parsedLimit;
  private TimeInForce parsedTimeInForce = TimeInForce.DAY;

  /** Throws {@link FieldException} if {@code message} violates FIX itself. */
  void copyFields(RequestType type, InboundMessage message) {
    this.type = type;
    account = 0;
    hasContent = false;
    sequenceNumber = message.getUnsignedLong(FIX44Tags.MsgSeqNum);
    isPossibleDuplicate = message.getFlag(FIX44Tags.PossDupFlag);
    isMarkedAsResend = message.getFlag(FIX44Tags.PossResend) || isPossibleDuplicate;
    boolean isQuery = type == RequestType.STATUS_QUERY;
    transactMicros = isQuery ? 0 : message.getEpochMicros(FIX44Tags.TransactTime);
    copyText(isQuery ? message.findValue(FIX44Tags.OrdStatusReqID) : null, statusRequestId);
    copyText(message.getValue(FIX44Tags.ClOrdID), id);
    copyText(message.findValue(FIX44Tags.Account), accountText);
    copyText(type.changesOrder() ? message.getValue(FIX44Tags.OrigClOrdID) : null, originalId);
    copyText(type.setsTerms() ? message.findValue(FIX44Tags.OrderQty) : null, quantity);
    copyText(type.setsTerms() ? message.findValue(FIX44Tags.Price) : null, price);
    if (type == RequestType.MASS_CANCEL) {
      massCancelType = message.getCode(FIX44Tags.MassCancelRequestType, FIX_MASS_CANCEL_TYPES);
    } else {
      copyText(message.getValue(FIX44Tags.Symbol), symbol);
      side = message.getCode(FIX44Tags.Side, FIX_SIDES);
    }
    copyText(type.setsTerms() ? message.getValue(FIX44Tags.OrdType) : null, orderType);
    copyText(type.setsTerms() ? message.findValue(FIX44Tags.TimeInForce) : null, timeInForce);
    orderId.copyText(type.namesOrder() ? message.findValue(FIX44Tags.OrderID) : null);
    auditFields.readFields(message);
  }

  /**
   * Sets {@link #account} and {@code content}, after {@link #copyFields}.
   *
   * @throws IllegalArgumentException if a field is missing, malformed or unsupported
   * @throws PermissionException if {@code client} may not use the account
   */
  void parseContent(InboundMessage message, Client client, FieldPolicy policy, Request content) {
    clientName = client.name();
    if (type != RequestType.STATUS_QUERY) {
      client.permissions().checkMaySubmit();
    }
    account = parseAccount(client.permissions());
    try {
      parseValues(content);
    } catch (IllegalArgumentException e) {
      // An unsupported field explains more, such as the CashOrderQty of an order without a
      // quantity.
      policy.checkFields(type, message);
      throw e;
    }
    policy.checkFields(type, message);
  }

  /** Returns whether an earlier attempt may have applied to another account. */
  boolean isResendWithoutAccount() {
    return isMarkedAsResend && accountText.isEmpty() && type == RequestType.MASS_CANCEL;
  }

  /** Returns false once long values have grown the buffers, which never shrink. */
  boolean hasOrdinaryLength() {
    return accountText.getCapacity()
            + id.getCapacity()
            + originalId.getCapacity()
            + symbol.getCapacity()
            + quantity.getCapacity()
            + price.getCapacity()
            + statusRequestId.getCapacity()
            + orderType.getCapacity()
            + timeInForce.getCapacity()
            + 2 * orderId.text.getCapacity()
        <= MAX_ORDINARY_CHARACTERS;
  }

  long getTransactSeconds() {
    return transactMicros / 1_000_000;
  }

  /**
   * Returns the ID that names the order that this request is about. That in OrderID(37) prevails,
   * because it is also valid after any replace.
   */
  FieldValue getOrderClOrdId() {
    if (orderId.isParsed()) {
      return orderId.clOrdId;
    }
    return type.changesOrder() ? originalId : id;
  }

  private void parseValues(Request content) {
    if (!orderId.text.isEmpty()) {
      parseOrderId();
    }
    Request parsed =
        switch (type) {
          case ORDER -> {
            parsedLimit = parseLimit();
            parsedSide = parseSide();
            parsedQuantity = parseQuantity();
            content.setContent(
                RecordType.ORDER,
                account,
                id,
                null,
                symbol,
                parsedSide,
                parsedQuantity,
                parsedLimit);
            parsedTimeInForce = parseTimeInForce();
            yield content.setTimeInForce(parsedTimeInForce);
          }
          case CANCEL ->
              content
                  .setCancel(account, id, getOrderClOrdId(), symbol, parseSide())
                  .setOrderDay(orderId.day);
          case REPLACE -> {
            long limit = parseLimit();
            parseTimeInForce();
            yield content
                .setContent(
                    RecordType.REPLACE,
                    account,
                    id,
                    getOrderClOrdId(),
                    symbol,
                    parseSide(),
                    parseQuantity(),
                    limit)
                .setOrderDay(orderId.day);
          }
          case MASS_CANCEL -> parseMassCancel(content);
          case STATUS_QUERY -> content.setOrderStatusQuery(account, getOrderClOrdId());
        };
    auditFields.addToRequest(parsed.setClient(clientName).setTransactTimeMicros(transactMicros));
    hasContent = true;
  }

  /** Returns whether this order has the terms of the new or rejected order in {@code event}. */
  boolean hasTermsOf(OrderEvent event) {
    return hasContent
        && symbol.contentEquals(event.symbol)
        && parsedSide.value() == event.sideCode
        && parsedQuantity == event.quantity
        && parsedLimit == event.price
        && parsedTimeInForce == event.timeInForce;
  }

  private long parseAccount(Permissions permissions) {
    if (accountText.isEmpty() && !orderId.text.isEmpty()) {
      orderId.parseText();
      return permissions.checkAccount(orderId.account);
    }
    // FIX 4.4 defines no Account in this message, so not every engine can send one.
    if (type == RequestType.MASS_CANCEL && accountText.isEmpty()) {
      return permissions.getOnlyAccount();
    }
    return permissions.checkAccount(
        FieldParser.parseAccount(checkPresent(FIX44Tags.Account, accountText), accountText));
  }

  private void parseOrderId() {
    if (orderId.isParsed()) {
      return;
    }
    orderId.parseText();
    if (orderId.account != account) {
      orderId.day = 0;
      throw new IllegalArgumentException(
          "OrderID(37) " + orderId.text + " is not of account " + accountText);
    }
  }

  private long parseQuantity() {
    return FieldParser.parsePositiveQuantity(checkPresent(FIX44Tags.OrderQty, quantity), quantity);
  }

  /** Returns 0 for a market order. */
  private long parseLimit() {
    if (orderType.contentEquals("2")) {
      return FieldParser.parsePositivePrice(checkPresent(FIX44Tags.Price, price), price);
    }
    if (type == RequestType.REPLACE || !orderType.contentEquals("1")) {
      throw new UnsupportedFieldException(
          FIX44Tags.OrdType,
          orderType,
          type == RequestType.REPLACE ? "2 (limit)" : "1 (market), 2 (limit)");
    }
    if (!price.isEmpty()) {
      throw new IllegalArgumentException("a market order must have no Price(44)");
    }
    return 0;
  }

  private TimeInForce parseTimeInForce() {
    if (timeInForce.isEmpty() || timeInForce.contentEquals("0")) {
      return TimeInForce.DAY;
    } else if (timeInForce.contentEquals("1")) {
      return TimeInForce.GTC;
    } else if (timeInForce.contentEquals("3")) {
      return TimeInForce.IOC;
    }
    throw new UnsupportedFieldException(
        FIX44Tags.TimeInForce,
        timeInForce,
        "0 (day), 1 (good till cancel), 3 (immediate or cancel)");
  }

  private Request parseMassCancel(Request content) {
    if (massCancelType != MassCancelRequestTypeValues.CancelAllOrders) {
      throw new UnsupportedFieldException(
          FIX44Tags.MassCancelRequestType, String.valueOf(massCancelType), "7 (all orders)");
    }
    return content.setMassCancel(account, id);
  }

  private Side parseSide() {
    if (FixCodes.findSide(side) == Side.NULL_VAL) {
      throw new UnsupportedFieldException(
          FIX44Tags.Side, String.valueOf(side), "1 (buy), 2 (sell), 5 (sell short)");
    }
    return FixCodes.findSide(side);
  }

  /** Returns the name of {@code tag}. */
  private static String checkPresent(int tag, CharSequence text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException(TagNames.getName(tag) + " is missing");
    }
    return TagNames.getName(tag);
  }

  private static void copyText(@Nullable FieldValue value, FieldValue target) {
    target.clear();
    if (value != null) {
      target.appendText(value);
    }
  }
}
