package dev.orderpipe.workload.generator;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one request of a {@link Workload}. Its fields are computed on demand from the
 * request's key, which stands for its ID: a retry has the key, and so the fields, of its original.
 */
public final class GeneratedRequest {
  private static final int MAX_QUANTITY = 200;
  private static final int MAX_PRICE = (int) (200 * Money.UNIT);
  static final long MEAN_ORDER_VALUE = (long) MAX_QUANTITY * MAX_PRICE / 4;

  /** Small, so that balances still limit orders at the end of a long run. */
  private static final int MAX_DEPOSIT = (int) (50 * Money.UNIT);

  private static final int MAX_SETTLEMENT = (int) (8 * MEAN_ORDER_VALUE);
  private static final long UNAFFORDABLE_QUANTITY = Long.MAX_VALUE / MAX_PRICE;
  private static final String[] SYMBOLS = {
    "AAPL", "MSFT", "NVDA", "AMZN", "BRK.B", "F", "GE", "JPM", "7203.T", "SAP.DE", "00700.HK"
  };

  private static final int NOT_DRAWN = -1;
  private static final String OPTION_SYMBOL = "AAPL  270115C00150000";
  private static final String[] CLIENTS = {"desk-a", "desk-b", "router"};

  // The bits of Workload.drawVariant.
  private static final long CLIENT_MASK = 0b11;
  private static final long OTHER_CLIENT_BIT = 1 << 2;
  private static final long OPTION_SYMBOL_BIT = 1 << 3;
  private static final long CANCEL_SYMBOL_BIT = 1 << 4;
  private static final long DEFECT_MASK = 0b1111 << 5;

  private final Workload workload;
  private final @Nullable Brokerage brokerage;
  private long number;
  private int accountNumber;
  private long key;
  private long orderKey;
  private RecordType type = RecordType.ORDER;
  private boolean isRetry;
  private boolean isExcessOrder;

  public GeneratedRequest(Workload workload) {
    this.workload = workload;
    brokerage = workload.getBrokerage();
  }

  /** Returns the symbols that traffic of credit accounts uses. */
  public static List<String> listSymbols() {
    return Stream.concat(Stream.of(SYMBOLS), Stream.of(OPTION_SYMBOL)).toList();
  }

  /** Selects the request with {@code newNumber}, counted from 0, and returns this view. */
  public GeneratedRequest moveTo(long newNumber) {
    KeySpace keys = workload.getKeys();
    number = newNumber;
    key = keys.getKey(number);
    isRetry = keys.isRetry(key);
    if (isRetry) {
      key = keys.getRetriedKey(key);
    }
    orderKey = keys.getOrderKey(key);
    type = brokerage == null ? keys.getType(key) : brokerage.selectType(key, keys.getType(key));
    isExcessOrder = brokerage == null && keys.isExcessOrder(key);
    accountNumber = NOT_DRAWN;
    return this;
  }

  public long getNumber() {
    return number;
  }

  public long getKey() {
    return key;
  }

  /**
   * Returns a dense index, below {@link Workload#getRepeatableCount}, if other requests may have
   * the same ID, and otherwise -1.
   */
  public int getRepeatableIndex() {
    return workload.getKeys().getRepeatableIndex(key);
  }

  /** Returns whether this reuses an ID with the opposite side of an order, or as another client. */
  public boolean isAltered() {
    return isRetry
        && (getType() == RecordType.ORDER || isAlteredByClient())
        && workload.draw(Draw.ALTERATION, number, 8) == 0;
  }

  /** Returns whether the attempts of this ID have no trading day. */
  public boolean isUndated() {
    return workload.drawIsUndated(key);
  }

  public boolean isOrderUndated() {
    return workload.drawIsUndated(getNamedKey());
  }

  /**
   * The retries of an ID either name a client, which may be another, or none, which matches any.
   */
  public @Nullable String getClient() {
    int client = (int) (workload.drawVariant(key) & CLIENT_MASK);
    if (client == 0 || (isRetry && !isAlteredByClient())) {
      return null;
    }
    return CLIENTS[(client + (isAltered() ? 1 : 0)) % CLIENTS.length];
  }

  public RecordType getType() {
    return type;
  }

  /** Retries use any gateway. Most cancels use that of their order; the others may overtake it. */
  public int getGatewayId() {
    if (isRetry && workload.getColdGatewayId() != 0) {
      return workload.getColdGatewayId();
    }
    if (isRetry || (workload.draw(Draw.REROUTING, key, 32) == 0 && brokerage == null)) {
      return workload.drawGatewayId(~number);
    }
    return workload.drawGatewayId(orderKey);
  }

