package dev.orderpipe.warmup;

import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.DepositEncoder;
import dev.orderpipe.protocol.record.OrderEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.protocol.record.Side;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Batches of orders, cancels, deposits and retries, as a sequencer would log them. */
final class SyntheticLog {
  private static final int ACCOUNT_COUNT = 16;
  private static final int MAX_BATCH_SIZE = 24;
  private static final int ID_LETTERS = 5;
  private static final long SYMBOL = FieldRules.encodeSymbol("BRK.B");

  private final SplittableRandom random = new SplittableRandom(1);
  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final BatchReader reader = new BatchReader();
  private final OrderEncoder order = new OrderEncoder();
  private final DepositEncoder deposit = new DepositEncoder();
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
    RulesVersion.endSessionOpened(batch);
  }

  /** Most even numbers are orders. */
  private void appendRequest(int number) {
    RecordType type = number % 2 == 0 ? RecordType.ORDER : RecordType.CANCEL;
    int orderNumber = number & -2;
    order.wrap(batch.getBuffer(), batch.getBodyOffset());
    if (number % 21 == 0 || number < 2 * ACCOUNT_COUNT) {
      type = RecordType.DEPOSIT;
      deposit.wrap(batch.getBuffer(), batch.getBodyOffset()).amount(1_000_000);
    } else if (type == RecordType.ORDER) {
      order
          .side(number % 4 == 0 ? Side.BUY : Side.SELL)
          .symbol(SYMBOL)
          .quantity(1 + number % 97)
          .price(1 + number * 31L % 9973);
    } else {
      orderNumber -= 2 * (number % 5);
    }
    order.tradingDay(1 | RequestReader.UNDATED_FLAG).account(1 + orderNumber / 2 % ACCOUNT_COUNT);
    int end = putId(batch.getBodyOffset() + type.getBlockLength(), number);
    end = type.hasOrderId() ? putId(end, orderNumber) : end;
    batch.endRecord(type.getCode(), end - batch.getBodyOffset());
  }

  /** Returns the offset after the ID. */
  private int putId(int offset, int number) {
    byte[] bytes = batch.getBuffer().byteArray();
    int length = ID_LETTERS + number % 27;
    bytes[offset] = (byte) length;
    Arrays.fill(bytes, offset + 1, offset + 1 + length, (byte) '0');
    for (int i = 0; i < ID_LETTERS; i++) {
      bytes[offset + 1 + i] = (byte) ('A' + ((number >>> (4 * i)) & 15));
    }
    return offset + 1 + length;
  }
}
