package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CancelEncoder;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.DepositEncoder;
import dev.orderpipe.protocol.record.OrderEncoder;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import java.util.SplittableRandom;

/** Encodes the standard traffic as the batches that the sequencer would log. */
final class LoggedTraffic {
  private static final int DAY = 1;
  private static final int ACCOUNT_COUNT = 60_000;

  private final Workload workload =
      new Workload(
          new SplittableRandom().nextLong(),
          Traffic.STANDARD,
          new Range(1, 1),
          new Range(1, ACCOUNT_COUNT));
  private final GeneratedRequest request = new GeneratedRequest(workload);
  private final RequestId id = new RequestId(workload);
  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final BatchReader reader = new BatchReader();
  private final OrderEncoder order = new OrderEncoder();
  private final CancelEncoder cancel = new CancelEncoder();
  private final DepositEncoder deposit = new DepositEncoder();
  private long requestCount;

  /** Returns the next batch, which is valid until the next call. */
  BatchReader createBatch(int size) {
    batch.beginBatch(requestCount + 1, 0);
    long endCount = requestCount + size;
    if (requestCount == 0) {
      appendConfigure();
    }
    batch.beginRun(/* sessionId= */ 1, requestCount, requestCount);
    while (requestCount < endCount) {
      request.moveTo(requestCount++);
      switch (request.getType()) {
        case ORDER -> appendOrder();
        case CANCEL -> appendCancel();
        case DEPOSIT -> appendDeposit();
        default ->
            throw new IllegalStateException("the standard traffic has no " + request.getType());
      }
    }
    return reader.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  private void appendConfigure() {
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partitionCount(1)
        .accountCount(ACCOUNT_COUNT)
        .maxOpenOrders(Integer.MAX_VALUE)
        .hashKeyHigh(1);
    batch.endRecord(ConfigureEncoder.TEMPLATE_ID, ConfigureEncoder.BLOCK_LENGTH);
    requestCount++;
  }

  private void appendOrder() {
    order
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .tradingDay(DAY)
        .account(request.getAccount())
        .side(request.isBuy() ? Side.BUY : Side.SELL)
        .symbol(FieldRules.encodeSymbol(request.getSymbol()))
        .quantity(request.getQuantity())
        .price(request.getPrice())
        .id(id.moveTo(request.getKey()));
    batch.endRecord(OrderEncoder.TEMPLATE_ID, order.encodedLength());
  }

  private void appendCancel() {
    cancel
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .tradingDay(DAY)
        .account(request.getAccount())
        .id(id.moveTo(request.getKey()))
        .orderId(id.moveTo(request.getOrderKey()));
    batch.endRecord(CancelEncoder.TEMPLATE_ID, cancel.encodedLength());
  }

  private void appendDeposit() {
    deposit
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .tradingDay(DAY)
        .account(request.getAccount())
        .amount(request.getAmount())
        .id(id.moveTo(request.getKey()));
    batch.endRecord(DepositEncoder.TEMPLATE_ID, deposit.encodedLength());
  }
}
