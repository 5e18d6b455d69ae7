package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import java.nio.charset.StandardCharsets;

/**
 * Once the state has its size, 2% of the requests are deposits, and the others are equally often
 * orders, and cancels of an open order that is chosen uniformly.
 */
final class ForwardedStandardTraffic extends ForwardedTraffic {
  private final Buffer symbol = new Buffer("MSFT    ".getBytes(StandardCharsets.US_ASCII));

  /** The key of each open order, whose lower half is also its account. */
  private final long[] openOrders;

  private long orderCount;

  ForwardedStandardTraffic(int accountCount, int targetOrderCount, int hotPercent) {
    super(accountCount, targetOrderCount, hotPercent);
    openOrders = new long[targetOrderCount + 100_000];
  }

  @Override
  void appendNextRecord() {
    int percentile = random.nextInt(100);
    int cancelPercent = isFilled() || openOrderCount >= targetOrderCount ? 49 : 10;
    if (shouldFundAccount()) {
      appendRequest(RecordType.NEW_DEPOSIT, ++fundedAccountCount, 0, Long.MAX_VALUE / 2);
    } else if (percentile >= 98) {
      appendRequest(RecordType.NEW_DEPOSIT, selectAccount(), 0, 1_000_000);
    } else if (openOrderCount == openOrders.length
        || (openOrderCount > 0 && percentile < cancelPercent)) {
      int index = random.nextInt(openOrderCount);
      appendRequest(RecordType.NEW_CANCEL, openOrders[index], 0, 0);
      openOrders[index] = openOrders[--openOrderCount];
    } else {
      long key = (++orderCount << Integer.SIZE) | selectAccount();
      openOrders[openOrderCount++] = key;
      appendRequest(
          RecordType.NEW_ORDER, key, random.nextInt(1, 1000), random.nextInt(1, 5_000_000));
    }
  }

  private void appendRequest(RecordType type, long key, long quantity, long priceOrAmount) {
    boolean isOrder = type == RecordType.NEW_ORDER;
    ForwardedRequest.append(
        batch,
        type,
        /* account= */ key & Integer.MAX_VALUE,
        key,
        toKeyLow(key),
        EPOCH_DAY,
        /* isOrderDay= */ false,
        /* isPermanent= */ false,
        quantity,
        priceOrAmount,
        /* sideCode= */ isOrder ? 1 : 0,
        symbol,
        0,
        isOrder ? 4 : 0,
        /* clientHash= */ 0);
  }
}
