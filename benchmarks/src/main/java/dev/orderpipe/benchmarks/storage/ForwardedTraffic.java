package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.StageOutputs;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/**
 * Generates the order stage's output, all of which the risk stage must accept. While it funds every
 * account and opens the orders, it also cancels some, so that the compiler sees every path. From
 * then on, 2% of the requests are deposits, and the others are equally often orders, and cancels of
 * an open order that is chosen uniformly.
 */
final class ForwardedTraffic {
  static final int BATCH_SIZE = 200;
  private static final int SESSION_COUNT = 10;
  private static final int RUN_LENGTH = BATCH_SIZE / SESSION_COUNT;
  private static final int EPOCH_DAY = 20_828;
  private static final int HOT_ACCOUNT_COUNT = 100;

  private final SplittableRandom random = new SplittableRandom();
  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final BatchReader reader = new BatchReader();
  private final Buffer symbol = new Buffer("MSFT    ".getBytes(StandardCharsets.US_ASCII));
  private final int accountCount;
  private final int targetOrderCount;
  private final int hotPercent;

  /** The key of each open order, whose lower half is also its account. */
  private final long[] openOrders;

  private int openOrderCount;
  private int fundedAccountCount;
  private boolean isFilled;
  private long orderCount;
  private long sequence;
  private long requestNumber;

  /** {@code hotPercent} of the requests are those of a few accounts. */
  ForwardedTraffic(int accountCount, int targetOrderCount, int hotPercent) {
    this.accountCount = accountCount;
    this.targetOrderCount = targetOrderCount;
    this.hotPercent = hotPercent;
    openOrders = new long[targetOrderCount + 100_000];
  }

  /** Returns whether the state has reached its size. */
  boolean isFilled() {
    return isFilled;
  }

  /** Returns the first batch, which has only control entries. */
  BatchReader createFirstBatch() {
    batch.beginBatch(1, 0);
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partitionCount(1)
        .accountCount(accountCount)
        .maxOpenOrders(Limits.MAX_OPEN_ORDERS);
    batch.endRecord(RecordType.CONFIGURE);
    StageOutputs.appendDaysChanged(batch, EPOCH_DAY, 1);
    for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
      byte[] address = Addresses.encode(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      int offset = batch.getBodyOffset();
      new SessionOpenedEncoder()
          .wrap(batch.getBuffer(), offset)
          .sessionId(sessionId)
          .port(sessionId);
      offset += SessionOpenedEncoder.addressEncodingOffset();
      batch.getBuffer().putBytes(offset, address, 0, address.length);
      batch.endRecord(RecordType.SESSION_OPENED);
    }
    sequence = 2 + SESSION_COUNT;
    return reader.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  /** Returns the next batch, which is valid until the next call. */
  BatchReader createBatch() {
    batch.beginBatch(sequence + 1, 0);
    for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
      batch.beginRun(sessionId, requestNumber, requestNumber - RUN_LENGTH);
      for (int i = 0; i < RUN_LENGTH; i++) {
        appendNextRequest();
      }
    }
    sequence += BATCH_SIZE;
    requestNumber += RUN_LENGTH;
    return reader.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  private void appendNextRequest() {
    isFilled |= fundedAccountCount == accountCount && openOrderCount >= targetOrderCount;
    int percentile = random.nextInt(100);
    int cancelPercent = isFilled || openOrderCount >= targetOrderCount ? 49 : 10;
    if (fundedAccountCount == 0 || (fundedAccountCount < accountCount && random.nextBoolean())) {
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

  private int selectAccount() {
    boolean isHot = random.nextInt(100) < hotPercent;
    return 1
        + random.nextInt(Math.min(fundedAccountCount, isHot ? HOT_ACCOUNT_COUNT : accountCount));
  }

  private void appendRequest(RecordType type, long key, long quantity, long priceOrAmount) {
    boolean isOrder = type == RecordType.NEW_ORDER;
    ForwardedRequest.append(
        batch,
        type,
        /* account= */ key & Integer.MAX_VALUE,
        key,
        /* keyLow= */ (int) (key >>> Short.SIZE),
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
