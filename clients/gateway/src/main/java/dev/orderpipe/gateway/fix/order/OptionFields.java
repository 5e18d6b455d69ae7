package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The fields of an option's order. The pipeline knows only Symbol(55) and Side(54), so each of the
 * others must repeat what those two say.
 */
final class OptionFields {
  /** An OSI symbol: the root, the expiry as yymmdd, C or P, and the strike in thousandths. */
  private static final Pattern OSI_SYMBOL =
      Pattern.compile("[A-Z0-9.]{1,6} *([0-9]{6})([CP])([0-9]{8})");

  // These are only in FIX 4.2.
  private static final int PUT_OR_CALL = 201;
  private static final int MATURITY_DAY = 205;

  private OptionFields() {}

  /** Returns false if the field is none of these. Throws if it contradicts {@code message}. */
  static boolean tryCheckField(int tag, InboundMessage message) {
    switch (tag) {
      case FIX44Tags.PositionEffect -> checkPositionEffect(message);
      case FIX44Tags.SecurityType -> {
        if (!message.getValue(tag).contentEquals("OPT")) {
          return false;
        }
        matchSymbol(tag, message);
      }
      case PUT_OR_CALL,
          MATURITY_DAY,
          FIX44Tags.MaturityMonthYear,
          FIX44Tags.MaturityDate,
          FIX44Tags.StrikePrice ->
          checkTerm(tag, message.getValue(tag), matchSymbol(tag, message));
      default -> {
        return false;
      }
    }
    return true;
  }

  private static void checkPositionEffect(InboundMessage message) {
    FieldValue effect = message.getValue(FIX44Tags.PositionEffect);
    FieldValue side = message.getValue(FIX44Tags.Side);
    if (!(effect.contentEquals("O") && !side.contentEquals("2"))
        && !(effect.contentEquals("C") && !side.contentEquals("5"))) {
      throw new UnsupportedFieldException(
          FIX44Tags.PositionEffect, effect, "O (open) with Side(54) 1 or 5, C (close) with 1 or 2");
    }
  }

  private static Matcher matchSymbol(int tag, InboundMessage message) {
    Matcher symbol = OSI_SYMBOL.matcher(message.getValue(FIX44Tags.Symbol));
    if (!symbol.matches()) {
      throw new UnsupportedFieldException(
          tag,
          message.getValue(tag),
          "only with an OSI symbol in Symbol(55), such as IBM270115C00190000");
    }
    return symbol;
  }

  private static void checkTerm(int tag, FieldValue value, Matcher symbol) {
    String date = "20" + symbol.group(1);
    String expected =
        switch (tag) {
          case PUT_OR_CALL -> symbol.group(2).equals("C") ? "1" : "0";
          case MATURITY_DAY -> date.substring(6);
          case FIX44Tags.MaturityMonthYear ->
              value.length() == date.length() ? date : date.substring(0, 6);
          case FIX44Tags.MaturityDate -> date;
          default -> new BigDecimal(symbol.group(3)).movePointLeft(3).toPlainString();
        };
    if (!value.toString().matches("[0-9]{1,9}(\\.[0-9]{0,9})?")
        || new BigDecimal(value.toString()).compareTo(new BigDecimal(expected)) != 0) {
      throw new UnsupportedFieldException(tag, value, expected + ", as in Symbol(55)");
    }
  }
}
