package dev.orderpipe.warmup;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The requests of cash accounts and their venue, and a broker's controls, for an operator's
 * session. Instruments are listed late, so that the compiler also sees orders that no control
 * applies to.
 */
final class SyntheticBrokerage {
  private static final int ACCOUNT_COUNT = 64;
  private static final int REQUESTS_PER_ACCOUNT = 3;
  private static final int FIRST_LISTING_NUMBER = 20_000;

  /** Venue confirmation is on in one of every three intervals. */
  private static final int CONFIRMATION_INTERVAL = 1000;

  private static final long PRICE = 20 * Money.UNIT;
  private static final String NAME = "warm-up";
  private static final String CLIENT = "desk";
  private static final List<String> SYMBOLS =
      List.of("F", "MSFT", "BRK/A", "MSFT  270115P00400000");
  private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL, Side.BUY, Side.SELL_SHORT);

  private final long[] accounts =
      IntStream.range(0, ACCOUNT_COUNT)
          .mapToLong(index -> AccountIds.parse("G" + index % 4 + ":" + index))
          .toArray();
  private final SplittableRandom random = new SplittableRandom(2);
  private final Request request = new Request();
  private final List<String> listedSymbols;
  private int nextNumber;
  private int orderCount;
  private int cancelledOrder;
  private int replacedOrder;
  private String replaceId = NAME;

  /** {@code otherSymbols} are those of all other traffic, which get a listing but no price. */
  SyntheticBrokerage(List<String> otherSymbols) {
    listedSymbols = Stream.concat(SYMBOLS.stream(), otherSymbols.stream()).toList();
  }

  /** Returns a request that is valid until the next call. */
  Request createRequest(int day) {
    int number = nextNumber++;
    String id = "B-" + number;
    if (number < ACCOUNT_COUNT * REQUESTS_PER_ACCOUNT) {
      return createSetup(number, id).setTradingDay(day);
    } else if (number >= FIRST_LISTING_NUMBER
        && number < FIRST_LISTING_NUMBER + listedSymbols.size()) {
      return createListing(number);
    } else if (number % CONFIRMATION_INTERVAL == 0) {
      return request.setVenueConfirmation(number / CONFIRMATION_INTERVAL % 3 == 1, NAME, NAME);
    }
    int percentile = random.nextInt(100);
    if (percentile < 30) {
      return createOrder(orderCount++).setTradingDay(day);
    } else if (percentile < 90) {
      return createOrderEvent(percentile, id).setOrderDay(day).setTradingDay(day);
    }
    return createOtherRequest(id).setTradingDay(day);
  }

  private Request createSetup(int number, String id) {
    long account = accounts[number / REQUESTS_PER_ACCOUNT];
    return switch (number % REQUESTS_PER_ACCOUNT) {
      case 0 -> request.setOpenAccount(account, id, AccountType.CASH);
      case 1 -> request.setBalance(account, id, 100_000 * PRICE);
      default ->
          request.setOrderLimit(
              account,
              /* maxQuantity= */ 95,
              /* maxValue= */ 95 * PRICE,
              /* collarBasisPoints= */ 500,
              /* maxDuplicates= */ 2,
              NAME,
              NAME);
    };
  }

  private Request createListing(int number) {
    return request.setInstrument(
        listedSymbols.get(number - FIRST_LISTING_NUMBER),
        InstrumentStatus.ACTIVE,
        /* multiplier= */ 1,
        /* isShortable= */ true,
        /* referencePrice= */ 0,
        NAME,
        NAME);
  }

  private Request createOrder(int order) {
    return request
        .setContent(
            RecordType.ORDER,
            getAccount(order),
            formatOrderId(order),
            null,
            getSymbol(order),
            getSide(order),
            drawQuantity(),
            order % 13 == 0 ? 0 : drawPrice())
        .setTimeInForce(TimeInForce.get(order % TimeInForce.values().length))
        .setClient(CLIENT);
  }

  /** Replaces and fills name younger orders than cancels do, so that most find theirs. */
  private Request createOrderEvent(int percentile, String id) {
    if (percentile < 48) {
      cancelledOrder = Math.max(0, Math.min(cancelledOrder + 1, orderCount - 8));
      return request.setCancel(getAccount(cancelledOrder), id, formatOrderId(cancelledOrder));
    } else if (percentile < 66) {
      return request.setVenueCancel(getAccount(cancelledOrder), id, formatOrderId(cancelledOrder));
    } else if (percentile < 72) {
      replacedOrder = Math.max(0, orderCount - 2);
      replaceId = id;
      return createTrade(RecordType.REPLACE, id, replacedOrder).setClient(CLIENT);
    } else if (percentile < 77) {
      return request.setVenueReplace(getAccount(replacedOrder), id, replaceId);
    } else if (percentile < 78) {
      return request.setVenueReject(
          getAccount(replacedOrder), id, replaceId, RejectSubject.UNSPECIFIED);
    }
    return createTrade(
        percentile < 89 ? RecordType.FILL : RecordType.BUST,
        id,
        Math.max(0, orderCount - 1 - random.nextInt(10)));
  }

  private Request createTrade(RecordType type, String id, int order) {
    return request.setContent(
        type,
        getAccount(order),
        id,
        formatOrderId(order),
        getSymbol(order),
        getSide(order),
        drawQuantity(),
        drawPrice());
  }

  private Request createOtherRequest(String id) {
    long account = getAccount(random.nextInt(ACCOUNT_COUNT));
    String symbol = getSymbol(random.nextInt(SYMBOLS.size()));
    return switch (random.nextInt(32)) {
      case 0 -> request.setThrottle(CLIENT, /* ordersPerSecond= */ 100_000, NAME, NAME);
      case 1 ->
          request.setExposureLimit(AccountIds.getGroup(account), Long.MAX_VALUE / 2, NAME, NAME);
      case 2 -> request.setOpenOrdersQuery(account, /* cursor= */ 0);
      case 3 -> request.setPositionsQuery(account, /* cursor= */ 0);
      case 4 -> request.setInstrumentQuery(symbol);
      case 5 -> request.setMassCancel(account, id);
      case 6 -> request.setAccountStatus(account, id, AccountStatus.ACTIVE);
      case 7, 8, 9, 10, 11 ->
          request.setContent(
              RecordType.SET_POSITION,
              account,
              id,
              null,
              symbol,
              random.nextBoolean() ? Side.SELL_SHORT : null,
              random.nextInt(1000),
              0);
      default -> request.setReferencePrice(symbol, drawPrice());
    };
  }

  private long drawQuantity() {
    return random.nextInt(8) == 0
        ? Quantities.fromMillionths(random.nextInt(1, 5_000_000))
        : random.nextInt(1, 100);
  }

  private long drawPrice() {
    long price = PRICE + random.nextLong(PRICE / 16);
    return random.nextInt(8) == 0 ? Prices.fromMillionths(100 * price + 25) : price;
  }

  private long getAccount(int order) {
    return accounts[order % ACCOUNT_COUNT];
  }

  private String getSymbol(int order) {
    return SYMBOLS.get((order + order / ACCOUNT_COUNT) % SYMBOLS.size());
  }

  private static Side getSide(int order) {
    return SIDES.get(order / 5 % SIDES.size());
  }

  private static String formatOrderId(int order) {
    return "O-" + order;
  }
}
