package dev.orderpipe.workload.generator;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.workload.RequestValues;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The traffic of a broker: named cash accounts with portfolios, and a venue that answers every
 * order, cancel and replace. Accounts, portfolios and instruments do not depend on the seed, so a
 * run's setup resets all that an earlier run has changed. Immutable.
 */
public final class Brokerage {
  /** One symbol, whose prices stay near {@code basePrice}. */
  public record Instrument(
      String symbol,
      InstrumentStatus status,
      int multiplier,
      boolean isShortable,
      long basePrice) {}

  public static final int COLLAR_BASIS_POINTS = 500;
  public static final int MAX_ORDER_QUANTITY = 2_000_000_000;
  public static final long MAX_ORDER_VALUE = 200_000_000_000L * Money.UNIT;
  public static final List<String> CLIENTS =
      IntStream.range(0, 16).mapToObj(index -> "desk-" + index).toList();

  // The slots of a block: 29 orders that end, 2 that are rejected, what follows them, and 1 retry.
  private static final int LIVE_ORDER_COUNT = 29;
  private static final int ORDER_COUNT = 31;
  static final int FIRST_PRICE_SLOT = 96;
  private static final List<Integer> REPLACED_ORDERS = List.of(9, 14, 19, 24);

  /** Their fill races with their cancel, except that the last one has no cancel. */
  private static final List<Integer> FILLED_ORDERS = List.of(3, 12, 21, LIVE_ORDER_COUNT - 1);

  /** A price slot that the rate does not need holds a partial fill of one of these. */
  private static final List<Integer> PARTIALLY_FILLED_ORDERS = List.of(8, 16, 25);

  private static final int VENUE_DELAY_BLOCKS = 8;
  private static final int PRICE_UPDATES_PER_SECOND = 10_000;
  private static final int SYMBOL_COUNT = 5000;
  private static final int GROUP_COUNT = 1000;
  private static final int MAX_QUANTITY = 200;
  private static final long CENT = Money.UNIT / 100;
  private static final int MIN_PORTFOLIO_SIZE = 4;
  private static final int MAX_PORTFOLIO_SIZE = 2000;
  private static final SeededHash PORTFOLIOS = new SeededHash(1);
  private static final SeededHash SHORT_POSITIONS = new SeededHash(2);

  private final ZipfDistribution symbolDistribution =
      new ZipfDistribution(new Range(1, SYMBOL_COUNT), 1, 0, new SplittableRandom(1));
  private final Instrument[] instruments = new Instrument[SYMBOL_COUNT];
  private final Range accounts;
  private final ZipfDistribution accountDistribution;
  private final long expectedOpenOrderCount;
  private final long[] accountIds;
  private final short[] portfolioSizes;
  private final double priceSlotShare;
  private final SeededHash types;
  private final SeededHash holdings;
  private final SeededHash quantities;
  private final SeededHash prices;
  private final SeededHash options;

  Brokerage(
      RandomGenerator random,
      int rate,
      Range accounts,
      ZipfDistribution accountDistribution,
      long expectedOpenOrderCount) {
    this.accounts = accounts;
    this.accountDistribution = accountDistribution;
    this.expectedOpenOrderCount = expectedOpenOrderCount;
    priceSlotShare =
        (double) PRICE_UPDATES_PER_SECOND
            * KeySpace.BLOCK_SIZE
            / rate
            / PARTIALLY_FILLED_ORDERS.size();
    types = new SeededHash(random);
    holdings = new SeededHash(random);
    quantities = new SeededHash(random);
    prices = new SeededHash(random);
    options = new SeededHash(random);
    Arrays.setAll(instruments, this::createInstrument);
    accountIds = new long[accounts.getCount()];
    portfolioSizes = new short[accounts.getCount()];
    for (int index = 0; index < accountIds.length; index++) {
      int number = accounts.first() + index;
      accountIds[index] = toAccountId(number);
      portfolioSizes[index] =
          (short)
              Math.clamp(
                  (long) (2 * getMeanOrderCount(number)), MIN_PORTFOLIO_SIZE, MAX_PORTFOLIO_SIZE);
    }
  }

  /** Returns the named account that {@code number} stands for. */
  public static long toAccountId(int number) {
    return AccountIds.parse("B" + number % GROUP_COUNT + ":" + number / GROUP_COUNT);
  }