  /** Returns one of {@link Workload#getAccounts}, or 0 if the account does not exist. */
  public int getAccountNumber() {
    if (accountNumber == NOT_DRAWN) {
      accountNumber = hasDefect(Draw.UNKNOWN_ACCOUNT) ? 0 : workload.drawAccount(orderKey);
    }
    return accountNumber;
  }

  /** The account of a reference price only selects its partition. */
  public long getAccount() {
    return getAccountNumber() == 0 ? Long.MAX_VALUE - key : workload.getAccountId(accountNumber);
  }

  /** Returns the key whose ID is the order ID: that of the order, or of its replace. */
  public long getNamedKey() {
    return workload.getKeys().getNamedKey(key);
  }

  /** Sets all values of {@code target} that a gateway sends, and returns it. */
  public RequestValues copyValuesTo(RequestValues target, RequestDays days) {
    target.reset(type, getAccount());
    target.key = key;
    target.orderKey = getNamedKey();
    target.day = days.getTradingDay(this);
    target.orderDay = type.isVenueEvent() ? days.getOrderDay(this) : 0;
    if (brokerage != null) {
      brokerage.addValues(this, target);
      return target;
    }
    target.client = getClient();
    switch (type) {
      case ORDER -> {
        target.symbol = getSymbol();
        target.side = isBuy() ? Side.BUY : Side.SELL;
        target.quantity = getQuantity();
        target.priceOrAmount = getPrice();
      }
      case CANCEL -> target.symbol = getCancelSymbol();
      case FILL -> {
        target.quantity = getFillQuantity();
        target.priceOrAmount = getFillPrice();
      }
      case MASS_CANCEL -> {}
      default -> target.priceOrAmount = getAmount();
    }
    return target;
  }

  /** Returns the key of the order that a cancel or fill names, or the key of any other request. */
  public long getOrderKey() {
    return orderKey;
  }

  public String getSymbol() {
    return (workload.drawVariant(orderKey) & OPTION_SYMBOL_BIT) != 0
        ? OPTION_SYMBOL
        : SYMBOLS[workload.draw(Draw.SYMBOL, orderKey, SYMBOLS.length)];
  }

  /** Returns the symbol that a cancel expects its order to have. */
  public @Nullable String getCancelSymbol() {
    if (hasWrongSymbol()) {
      return "OTHER";
    }
    return (workload.drawVariant(key) & CANCEL_SYMBOL_BIT) == 0 ? null : getSymbol();
  }

  private boolean hasWrongSymbol() {
    return type == RecordType.CANCEL && hasVariantDefect();
  }

  public boolean isBuy() {
    return (workload.draw(Draw.SIDE, key, 2) == 0) != (isAltered() && !isAlteredByClient());
  }

  /** Quantity and price of a cancel or fill are those of its order. */
  public long getQuantity() {
    if (isExcessOrder) {
      return hasDefect(Draw.OVERFLOW) ? Long.MAX_VALUE : UNAFFORDABLE_QUANTITY;
    }
    return 1L + workload.draw(Draw.QUANTITY, orderKey, MAX_QUANTITY);
  }

  public long getPrice() {
    return 1L + workload.draw(Draw.PRICE, orderKey, MAX_PRICE);
  }

  /** Some fills exceed their order. */
  public long getFillQuantity() {
    return 1L + workload.draw(Draw.QUANTITY, key, (int) getQuantity() * 5 / 4);
  }

  public long getFillPrice() {
    return 1L + workload.draw(Draw.PRICE, key, MAX_PRICE);
  }

  public long getAmount() {
    if (type == RecordType.WITHDRAWAL && hasVariantDefect()) {
      return Long.MAX_VALUE;
    }
    return 1L
        + workload.draw(
            Draw.AMOUNT, key, type == RecordType.SETTLEMENT ? MAX_SETTLEMENT : MAX_DEPOSIT);
  }

  private boolean isAlteredByClient() {
    long variant = workload.drawVariant(key);
    return (variant & CLIENT_MASK) != 0 && (variant & OTHER_CLIENT_BIT) != 0;
  }

  private boolean hasVariantDefect() {
    return (workload.drawVariant(key) & DEFECT_MASK) == DEFECT_MASK;
  }

  private boolean hasDefect(Draw defect) {
    return isExcessOrder && workload.draw(defect, key, 16) == 0;
  }

  public String formatId() {
    return new RequestId(workload).moveTo(key).toString();
  }

  @Override
  public String toString() {
    return "request %d (%s, gateway %d, account %s, ID %s)"
        .formatted(
            number,
            type.name().toLowerCase(Locale.ROOT),
            getGatewayId(),
            AccountIds.format(getAccount()),
            formatId());
  }
}
