package dev.orderpipe.client;

import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.Side;
import java.nio.charset.StandardCharsets;

/** Checks of the public API's arguments. */
final class Arguments {
  private Arguments() {}

  static long encodeSymbol(CharSequence symbol) {
    // One pass, and a check of the whole word: the branches per character are unpredictable.
    int length = symbol.length() <= Limits.MAX_SYMBOL_LENGTH ? symbol.length() : 0;
    long encoded = 0;
    for (int index = length - 1; index >= 0; index--) {
      encoded = (encoded << Byte.SIZE) | Math.clamp(symbol.charAt(index), 1, Byte.MAX_VALUE);
    }
    if (length == 0 || !FieldRules.isValidSymbol(encoded)) {
      throw createError("symbol", FieldRules.SYMBOL_RULE, "'" + symbol + "'");
    }
    return encoded;
  }

  static void checkSide(Side side) {
    if (side != Side.BUY && side != Side.SELL) {
      throw createError("side", "BUY or SELL", side);
    }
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
