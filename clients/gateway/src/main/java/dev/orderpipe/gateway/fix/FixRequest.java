package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.dispatch.ClientRequest;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.record.Side;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.function.ToLongBiFunction;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderCancelRequest;

/** A NewOrderSingle or an OrderCancelRequest that has passed dictionary validation. */
record FixRequest(Message message) {
  static final int SIDE_TAG = quickfix.field.Side.FIELD;

  /** A valid FIX value that the pipeline does not implement. */
  static final class UnsupportedValueException extends IllegalArgumentException {
    UnsupportedValueException(String name, String value, String supportedValues) {
      super("unsupported " + name + " " + value + "; supported: " + supportedValues);
    }
  }

  boolean isOrder() {
    return hasHeaderValue(MsgType.FIELD, NewOrderSingle.MSGTYPE);
  }

  boolean isCancel() {
    return hasHeaderValue(MsgType.FIELD, OrderCancelRequest.MSGTYPE);
  }

  boolean isMarkedAsResend() {
    return hasHeaderValue(PossResend.FIELD, "Y") || hasHeaderValue(PossDupFlag.FIELD, "Y");
  }

  Instant getTransactTime() throws FieldNotFound {
    return message.getUtcTimeStamp(TransactTime.FIELD).toInstant(ZoneOffset.UTC);
  }

  /**
   * Converts the message.
   *
   * @throws IllegalArgumentException if a field is missing, malformed or unsupported
   * @throws PermissionException if the account is not in {@code permissions}
   */
  ClientRequest toClientRequest(Permissions permissions) {
    long account =
        permissions.checkAccount(
            parseField("Account(1)", Account.FIELD, FieldParser::parsePositiveLong));
    String id = getField("ClOrdID(11)", ClOrdID.FIELD);
    if (isCancel()) {
      return ClientRequest.createCancel(
          account, id, getField("OrigClOrdID(41)", OrigClOrdID.FIELD));
    }
    checkValue("OrdType(40)", OrdType.FIELD, OrdType.LIMIT, "limit");
    checkValue("TimeInForce(59)", TimeInForce.FIELD, TimeInForce.DAY, "day");
    return ClientRequest.createOrder(
        account,
        id,
        getField("Symbol(55)", Symbol.FIELD),
        parseSide(),
        parseField("OrderQty(38)", OrderQty.FIELD, FieldParser::parsePositiveLong),
        parseField("Price(44)", Price.FIELD, FieldParser::parsePositiveMoney));
  }

  private Side parseSide() {
    String side = getField("Side(54)", SIDE_TAG);
    return switch (side) {
      case "1" -> Side.BUY;
      case "2" -> Side.SELL;
      default -> throw new UnsupportedValueException("Side(54)", side, "1 (buy), 2 (sell)");
    };
  }

  private void checkValue(String name, int tag, char supportedValue, String meaning) {
    String expected = String.valueOf(supportedValue);
    String value = message.getOptionalString(tag).orElse(expected);
    if (!value.equals(expected)) {
      throw new UnsupportedValueException(name, value, expected + " (" + meaning + ")");
    }
  }

  private long parseField(String name, int tag, ToLongBiFunction<String, String> parser) {
    return parser.applyAsLong(name, getField(name, tag));
  }

  private String getField(String name, int tag) {
    return message
        .getOptionalString(tag)
        .orElseThrow(() -> new IllegalArgumentException(name + " is missing"));
  }

  private boolean hasHeaderValue(int tag, String value) {
    return message.getHeader().getOptionalString(tag).filter(value::equals).isPresent();
  }
}
