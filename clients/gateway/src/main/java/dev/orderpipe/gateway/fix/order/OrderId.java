package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.TradingDays;
import org.jspecify.annotations.Nullable;

/**
 * An OrderID(37). It has the form {@code DAY-NUMBER-CLORDID} or {@code DAY/NAME/CLORDID}, with the
 * order's own ClOrdID, so it is equal on every gateway. Releases before 0.4.0 counted the days from
 * 1. The cluster takes such a number as the epoch day of that value, which no other order has.
 * Reusable.
 */
final class OrderId {
  static final String NONE = "NONE";

  private static final int MAX_DAY_NUMBER = 9999;
  private static final int LAST_NUMBERED_DATE = TradingDays.fromEpochDay(MAX_DAY_NUMBER);
  private static final char NUMBER_SEPARATOR = '-';
  private static final char NAME_SEPARATOR = '/';

  /** The received text. It is empty if there is none, or if that is {@link #NONE}. */
  final FieldValue text = new FieldValue();

  // These are valid after parseText.
  final FieldValue accountText = new FieldValue();
  final FieldValue clOrdId = new FieldValue();
  long account;

  /** A date, {@link TradingDays#UNDATED_ORDER}, or 0 if no text has been parsed. */
  int day;

  void copyText(@Nullable FieldValue value) {
    day = 0;
    text.clear();
    if (value != null && !value.contentEquals(NONE)) {
      text.appendText(value);
    }
  }

  boolean isParsed() {
    return day != 0;
  }

  /** Returns whether {@link #day} stands for the day number of an earlier release. */
  boolean hasDayNumber() {
    return isParsed() && day <= LAST_NUMBERED_DATE;
  }

  /** Throws {@link IllegalArgumentException} unless a gateway can have assigned the text. */
  void parseText() {
    int dayEnd = 0;
    while (dayEnd < text.length() && Character.isDigit(text.charAt(dayEnd))) {
      dayEnd++;
    }
    char separator = dayEnd < text.length() ? text.charAt(dayEnd) : 0;
    int index = dayEnd + 1;
    for (accountText.clear(); index < text.length() && text.charAt(index) != separator; index++) {
      accountText.appendCharacter(text.charAt(index));
    }
    for (clOrdId.clear(); ++index < text.length(); ) {
      clOrdId.appendCharacter(text.charAt(index));
    }
    account = FieldParser.parseOrZero(accountText, AccountIds::parse);
    long number = text.parseDigits(0, dayEnd);
    if (account == 0
        || separator != selectSeparator(account)
        || !FieldRules.isValidId(clOrdId)
        || !(TradingDays.isDate(number) || (number >= 0 && number <= MAX_DAY_NUMBER))) {
      throw new IllegalArgumentException(
          "OrderID(37) " + text + " is not one that a gateway assigns");
    }
    if (number == 0) {
      day = TradingDays.UNDATED_ORDER;
    } else {
      day = number <= MAX_DAY_NUMBER ? TradingDays.fromEpochDay((int) number) : (int) number;
    }
  }

  /** {@code accountText} is the text of {@code account}, in any letter case. */
  static FieldValue appendOrderId(
      FieldValue target, int day, long account, FieldValue accountText, FieldValue clOrdId) {
    target.appendNumber(day).appendCharacter(selectSeparator(account));
    if (AccountIds.isNamed(account)) {
      for (int index = 0; index < accountText.length(); index++) {
        target.appendCharacter(Character.toUpperCase(accountText.charAt(index)));
      }
    } else {
      target.appendNumber(account);
    }
    return target.appendCharacter(selectSeparator(account)).appendText(clOrdId);
  }

  private static char selectSeparator(long account) {
    return AccountIds.isNamed(account) ? NAME_SEPARATOR : NUMBER_SEPARATOR;
  }
}
