package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.TagNames;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.record.Side;
import org.jspecify.annotations.Nullable;

/** A reusable copy of an application message: what to submit, and what its report repeats. */
final class FixRequest {
  static final String NO_ORDER_ID = "NONE";

  private static final int MAX_ORDINARY_CHARACTERS = 512;
  private static final String FIX_SIDES = "123456789ABCDEFG";
  private static final String FIX_MASS_CANCEL_TYPES = "1234567";

  // The received texts. An absent field is empty.
  final FieldValue accountText = new FieldValue();
  final FieldValue id = new FieldValue();
  final FieldValue originalId = new FieldValue();
  final FieldValue symbol = new FieldValue();
  final FieldValue quantity = new FieldValue();
  final FieldValue price = new FieldValue();
  final FieldValue statusRequestId = new FieldValue();

  RequestType type = RequestType.ORDER;
  long sequenceNumber;
  char side;
  char massCancelType;
  boolean isMarkedAsResend;

  /** TransactTime(60) in seconds since the epoch, or 0 for a status request. */
  long transactSeconds;

  /** The date that contains {@link #transactSeconds}, or 0 if the calendar has none. */
  int tradingDay;

  /** An account that the client may use, or else 0. */
  long account;

  String clientName = "";

  /** The trading day in OrderID(37), or 0 if there is none. */
  int orderDay;

  /** Whether {@link #parseContent} has set the content, as it can despite an unsupported field. */
  boolean hasContent;

  /** Throws {@link FieldException} if {@code message} violates FIX itself. */
  void copyFields(RequestType type, InboundMessage message) {
    this.type = type;
    account = 0;
    orderDay = 0;
    hasContent = false;
    sequenceNumber = message.getUnsignedLong(FIX44Tags.MsgSeqNum);
    isMarkedAsResend =
        message.getFlag(FIX44Tags.PossResend) || message.getFlag(FIX44Tags.PossDupFlag);
    boolean isQuery = type == RequestType.STATUS_QUERY;
    transactSeconds = isQuery ? 0 : message.getEpochMillis(FIX44Tags.TransactTime) / 1000;
    copyText(isQuery ? message.findValue(FIX44Tags.OrdStatusReqID) : null, statusRequestId);
    copyText(message.getValue(FIX44Tags.ClOrdID), id);
    copyText(message.findValue(FIX44Tags.Account), accountText);
    copyText(
        type == RequestType.CANCEL ? message.getValue(FIX44Tags.OrigClOrdID) : null, originalId);
    copyText(type == RequestType.ORDER ? message.findValue(FIX44Tags.OrderQty) : null, quantity);
    copyText(type == RequestType.ORDER ? message.findValue(FIX44Tags.Price) : null, price);
    if (type == RequestType.MASS_CANCEL) {
      massCancelType = message.getCode(FIX44Tags.MassCancelRequestType, FIX_MASS_CANCEL_TYPES);
    } else {
      copyText(message.getValue(FIX44Tags.Symbol), symbol);
      side = message.getCode(FIX44Tags.Side, FIX_SIDES);
    }
    if (type == RequestType.ORDER) {
      // FIX requires the field. FieldPolicy checks its value.
      message.getValue(FIX44Tags.OrdType);
    }
  }

  /**
   * Sets {@link #account} and {@code content}, after {@link #copyFields}.
   *
   * @throws IllegalArgumentException if a field is missing, malformed or unsupported
   * @throws PermissionException if {@code client} may not use the account
   */
  void parseContent(InboundMessage message, Client client, FieldPolicy policy, Request content) {
    account = parseAccount(message, client.permissions());
    clientName = client.name();
    try {
      parseValues(message, content);
    } catch (IllegalArgumentException e) {
      // An unsupported field explains more, such as the OrdType of an order without a price.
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
        <= MAX_ORDINARY_CHARACTERS;
  }

  /** Returns the ClOrdID of the order that this request is about. */
  FieldValue getOrderClOrdId() {
    return type == RequestType.CANCEL ? originalId : id;
  }

  private void parseValues(InboundMessage message, Request content) {
    orderDay = parseOrderDay(message.findValue(FIX44Tags.OrderID));
    Request parsed =
        switch (type) {
          case ORDER ->
              content.setOrder(
                  account,
                  id,
                  symbol,
                  parseSide(),
                  parseLong(FIX44Tags.OrderQty, quantity),
                  FieldParser.parsePositiveMoney(checkPresent(FIX44Tags.Price, price), price));
          case CANCEL ->
              content.setCancel(account, id, originalId, symbol, parseSide()).setOrderDay(orderDay);
          case MASS_CANCEL -> parseMassCancel(content);
          case STATUS_QUERY -> content.setOrderStatusQuery(account, id);
        };
    parsed.setClient(clientName);
    hasContent = true;
  }

  private long parseAccount(InboundMessage message, Permissions permissions) {
    FieldValue orderId = message.findValue(FIX44Tags.OrderID);
    if (accountText.isEmpty() && type.namesOrder() && orderId != null && isAssigned(orderId)) {
      return permissions.checkAccount(OrderIds.parseAccount(orderId));
    }
    // FIX 4.4 defines no Account in this message, so not every engine can send one.
    if (type == RequestType.MASS_CANCEL && accountText.isEmpty()) {
      return permissions.getOnlyAccount();
    }
    return permissions.checkAccount(parseLong(FIX44Tags.Account, accountText));
  }

  private Request parseMassCancel(Request content) {
    if (massCancelType != MassCancelRequestTypeValues.CancelAllOrders) {
      throw new UnsupportedFieldException(
          FIX44Tags.MassCancelRequestType, String.valueOf(massCancelType), "7 (all orders)");
    }
    return content.setMassCancel(account, id);
  }

  private Side parseSide() {
    return switch (side) {
      case SideValues.Buy -> Side.BUY;
      case SideValues.Sell -> Side.SELL;
      default ->
          throw new UnsupportedFieldException(
              FIX44Tags.Side, String.valueOf(side), "1 (buy), 2 (sell)");
    };
  }

  private int parseOrderDay(@Nullable FieldValue orderId) {
    return orderId != null && isAssigned(orderId)
        ? OrderIds.parseDay(orderId, account, getOrderClOrdId())
        : 0;
  }

  private static boolean isAssigned(FieldValue orderId) {
    return !orderId.contentEquals(NO_ORDER_ID);
  }

  private static long parseLong(int tag, CharSequence text) {
    return FieldParser.parsePositiveLong(checkPresent(tag, text), text);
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
