package dev.orderpipe.audit;

import java.util.Locale;

/** The columns of an export, in their order. */
public enum AuditColumn {
  PARTITION,
  SEQUENCE,
  TIME,
  GATEWAY,
  TYPE,
  TRADING_DAY,
  ACCOUNT,
  ID,
  SYMBOL,
  SIDE,
  QUANTITY,
  PRICE,
  AMOUNT,
  ORDER_ID,
  OUTCOME,
  REASON,
  DUPLICATE_OF,
  OPERATOR,
  CAUSE,
  SETTING;

  private final String header = name().toLowerCase(Locale.ROOT);

  /** Returns whether a client or an operator chose the value freely. */
  boolean isFreeText() {
    return this == ID || this == ORDER_ID || this == SYMBOL || this == OPERATOR || this == CAUSE;
  }

  @Override
  public String toString() {
    return header;
  }
}
