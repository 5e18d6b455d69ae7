package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.ExposureLimitEncoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.InstrumentEncoder;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ReferencePriceEncoder;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.ThrottleEncoder;
import dev.orderpipe.protocol.record.VenueConfirmationEncoder;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Named cash accounts in groups, 5,000 symbols with uneven use, all controls and venue
 * confirmation. About 32% of the records are orders, 29% cancels, 3% replaces, 35% venue events and
 * 1% prices. Half of the orders sell one of the account's two loaded positions.
 */
final class ForwardedBrokerageTraffic extends ForwardedTraffic {
  private static final int SYMBOL_COUNT = 5000;
  private static final int GROUP_COUNT = 100;
  private static final int CLIENT_COUNT = 20;
  private static final int LOADED_POSITION_COUNT = 2;
  private static final long REFERENCE_PRICE = 1_000_000;
  private static final int QUANTITY = 1000;
  private static final int UNANSWERED_COUNT = 2000;

  /** {@code replaceKey} is 0 while the venue answers a cancel. */
  private record Unanswered(long orderKey, long replaceKey) {}

  private final TextField[] symbols = new TextField[SYMBOL_COUNT];
  private final long[] clientHashes = new long[CLIENT_COUNT];
  private final long[] accounts;

  /** The key of each order without a pending request, whose lower half is its account's number. */
  private final long[] openOrders;

  private final ArrayDeque<Unanswered> unanswered = new ArrayDeque<>();
  private int setupCount;
  private int fundingStep;
  private long keyCount;

  ForwardedBrokerageTraffic(int accountCount, int targetOrderCount, int hotPercent) {
    super(accountCount, targetOrderCount, hotPercent);
    Arrays.setAll(symbols, i -> TextField.of("S" + i));
    accounts = new long[accountCount + 1];
    Arrays.setAll(accounts, i -> AccountIds.parse("G" + i % GROUP_COUNT + ":" + i));
    openOrders = new long[targetOrderCount + 2 * UNANSWERED_COUNT];
  }

  @Override
  void appendNextRecord() {
    int percentile = random.nextInt(100);
    if (setupCount < SYMBOL_COUNT + GROUP_COUNT + CLIENT_COUNT + 3) {
      appendCommand(setupCount++);
    } else if (fundingStep > 0 || shouldFundAccount()) {
      appendFundingStep();
    } else if (unanswered.size() > UNANSWERED_COUNT) {
      appendAnswer(unanswered.removeFirst());
    } else if (random.nextInt(68) == 0) {
      ReferencePriceEncoder price =
          new ReferencePriceEncoder().wrap(batch.getBuffer(), batch.getBodyOffset());
      endCommand(
          RecordType.REFERENCE_PRICE, price.price(drawPrice()).limit(), symbols[selectSymbol()]);
    } else if (openOrderCount == 0
        || (openOrderCount < targetOrderCount && percentile < (isFilled() ? 60 : 80))) {
      appendOrder();
    } else {
      appendOrderChange(random.nextInt(35));
    }
  }

  private void appendCommand(int index) {
    Buffer buffer = batch.getBuffer();
    int offset = batch.getBodyOffset();
    int group = index - SYMBOL_COUNT;
    int client = group - GROUP_COUNT - 1;
    if (group < 0) {
      InstrumentEncoder command =
          new InstrumentEncoder().wrap(buffer, offset).referencePrice(REFERENCE_PRICE);
      command
          .multiplier(1)
          .status(InstrumentStatus.ACTIVE)
          .shortable((byte) 1)
          .operator("")
          .cause("");
      endCommand(RecordType.INSTRUMENT, command.limit(), symbols[index]);
    } else if (client < 0) {
      long target = group == GROUP_COUNT ? AccountIds.NO_GROUP : AccountIds.parseGroup("G" + group);
      new ExposureLimitEncoder().wrap(buffer, offset).group(target).amount(Long.MAX_VALUE / 2);
      batch.endRecord(RecordType.EXPOSURE_LIMIT);
    } else if (client < CLIENT_COUNT) {
      ThrottleEncoder command =
          new ThrottleEncoder()
              .wrap(buffer, offset)
              .ordersPerSecond(1_000_000)
              .operator("")
              .cause("");
      endCommand(RecordType.THROTTLE, command.limit(), TextField.of("client-" + client));
      clientHashes[client] = KillSwitchClient.hashName(buffer, command.limit());
    } else if (client == CLIENT_COUNT) {
      new OrderLimitEncoder()
          .wrap(buffer, offset)
          .account(0)
          .maxQuantity(10 * QUANTITY)
          .maxValue(Long.MAX_VALUE)
          .collarBasisPoints((short) 500)
          .maxDuplicates((short) 100);
      batch.endRecord(RecordType.ORDER_LIMIT);
    } else {
      new VenueConfirmationEncoder().wrap(buffer, offset).enabled((byte) 1);
      batch.endRecord(RecordType.VENUE_CONFIRMATION);
    }
  }

