package dev.orderpipe.client;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestFields;
import dev.orderpipe.protocol.record.Side;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Checks of the public API's arguments. */
final class Arguments {
  private Arguments() {}

  static void checkPrice(String name, long price) {
    if (price == 0 || !Prices.isValid(price)) {
      throw createError(name, "a positive result of Prices.parse", price);
    }
  }

  /** Throws the error for the first field that breaks the rules of {@code type}, if any. */
  static void checkFields(
      RecordType type,
      boolean hasOrderId,
      boolean hasSymbol,
      Side side,
      long quantity,
      long priceOrAmount) {
    boolean hasPrice = type.requiresField(RequestFields.QUANTITY);
    checkPresence(type, RequestFields.ORDER_ID, "orderId", hasOrderId);
    checkPresence(type, RequestFields.SYMBOL, "symbol", hasSymbol);
    checkPresence(type, RequestFields.SIDE, "side", side != Side.NULL_VAL);
    checkPresence(type, RequestFields.QUANTITY, "quantity", quantity != 0);
    if (type != RecordType.ORDER) {
      checkPresence(type, RequestFields.PRICE, hasPrice ? "price" : "amount", priceOrAmount != 0);
    }
    if (!Quantities.isValid(quantity)) {
      throw createError("quantity", "a result of Quantities.parse", quantity);
    }
    if (priceOrAmount < 0 && !(hasPrice && Prices.isValid(priceOrAmount))) {
      throw createError(hasPrice ? "price" : "amount", "positive", priceOrAmount);
    }
  }

  private static void checkPresence(RecordType type, int field, String name, boolean isPresent) {
    if (isPresent ? !type.allowsField(field) : type.requiresField(field)) {
      String typeName = type.name().toLowerCase(Locale.ROOT);
      throw new IllegalArgumentException(
          isPresent
              ? "a request of the type " + typeName + " has no " + name
              : name + " must be given, and not 0, in a request of the type " + typeName);
    }
  }

  static void checkOperatorAndShortCause(String operator, String cause) {
    checkTextLength("operator", operator, Limits.MAX_OPERATOR_BYTES);
    checkTextLength("cause", cause, Limits.MAX_SHORT_CAUSE_BYTES);
  }

  static void checkOperatorAndCause(String operator, String cause) {
    checkTextLength("operator", operator, Limits.MAX_OPERATOR_BYTES);
    checkTextLength("cause", cause, Limits.MAX_CAUSE_BYTES);
  }

  static IllegalArgumentException createError(String name, String rule, Object value) {
    return new IllegalArgumentException(name + " must be " + rule + ", but is " + value);
  }

  static void checkTextLength(String name, String text, int maxBytes) {
    int length = text.getBytes(StandardCharsets.UTF_8).length;
    if (length > maxBytes) {
      throw createError(name, "at most " + maxBytes + " bytes of UTF-8", length);
    }
  }
}