  /** Returns the number of open orders in the steady state. */
  static long assignSlots(KeySpace keys) {
    long openOrderCount = 0;
    for (int slot = 0; slot < ORDER_COUNT; slot++) {
      keys.assignSlot(slot, RecordType.ORDER, slot, 0);
    }
    int slot = ORDER_COUNT;
    for (int order = 0; order < LIVE_ORDER_COUNT; order++) {
      long lifetime = keys.getLifetimeBlocks(order, LIVE_ORDER_COUNT);
      openOrderCount += lifetime;
      if (order != FILLED_ORDERS.getLast()) {
        keys.assignSlot(slot++, RecordType.CANCEL, order, lifetime);
      }
      if (FILLED_ORDERS.contains(order)) {
        keys.assignSlot(slot++, RecordType.FILL, order, lifetime);
      } else {
        keys.assignSlot(slot++, RecordType.VENUE_CANCEL, order, lifetime + VENUE_DELAY_BLOCKS);
      }
      if (REPLACED_ORDERS.contains(order)) {
        keys.assignSlot(slot, RecordType.REPLACE, order, lifetime / 2);
        keys.assignSlot(
            slot + 1, RecordType.VENUE_REPLACE, order, lifetime / 2 + VENUE_DELAY_BLOCKS);
        keys.nameReplace(slot + 1, slot);
        slot += 2;
      }
    }
    for (int order : PARTIALLY_FILLED_ORDERS) {
      keys.assignSlot(
          slot++,
          RecordType.REFERENCE_PRICE,
          order,
          keys.getLifetimeBlocks(order, LIVE_ORDER_COUNT) / 3);
    }
    return openOrderCount;
  }

  public List<Instrument> getInstruments() {
    return List.of(instruments);
  }

  public Range getAccounts() {
    return accounts;
  }

  public long getAccountId(int number) {
    return accountIds[number - accounts.first()];
  }

  public int getPortfolioSize(int number) {
    return portfolioSizes[number - accounts.first()];
  }

  /** Returns the instrument at {@code index} in the account's portfolio, which may repeat it. */
  public Instrument getHolding(int number, int index) {
    return instruments[getSymbolIndex(number, index)];
  }

  /** Returns a long position that covers most of the sells. */
  public long getInitialPosition(int number, int index) {
    double share =
        symbolDistribution.getProbability(getSymbolIndex(number, index) + 1)
            + 1.0 / getPortfolioSize(number);
    return (long) ((getMeanOrderCount(number) * share + 3) * MAX_QUANTITY);
  }

  public long getInitialCash(int number) {
    double meanPrice =
        IntStream.range(0, getPortfolioSize(number))
            .mapToObj(index -> getHolding(number, index))
            .mapToLong(instrument -> instrument.basePrice * instrument.multiplier)
            .average()
            .orElseThrow();
    return (long) ((getMeanOrderCount(number) + 10) * meanPrice * MAX_QUANTITY);
  }

  RecordType selectType(long key, RecordType slotType) {
    if (slotType == RecordType.REFERENCE_PRICE && types.getFraction(key) >= priceSlotShare) {
      return RecordType.FILL;
    }
    return slotType == RecordType.VENUE_REPLACE && types.getInt(key, 16) == 0
        ? RecordType.VENUE_REJECT
        : slotType;
  }

  /** Sets the values that depend on the type. */
  void addValues(GeneratedRequest request, RequestValues target) {
    int number = request.getAccountNumber();
    long key = request.getKey();
    switch (target.type) {
      case ORDER -> {
        Instrument instrument = addInstrument(request, target);
        target.quantity = drawQuantity(key);
        target.priceOrAmount = drawLimit(key, instrument);
        addOrderOptions(key, target);
        target.quantity = request.isAltered() ? MAX_QUANTITY + 1 : target.quantity;
      }
      case REPLACE -> {
        target.quantity = drawQuantity(key);
        target.priceOrAmount = drawLimit(key, addInstrument(request, target));
      }
      case FILL -> {
        long price = drawLimit(request.getOrderKey(), addInstrument(request, target));
        target.quantity =
            KeySpace.getSlot(key) < FIRST_PRICE_SLOT
                ? drawQuantity(request.getOrderKey())
                : 1 + quantities.getInt(key, MAX_QUANTITY / 10);
        target.priceOrAmount =
            options.getInt(key, 8) == 0 ? Prices.fromMillionths(100 * price - 1250) : price;
      }
      case REFERENCE_PRICE -> {
        Instrument instrument =
            instruments[symbolDistribution.sampleValue(holdings.getBits(key)) - 1];
        target.symbol = instrument.symbol;
        target.priceOrAmount = instrument.basePrice * (9950 + prices.getInt(key, 101)) / 10_000;
      }
      case VENUE_REJECT -> target.variant = RejectSubject.REPLACE.value();
      default -> {}
    }
    target.client = target.type.isVenueEvent() ? null : CLIENTS.get(number % CLIENTS.size());
  }

