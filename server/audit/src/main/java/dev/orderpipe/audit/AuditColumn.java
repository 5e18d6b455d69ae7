package dev.orderpipe.audit;

import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.subscriber.FeedEvent;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns of an export, in their order. */
enum AuditColumn {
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
  SETTING,
  CLIENT,
  ORDER_DAY;

  static final List<AuditColumn> ALL = List.of(values());

  private static final Set<AuditColumn> FREE_TEXT =
      EnumSet.of(ID, ORDER_ID, SYMBOL, OPERATOR, CAUSE, CLIENT);

  private final String header = name().toLowerCase(Locale.ROOT);

  /** Returns whether a client or an operator chose the value freely. */
  boolean isFreeText() {
    return FREE_TEXT.contains(this);
  }

  /** Returns null if {@code event} has no such field. */
  @Nullable Object getValue(FeedEvent event) {
    return switch (this) {
      case PARTITION -> event.getPosition().partition();
      case SEQUENCE -> event.getSequence();
      case TIME -> event.getTime();
      case GATEWAY -> omitZero(event.getGatewayId());
      case TYPE -> event.getType();
      case TRADING_DAY ->
          getIdentityValue(event, Math.max(event.getTradingDay(), event.getLegacyDayNumber()));
      case ACCOUNT -> getIdentityValue(event, event.getAccount());
      case ID -> omitEmpty(event.getId());
      case SYMBOL -> omitEmpty(event.getSymbol());
      case SIDE -> formatSide(event.getSide());
      case QUANTITY -> omitZero(event.getQuantity());
      case PRICE -> formatMoney(event.getPrice());
      case AMOUNT -> formatMoney(event.getAmount());
      case ORDER_ID -> omitEmpty(event.getOrderId());
      case OUTCOME -> event.getOutcome();
      case REASON -> event.getReason();
      case DUPLICATE_OF -> omitZero(event.getOriginalSequence());
      case OPERATOR -> omitEmpty(event.getOperator());
      case CAUSE -> omitEmpty(event.getCause());
      case SETTING -> omitEmpty(event.getSetting());
      case CLIENT -> omitEmpty(event.getClient());
      case ORDER_DAY -> omitZero(Math.max(event.getOrderDay(), event.getLegacyOrderDayNumber()));
    };
  }

  @Override
  public String toString() {
    return header;
  }

  /** A request may name day 0, and a rejected one account 0. */
  private static @Nullable Long getIdentityValue(FeedEvent event, long value) {
    return value == 0 && event.getId().isEmpty() ? null : value;
  }

  private static @Nullable Long omitZero(long value) {
    return value == 0 ? null : value;
  }

  private static @Nullable String omitEmpty(String text) {
    return text.isEmpty() ? null : text;
  }

  private static @Nullable String formatMoney(long value) {
    return value == 0 ? null : Money.format(value);
  }

  private static @Nullable String formatSide(Side side) {
    return switch (side) {
      case BUY -> "buy";
      case SELL -> "sell";
      case SELL_SHORT -> "sell_short";
      case NULL_VAL -> null;
    };
  }
}
