package dev.orderpipe.workload.replay;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The columns of a request file. */
enum Column {
  TIME_US,
  GATEWAY,
  TYPE,
  ACCOUNT,
  ID,
  SYMBOL,
  SIDE,
  QUANTITY,
  PRICE,
  AMOUNT,
  ORDER_ID,
  TRADING_DAY;

  static Optional<Column> findByHeader(String header) {
    return Arrays.stream(values()).filter(column -> isSameName(column.name(), header)).findFirst();
  }

  /** Ignores letter case and word separators, so that "Order ID" names {@link #ORDER_ID}. */
  static boolean isSameName(String first, String second) {
    return removeSeparators(first).equalsIgnoreCase(removeSeparators(second));
  }

  private static String removeSeparators(String name) {
    return name.replaceAll("[\\h\\v_-]", "");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
