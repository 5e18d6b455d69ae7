package dev.orderpipe.client;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.Side;
import java.nio.charset.StandardCharsets;

/** Checks of the public API's arguments. */
final class Arguments {
  private Arguments() {}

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