  /** Sets the symbol and side of the request's order. One position in 8 is traded short. */
  private Instrument addInstrument(GeneratedRequest request, RequestValues target) {
    int number = request.getAccountNumber();
    long bits = holdings.getBits(request.getOrderKey());
    int symbolIndex =
        getSymbolIndex(number, (int) Math.unsignedMultiplyHigh(bits, getPortfolioSize(number)));
    Instrument instrument = instruments[symbolIndex];
    boolean isShort = SHORT_POSITIONS.getInt((long) number * SYMBOL_COUNT + symbolIndex, 8) == 0;
    target.symbol = instrument.symbol;
    target.side = (bits & 1) == 0 ? Side.BUY : isShort ? Side.SELL_SHORT : Side.SELL;
    return instrument;
  }

  private void addOrderOptions(long key, RequestValues order) {
    int percentile = options.getInt(key, 100);
    if (KeySpace.getSlot(key) >= LIVE_ORDER_COUNT) {
      switch (percentile % 4) {
        case 0 -> order.priceOrAmount *= 2;
        case 1 -> order.quantity = MAX_ORDER_QUANTITY + 1;
        default -> order.quantity = MAX_ORDER_QUANTITY;
      }
    } else if (percentile < 3) {
      order.priceOrAmount = 0;
      order.variant = RequestVariants.encodeOrder(OrderType.MARKET, TimeInForce.DAY);
    } else if (percentile < 10) {
      order.variant =
          RequestVariants.encodeOrder(
              OrderType.LIMIT, percentile < 8 ? TimeInForce.GTC : TimeInForce.IOC);
    } else if (percentile == 10) {
      // At the edge of the collar, the decision depends on the latest reference price.
      order.priceOrAmount += order.priceOrAmount * COLLAR_BASIS_POINTS / 10_000;
    }
  }

  /** One in 50 has a fraction. */
  private long drawQuantity(long key) {
    int draw = quantities.getInt(key, 50 * MAX_QUANTITY);
    return draw < MAX_QUANTITY
        ? Quantities.fromMillionths(12_500L * (draw + 1))
        : 1 + draw % MAX_QUANTITY;
  }

  /** Within 1% of the base price, in cents. */
  private long drawLimit(long key, Instrument instrument) {
    return instrument.basePrice * (9900 + prices.getInt(key, 201)) / 10_000 / CENT * CENT;
  }

  private int getSymbolIndex(int number, int portfolioIndex) {
    return symbolDistribution.sampleValue(
            PORTFOLIOS.getBits((long) number * MAX_PORTFOLIO_SIZE + portfolioIndex))
        - 1;
  }

  private double getMeanOrderCount(int number) {
    return accountDistribution.getProbability(number) * expectedOpenOrderCount;
  }

  /** One in 20 is an option. Only rarely used ones are restricted or not shortable. */
  private Instrument createInstrument(int index) {
    String name = "X" + Integer.toString(index, Character.MAX_RADIX).toUpperCase(Locale.ROOT);
    boolean isOption = index % 20 == 0;
    boolean isRare = symbolDistribution.getProbability(index + 1) < 1.0 / SYMBOL_COUNT;
    double dollars = 2 * StrictMath.pow(isOption ? 5 : 200, new SeededHash(3).getFraction(index));
    return new Instrument(
        isOption ? "%-6s270115C00150000".formatted(name) : name,
        isRare && index % 101 == 0 ? InstrumentStatus.RESTRICTED : InstrumentStatus.ACTIVE,
        isOption ? 100 : 1,
        /* isShortable= */ !isRare || index % 7 != 0,
        Math.round(dollars * 100) * CENT);
  }
}
