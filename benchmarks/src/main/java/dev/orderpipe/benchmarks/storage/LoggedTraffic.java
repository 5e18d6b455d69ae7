package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TradingDayChangedEncoder;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Workload;
import java.util.function.IntPredicate;

/** Encodes a workload as the batches that the sequencer would log. The sessions take turns. */
final class LoggedTraffic {
  static final int BATCH_SIZE = 200;
  static final int CHECKPOINT_INTERVAL = 4_000_000;

  private static final int SESSION_COUNT = 10;
  private static final int RUN_LENGTH = BATCH_SIZE / SESSION_COUNT;

  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final Buffer buffer = batch.getBuffer();
  private final BatchReader reader = new BatchReader();
  private final RequestEncoder encoder = new RequestEncoder();
  private final TextField idText = new TextField();
  private final TextField orderIdText = new TextField();
  private final TextField text = new TextField();
  private final long[] requestNumbers = new long[1 + SESSION_COUNT];
  private final Workload workload;
  private final GeneratedRequest request;
  private final RequestId id;
  private final long maxOpenOrders;
  private final long recordsPerDay;
  private final long massCancelStart;
  private final IntPredicate isDated;

  private long recordCount;
  private long requestCount;
  private int fundedAccountCount;
  private int massCancelCount;
  private int tradingDay = 1;

  /** {@code isDated} selects the accounts whose requests have the current date. */
  LoggedTraffic(
      Workload workload,
      long maxOpenOrders,
      long recordsPerDay,
      long massCancelStart,
      IntPredicate isDated) {
    this.isDated = isDated;
    this.workload = workload;
    this.maxOpenOrders = maxOpenOrders;
    this.recordsPerDay = recordsPerDay;
    this.massCancelStart = massCancelStart;
    request = new GeneratedRequest(workload);
    id = new RequestId(workload);
  }

  /** Returns the next batch, which is valid until the next call. */
  BatchReader createBatch() {
    batch.beginBatch(recordCount + 1, 0);
    int count = 0;
    if (recordCount == 0) {
      count = appendFirstRecords();
    } else if (recordCount / recordsPerDay >= tradingDay) {
      count = appendEndOfDay();
    }
    recordCount += BATCH_SIZE;
    boolean hasCheckpoint = recordCount % CHECKPOINT_INTERVAL == 0;
    appendRequests(BATCH_SIZE - count - (hasCheckpoint ? 1 : 0));
    if (hasCheckpoint) {
      batch.beginRun(Sessions.SEQUENCER, 0, 0);
      batch.endRecord(RecordType.CHECKPOINT);
    }
    return reader.wrap(buffer, 0, batch.getLength());
  }

  /** Returns the number of records, as does {@link #appendEndOfDay}. */
  private int appendFirstRecords() {
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    new ConfigureEncoder()
        .wrap(buffer, batch.getBodyOffset())
        .partitionCount(1)
        .accountCount(workload.getAccounts().last())
        .maxOpenOrders(maxOpenOrders)
        .hashKeyHigh(1);
    batch.endRecord(RecordType.CONFIGURE);
    for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
      new SessionOpenedEncoder().wrap(buffer, batch.getBodyOffset()).sessionId(sessionId);
      batch.endRecord(RecordType.SESSION_OPENED);
    }
    appendTradingDay();
    return 2 + SESSION_COUNT;
  }

  private int appendEndOfDay() {
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    EndOfDayEncoder record = new EndOfDayEncoder().wrap(buffer, batch.getBodyOffset());
    record.number(tradingDay).tradingDay(tradingDay++).operator("").cause("");
    batch.endRecord(EndOfDayEncoder.TEMPLATE_ID, record.encodedLength());
    appendTradingDay();
    return 2;
  }

  private void appendTradingDay() {
    new TradingDayChangedEncoder()
        .wrap(buffer, batch.getBodyOffset())
        .currentDay(tradingDay)
        .latestDay(tradingDay)
        .retainedDay(tradingDay - 1);
    batch.endRecord(RecordType.TRADING_DAY_CHANGED);
  }

  private void appendRequests(int count) {
    for (int i = 0; i < count; i++) {
      int sessionId = 1 + i / RUN_LENGTH;
      long number = requestNumbers[sessionId]++;
      if (i % RUN_LENGTH == 0) {
        batch.beginRun(sessionId, number, number - RUN_LENGTH);
      }
      if (fundedAccountCount < workload.getAccounts().last()) {
        appendFunding(++fundedAccountCount);
      } else if (recordCount > massCancelStart && massCancelCount < fundedAccountCount) {
        encoder
            .encodeIdentity(
                RecordType.MASS_CANCEL, ++massCancelCount, idText.copyFrom("mass-cancel"))
            .appendTo(batch);
      } else {
        request.moveTo(requestCount++);
        appendRequest();
      }
    }
  }

  private void appendFunding(int account) {
    encoder
        .encodeTransfer(
            RecordType.DEPOSIT, account, idText.copyFrom("funding"), workload.getFunding(account))
        .appendTo(batch);
  }

  private void appendRequest() {
    RecordType type = RecordType.valueOf(request.getType().name());
    long account = request.getAccount();
    idText.copyFrom(id.moveTo(request.getKey()));
    if (type.hasOrderId()) {
      orderIdText.copyFrom(id.moveTo(request.getOrderKey()));
    }
    switch (request.getType()) {
      case ORDER ->
          encoder.encodeOrder(
              account,
              idText,
              text.copyFrom(request.getSymbol()),
              request.isBuy() ? Side.BUY : Side.SELL,
              request.getQuantity(),
              request.getPrice());
      case CANCEL -> {
        String symbol = request.getCancelSymbol();
        encoder.encodeCancel(
            account,
            idText,
            orderIdText,
            symbol == null ? null : text.copyFrom(symbol),
            Side.NULL_VAL);
      }
      case FILL ->
          encoder.encodeFill(
              account, idText, orderIdText, request.getFillQuantity(), request.getFillPrice());
      case DEPOSIT, WITHDRAWAL, SETTLEMENT ->
          encoder.encodeTransfer(type, account, idText, request.getAmount());
      case MASS_CANCEL -> encoder.encodeIdentity(type, account, idText);
    }
    if (request.getClient() != null) {
      encoder.setClient(text.copyFrom(request.getClient()));
    }
    if (isDated.test((int) account)) {
      encoder.setEpochDay(tradingDay).setOrderEpochDay(type == RecordType.FILL ? tradingDay : 0);
    }
    encoder.appendTo(batch);
  }
}
