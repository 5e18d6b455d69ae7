package dev.orderpipe.workload.replay;

import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestFields;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;

/**
 * The columns of a request file, which are also the options of {@code submit}, and of an instrument
 * file.
 */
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
  TRADING_DAY,
  ORDER_TYPE,
  TIME_IN_FORCE,
  ACCOUNT_TYPE,
  ACCOUNT_STATUS,
  REJECT_SUBJECT,
  TRANSACT_TIME,
  TRADER,
  CAPACITY,
  REFERENCE_PRICE,
  STATUS,
  MULTIPLIER,
  SHORTABLE;

  public static final List<Column> OF_REQUESTS = List.copyOf(EnumSet.range(TIME_US, CAPACITY));

  /** The columns that only some request types use. */
  public static final List<Column> TYPE_SPECIFIC =
      List.of(
          SYMBOL,
          SIDE,
          QUANTITY,
          PRICE,
          AMOUNT,
          ORDER_ID,
          ORDER_DAY,
          ORDER_TYPE,
          TIME_IN_FORCE,
          ACCOUNT_TYPE,
          ACCOUNT_STATUS,
          REJECT_SUBJECT);

  /** Applies to the {@link #TYPE_SPECIFIC} columns. A market order lacks its price. */
  public boolean isRequiredFor(RecordType type) {
    return switch (this) {
      case QUANTITY, AMOUNT, ACCOUNT_STATUS -> isUsedBy(type);
      default -> isUsedBy(type) && type.requiresField(getField());
    };
  }

  /** Applies to the {@link #TYPE_SPECIFIC} columns. */
  public boolean isUsedBy(RecordType type) {
    return switch (this) {
      case PRICE -> type.requiresField(RequestFields.QUANTITY);
      case AMOUNT -> type.allowsField(RequestFields.AMOUNT) && !PRICE.isUsedBy(type);
      case ORDER_TYPE, TIME_IN_FORCE -> type == RecordType.ORDER;
      case ACCOUNT_TYPE -> type == RecordType.OPEN_ACCOUNT;
      case ACCOUNT_STATUS -> type == RecordType.SET_ACCOUNT_STATUS;
      case REJECT_SUBJECT -> type == RecordType.VENUE_REJECT;
      default -> type.allowsField(getField());
    };
  }

  /** Returns whether {@code --ignore-columns} may name it. A later release must not change that. */
  boolean isIgnorable() {
    return compareTo(TRADING_DAY) > 0;
  }

  private int getField() {
    return switch (this) {
      case SYMBOL -> RequestFields.SYMBOL;
      case SIDE -> RequestFields.SIDE;
      case QUANTITY -> RequestFields.QUANTITY;
      case PRICE -> RequestFields.PRICE;
      case ORDER_ID -> RequestFields.ORDER_ID;
      case ORDER_DAY -> RequestFields.ORDER_DAY;
      default -> 0;
    };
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
