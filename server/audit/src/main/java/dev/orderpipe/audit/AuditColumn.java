package dev.orderpipe.audit;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.subscriber.EventType;
import dev.orderpipe.subscriber.FeedEvent;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  ORDER_DAY,
  ORDER_TYPE,
  TIME_IN_FORCE,
  ACCOUNT_TYPE,
  ACCOUNT_STATUS,
  REJECT_SUBJECT,
  TRANSACT_TIME,
  TRADER,
  CAPACITY;

  static final List<AuditColumn> ALL = List.of(values());

  private static final Set<AuditColumn> FREE_TEXT =
      EnumSet.of(ID, ORDER_ID, SYMBOL, OPERATOR, CAUSE, CLIENT, TRADER);

  private static final Map<Enum<?>, String> TEXTS_BY_CONSTANT = new ConcurrentHashMap<>();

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
      case ACCOUNT ->
          AccountIds.isNamed(event.getAccount())
              ? AccountIds.format(event.getAccount())
              : getIdentityValue(event, event.getAccount());
      case ID -> omitEmpty(event.getId());
      case SYMBOL -> omitEmpty(event.getSymbol());
      case SIDE -> formatConstant(event.getSide());
      case QUANTITY -> omitZeroQuantity(event);
      case PRICE -> formatPrice(event.getDecimalPrice());
      case AMOUNT ->
          event.getAmount() == 0 && event.getType() != EventType.SET_BALANCE
              ? null
              : Money.format(event.getAmount());
      case ORDER_ID -> omitEmpty(event.getOrderId());
      case OUTCOME -> event.getOutcome();
      case REASON -> event.getReason();
      case DUPLICATE_OF -> omitZero(event.getOriginalSequence());
      case OPERATOR -> omitEmpty(event.getOperator());
      case CAUSE -> omitEmpty(event.getCause());
      case SETTING -> omitEmpty(event.getSetting());
      case CLIENT -> omitEmpty(event.getClient());
      case ORDER_DAY -> omitZero(Math.max(event.getOrderDay(), event.getLegacyOrderDayNumber()));
      case ORDER_TYPE -> formatConstant(event.getOrderType());
      case TIME_IN_FORCE -> formatConstant(event.getTimeInForce());
      case ACCOUNT_TYPE -> formatConstant(event.getAccountType());
      case ACCOUNT_STATUS -> formatConstant(event.getAccountStatus());
      case REJECT_SUBJECT -> formatConstant(event.getRejectSubject());
      case TRANSACT_TIME -> Objects.toString(event.getTransactTime(), null);
      case TRADER -> omitEmpty(event.getTrader());
      case CAPACITY -> formatConstant(event.getCapacity());
    };
  }

  @Override
  public String toString() {
    return header;
  }

  /** A request may name day 0, and a rejected one account 0. A gateway rejection has no key. */
  private static @Nullable Long getIdentityValue(FeedEvent event, long value) {
    return value == 0 && (event.getId().isEmpty() || event.getType() == EventType.GATEWAY_REJECTION)
        ? null
        : value;
  }

  private static @Nullable Long omitZero(long value) {
    return value == 0 ? null : value;
  }

  private static @Nullable String omitEmpty(String text) {
    return text.isEmpty() ? null : text;
  }

  /** A quantity has at most six decimals, so its {@code toString} has no exponent. */
  private static @Nullable BigDecimal omitZeroQuantity(FeedEvent event) {
    BigDecimal quantity = event.getDecimalQuantity();
    return quantity.signum() == 0 && event.getType() != EventType.SET_POSITION ? null : quantity;
  }

  private static @Nullable String formatPrice(BigDecimal price) {
    return price.signum() == 0 ? null : price.toPlainString();
  }

  private static @Nullable String formatConstant(@Nullable Enum<?> constant) {
    return constant == null || constant == Side.NULL_VAL
        ? null
        : TEXTS_BY_CONSTANT.computeIfAbsent(constant, key -> key.name().toLowerCase(Locale.ROOT));
  }
}
