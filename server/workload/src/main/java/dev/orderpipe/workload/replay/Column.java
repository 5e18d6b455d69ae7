package dev.orderpipe.workload.replay;

import dev.orderpipe.workload.RequestType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The columns of a request file, which are also the options of {@code submit}. */
public enum Column {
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
  ORDER_DAY,
  TRADING_DAY;

  /** The columns that only some request types use. */
  public static final List<Column> TYPE_SPECIFIC =
      List.of(SYMBOL, SIDE, QUANTITY, PRICE, AMOUNT, ORDER_ID, ORDER_DAY);

  /** Applies to the {@link #TYPE_SPECIFIC} columns. */
  public boolean isRequiredFor(RequestType type) {
    return switch (type) {
      case ORDER -> this == SYMBOL || this == SIDE || this == QUANTITY || this == PRICE;
      case CANCEL -> this == ORDER_ID;
      case FILL -> this == ORDER_ID || this == QUANTITY || this == PRICE;
      case DEPOSIT, WITHDRAWAL, SETTLEMENT -> this == AMOUNT;
      case MASS_CANCEL -> false;
    };
  }

  /** Applies to the {@link #TYPE_SPECIFIC} columns. */
  public boolean isOptionalFor(RequestType type) {
    return type == RequestType.CANCEL
        ? this == SYMBOL || this == SIDE
        : type == RequestType.FILL && this == ORDER_DAY;
  }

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
