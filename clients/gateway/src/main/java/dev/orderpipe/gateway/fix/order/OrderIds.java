package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.TradingDays;

/**
 * OrderID(37) has the form {@code DAY-ACCOUNT-CLORDID}, so it is equal on every gateway. Releases
 * before 0.4.0 counted the days from 1. The cluster takes such a number as the epoch day of that
 * value, which no other order has.
 */
final class OrderIds {
  private static final int MAX_DAY_NUMBER = 9999;
  private static final int LAST_NUMBERED_DATE = TradingDays.fromEpochDay(MAX_DAY_NUMBER);

  private OrderIds() {}

  /** Returns whether {@code day}, a result of {@link #parseDay}, stands for a day number. */
  static boolean isDayNumber(int day) {
    return day != TradingDays.NONE && day <= LAST_NUMBERED_DATE;
  }

  static FieldValue appendOrderId(FieldValue target, int day, long account, FieldValue clOrdId) {
    return target
        .appendNumber(formatDay(day))
        .appendCharacter('-')
        .appendNumber(account)
        .appendCharacter('-')
        .appendText(clOrdId);
  }

  static long parseAccount(CharSequence orderId) {
    int start = Math.min(findSeparator(orderId, 0) + 1, orderId.length());
    return FieldParser.parsePositiveLong(
        "the account in OrderID(37)",
        orderId.toString().substring(start, findSeparator(orderId, start)));
  }

  /**
   * Returns the date in {@code orderId}, or {@link TradingDays#UNDATED_ORDER}. It must name {@code
   * account} and {@code clOrdId}.
   */
  static int parseDay(CharSequence orderId, long account, CharSequence clOrdId) {
    int dayEnd = findSeparator(orderId, 0);
    int accountEnd = findSeparator(orderId, dayEnd + 1);
    boolean matches = accountEnd + 1 + clOrdId.length() == orderId.length();
    for (int index = 0; matches && index < clOrdId.length(); index++) {
      matches = orderId.charAt(accountEnd + 1 + index) == clOrdId.charAt(index);
    }
    try {
      if (matches && Long.parseLong(orderId, dayEnd + 1, accountEnd, 10) == account) {
        int day = Integer.parseInt(orderId, 0, dayEnd, 10);
        if (day == 0) {
          return TradingDays.UNDATED_ORDER;
        } else if (day > 0 && day <= MAX_DAY_NUMBER) {
          return TradingDays.fromEpochDay(day);
        } else if (TradingDays.isDate(day)) {
          return day;
        }
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw new IllegalArgumentException(
        "OrderID(37) " + orderId + " is not that of order '" + clOrdId + "' of account " + account);
  }

  private static int formatDay(int day) {
    if (day == TradingDays.UNDATED_ORDER) {
      return TradingDays.NONE;
    }
    return isDayNumber(day) ? TradingDays.toEpochDay(day) : day;
  }

  private static int findSeparator(CharSequence text, int start) {
    int index = start;
    while (index < text.length() && text.charAt(index) != '-') {
      index++;
    }
    return index;
  }
}
