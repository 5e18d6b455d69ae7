package dev.orderpipe.warmup;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TradingDayChangedEncoder;
import dev.orderpipe.protocol.record.UndatedIdLimitEncoder;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Batches of orders, cancels, deposits and retries, as a sequencer would log them. */
final class SyntheticLog {
  private static final int ACCOUNT_COUNT = 16;
  private static final int MAX_BATCH_SIZE = 24;
  private static final int ID_LETTERS = 5;
  private static final int EPOCH_DAY = 1;
  private static final int UNDATED_INTERVAL = 11;
  private static final String SYMBOL = "BRK.B";

  private final SplittableRandom random = new SplittableRandom(1);
  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final BatchReader reader = new BatchReader();
  private final RequestEncoder request = new RequestEncoder();
  private final TextField symbol = TextField.of(SYMBOL);
  private final TextField id = new TextField();
  private final TextField orderId = new TextField();
  private int nextNumber;

  /** Returns a batch that is valid until the next call. */
  BatchReader createBatch(long firstSequence) {
    batch.beginBatch(firstSequence, 0);
    if (firstSequence == 1) {
      appendConfigure();
    }
    batch.beginRun(/* sessionId= */ 1, nextNumber, nextNumber);
    for (int count = random.nextInt(MAX_BATCH_SIZE); count >= 0; count--) {
      appendRequest(random.nextInt(50) == 0 ? random.nextInt(nextNumber + 1) : nextNumber++);
    }
    return reader.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  private void appendConfigure() {
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .hashKeyHigh(1)
        .maxOpenOrders(Integer.MAX_VALUE)
        .accountCount(ACCOUNT_COUNT)
        .partitionCount(1);
    batch.endRecord(RecordType.CONFIGURE);
    new TradingDayChangedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .currentDay(EPOCH_DAY)
        .latestDay(EPOCH_DAY)
        .retainedDay(EPOCH_DAY);
    batch.endRecord(RecordType.TRADING_DAY_CHANGED);
    new UndatedIdLimitEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .maxUndatedIds(Integer.MAX_VALUE);
    batch.endRecord(RecordType.UNDATED_ID_LIMIT);
  }

  /** Most even numbers are orders. */
  private void appendRequest(int number) {
    int orderNumber = number % 2 == 0 ? number : (number & -2) - 2 * (number % 5);
    long account = 1L + Math.floorMod(orderNumber / 2, ACCOUNT_COUNT);
    formatId(number, id);
    if (number % 21 == 0 || number < 2 * ACCOUNT_COUNT) {
      request.encodeTransfer(RecordType.DEPOSIT, account, id, 1_000_000);
    } else if (number % 2 == 0) {
      Side side = number % 4 == 0 ? Side.BUY : Side.SELL;
      request.encodeOrder(account, id, symbol, side, 1 + number % 97, 1 + number * 31L % 9973);
    } else {
      request.encodeCancel(account, id, formatId(orderNumber, orderId), null, Side.NULL_VAL);
    }
    request
        .setEpochDay(number % UNDATED_INTERVAL == 0 ? TradingDays.NONE : EPOCH_DAY)
        .appendTo(batch);
  }

  private static TextField formatId(int number, TextField target) {
    int length = ID_LETTERS + number % 27;
    byte[] bytes = target.useStorage(length).byteArray();
    Arrays.fill(bytes, 0, length, (byte) '0');
    for (int i = 0; i < ID_LETTERS; i++) {
      bytes[i] = (byte) ('A' + ((number >>> (4 * i)) & 15));
    }
    return target;
  }
}