  private void endCommand(RecordType type, int nameOffset, TextField name) {
    batch.endRecord(
        type.getCode(), name.encodeTo(batch.getBuffer(), nameOffset) - batch.getBodyOffset());
  }

  private void appendFundingStep() {
    int number = fundedAccountCount + 1;
    int recordOffset = batch.getLength();
    if (fundingStep == 0) {
      appendRequest(RecordType.NEW_OPEN_ACCOUNT, number, 0, 0, 0, -1);
      ForwardedRequest.appendExtension(batch, recordOffset, AccountType.CASH.value(), 0, 0, 0);
    } else if (fundingStep == 1) {
      appendRequest(RecordType.NEW_SET_BALANCE, number, 0, Long.MAX_VALUE / 2, 0, -1);
    } else {
      appendRequest(
          RecordType.NEW_SET_POSITION,
          number,
          1_000_000_000_000L,
          0,
          0,
          getHeldSymbol(number, fundingStep - 2));
    }
    fundingStep = (fundingStep + 1) % (2 + LOADED_POSITION_COUNT);
    fundedAccountCount += fundingStep == 0 ? 1 : 0;
  }

  private void appendOrder() {
    int number = selectAccount();
    long key = createKey(number);
    openOrders[openOrderCount++] = key;
    boolean isBuy = random.nextBoolean();
    int symbol =
        isBuy ? selectSymbol() : getHeldSymbol(number, random.nextInt(LOADED_POSITION_COUNT));
    appendRequest(
        RecordType.NEW_ORDER,
        key,
        QUANTITY,
        drawPrice(),
        (isBuy ? Side.BUY : Side.SELL).value(),
        symbol);
  }

  /** {@code choice} is below 35. */
  private void appendOrderChange(int choice) {
    int index = random.nextInt(openOrderCount);
    long key = openOrders[index];
    openOrders[index] = openOrders[--openOrderCount];
    if (choice < 29) {
      appendRequest(RecordType.NEW_CANCEL, key, 0, 0, 0, -1);
      unanswered.addLast(new Unanswered(key, 0));
    } else if (choice < 32) {
      long replaceKey = createKey((int) key);
      int recordOffset = batch.getLength();
      appendRequest(RecordType.NEW_REPLACE, key, QUANTITY, drawPrice(), 0, -1);
      ForwardedRequest.appendExtension(
          batch, recordOffset, 0, replaceKey, toKeyLow(replaceKey), EPOCH_DAY);
      unanswered.addLast(new Unanswered(key, replaceKey));
    } else {
      appendRequest(RecordType.NEW_FILL, key, QUANTITY, REFERENCE_PRICE, 0, -1);
    }
  }

  private void appendAnswer(Unanswered request) {
    if (request.replaceKey() == 0) {
      appendRequest(RecordType.NEW_VENUE_CANCEL, request.orderKey(), 0, 0, 0, -1);
    } else {
      appendRequest(RecordType.NEW_VENUE_REPLACE, request.replaceKey(), 0, 0, 0, -1);
      openOrders[openOrderCount++] = request.replaceKey();
    }
  }

  private long createKey(int accountNumber) {
    return (++keyCount << Integer.SIZE) | accountNumber;
  }

  private long drawPrice() {
    return REFERENCE_PRICE + random.nextInt(-20_000, 20_000);
  }

  /** The k-th symbol has about 1/k of the first one's use. */
  private int selectSymbol() {
    return (int) Math.pow(SYMBOL_COUNT, random.nextDouble()) - 1;
  }

  private static int getHeldSymbol(int accountNumber, int index) {
    return (accountNumber * LOADED_POSITION_COUNT + index) % SYMBOL_COUNT;
  }

  /** {@code symbolIndex} is -1 for none. */
  private void appendRequest(
      RecordType type, long key, long quantity, long priceOrAmount, int sideCode, int symbolIndex) {
    TextField symbol = symbols[Math.max(0, symbolIndex)];
    ForwardedRequest.append(
        batch,
        type,
        accounts[(int) key],
        key,
        toKeyLow(key),
        EPOCH_DAY,
        /* isOrderDay= */ false,
        /* isPermanent= */ false,
        quantity,
        priceOrAmount,
        sideCode,
        symbol.getBuffer(),
        0,
        symbolIndex < 0 ? 0 : symbol.getLength(),
        clientHashes[(int) key % CLIENT_COUNT]);
  }
}
