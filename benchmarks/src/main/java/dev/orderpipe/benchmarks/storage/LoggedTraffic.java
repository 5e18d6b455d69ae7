package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.TradingDayChangedEncoder;
import dev.orderpipe.protocol.record.UndatedIdLimitEncoder;
import dev.orderpipe.workload.generator.Brokerage;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.load.BrokerageSetup;
import dev.orderpipe.workload.load.RequestFactory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Encodes a workload as the batches that the sequencer would log. The sessions alternate. */
final class LoggedTraffic {
  static final int BATCH_SIZE = 200;
  static final int CHECKPOINT_INTERVAL = 4_000_000;

  private static final int FIRST_EPOCH_DAY = 20_000;
  private static final long MICROS_PER_REQUEST = 2;
  private static final int SESSION_COUNT = 10;
  private static final int RUN_LENGTH = BATCH_SIZE / SESSION_COUNT;

  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final Buffer buffer = batch.getBuffer();
  private final BatchReader reader = new BatchReader();
  private final Request content = new Request();
  private final Queue<byte[]> commands = new ArrayDeque<>();
  private final long[] requestNumbers = new long[1 + SESSION_COUNT];
  private final Workload workload;
  private final GeneratedRequest request;
  private final RequestDays days;
  private final RequestFactory factory;
  private final @Nullable BrokerageSetup setup;
  private final long maxOpenOrders;
  private final long recordsPerDay;
  private final long massCancelStart;

  private long recordCount;
  private long requestCount;
  private int setupCount;
  private int massCancelCount;
  private int tradingDay = FIRST_EPOCH_DAY;

  LoggedTraffic(
      Workload workload,
      long maxRequestCount,
      long maxOpenOrders,
      long recordsPerDay,
      long massCancelStart) {
    this.workload = workload;
    this.maxOpenOrders = maxOpenOrders;
    this.recordsPerDay = recordsPerDay;
    this.massCancelStart = massCancelStart;
    request = new GeneratedRequest(workload);
    days = new RequestDays(workload, maxRequestCount);
    days.assignFirstDay(TradingDays.fromEpochDay(tradingDay));
    factory = new RequestFactory(workload, days);
    Brokerage brokerage = workload.getBrokerage();
    setup = brokerage == null ? null : new BrokerageSetup(brokerage, factory);
    if (setup != null) {
      setup.forEachControl(this::queueCommand);
      setup.forEachRunControl(/* isEnabled= */ true, this::queueCommand);
    }
  }

  /** Returns the next batch, which is valid until the next call. */
  BatchReader createBatch() {
    batch.beginBatch(recordCount + 1, recordCount * MICROS_PER_REQUEST);
    int count = 0;
    if (recordCount == 0) {
      count = appendFirstRecords();
    } else if (recordCount / recordsPerDay > tradingDay - FIRST_EPOCH_DAY) {
      count = appendEndOfDay();
    } else if (!commands.isEmpty()) {
      count = appendCommands();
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
    new SessionOpenedEncoder()
        .wrap(buffer, batch.getBodyOffset())
        .sessionId(Sessions.FIRST_OPERATOR);
    batch.endRecord(RecordType.SESSION_OPENED);
    new UndatedIdLimitEncoder()
        .wrap(buffer, batch.getBodyOffset())
        .maxUndatedIds(Integer.MAX_VALUE);
    batch.endRecord(RecordType.UNDATED_ID_LIMIT);
    appendTradingDay();
    return 4 + SESSION_COUNT;
  }

  private int appendEndOfDay() {
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    EndOfDayEncoder record = new EndOfDayEncoder().wrap(buffer, batch.getBodyOffset());
    record.number(tradingDay - FIRST_EPOCH_DAY + 1).tradingDay(tradingDay++).operator("").cause("");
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
      createRequest().appendTo(batch);
    }
  }

  private Request createRequest() {
    int accountCount = workload.getAccounts().last();
    if (setupCount < (setup == null ? accountCount : setup.getRequestCount())) {
      return setup == null
          ? factory.createFunding(++setupCount)
          : setup.createRequest(setupCount++);
    } else if (recordCount > massCancelStart && massCancelCount < accountCount) {
      return content.setMassCancel(workload.getAccountId(++massCancelCount), "mass-cancel");
    }
    days.assignDays(request.moveTo(requestCount++), TradingDays.fromEpochDay(tradingDay));
    return factory.createRequest(request);
  }

  private void queueCommand(Request command) {
    batch.beginBatch(0, 0);
    batch.beginRun(0, 0, 0);
    int offset = batch.getLength();
    command.appendTo(batch);
    commands.add(Arrays.copyOfRange(buffer.byteArray(), offset, batch.getLength()));
  }

  /** Returns the number of records. */
  private int appendCommands() {
    int count = Math.min(commands.size(), BATCH_SIZE / 2);
    batch.beginRun(Sessions.FIRST_OPERATOR, requestNumbers[0], requestNumbers[0]);
    requestNumbers[0] += count;
    for (int index = 0; index < count; index++) {
      byte[] record = commands.remove();
      Buffer source = new Buffer(0);
      source.wrap(record);
      batch.appendRecords(1, source, 0, record.length);
    }
    return count;
  }
}
