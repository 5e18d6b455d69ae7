package dev.orderpipe.migration;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.migration.record.ConfigureEncoder;
import dev.orderpipe.migration.record.EndOfDayEncoder;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.MigrationEncoder;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.StageOutputs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Logs requests and commands in the format of release 0.3.0, and after a migration in this build's.
 */
final class LoggedPipeline {
  static final int EPOCH_DAY = 20_828;

  private static final int GATEWAY_ID = 1;
  private static final long MAX_OPEN_ORDERS = 40;

  /** {@code originalSequence} is 0 except for a duplicate. */
  record Reply(Reason reason, long originalSequence) {}

  private final SimulatedPipeline stages = new SimulatedPipeline();
  private final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  private final LegacyRequests legacyRequests = new LegacyRequests();
  private boolean isLegacy = true;
  private int dayNumber = 1;
  private int endOfDayCount;

  LoggedPipeline() throws IOException {
    beginBatch(Sessions.SEQUENCER);
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partition(0)
        .partitionCount(1)
        .accountCount(GeneratedHistory.ACCOUNT_COUNT)
        .maxOpenOrders(MAX_OPEN_ORDERS)
        .hashKeyHigh(17)
        .hashKeyLow(19);
    OutputRecords.endRecord(batch, LegacyRecordType.CONFIGURE);
    OutputRecords.endRecord(batch, LegacyRecordType.DAY_PLANNED);
    stages.applyBatch(batch);
  }

  /** Takes two sequence numbers, as does {@link #skipMigration}. */
  void migrate() throws IOException {
    beginBatch(Sessions.SEQUENCER);
    new MigrationEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .lastDay(EPOCH_DAY)
        .lastAssumedDay(EPOCH_DAY);
    OutputRecords.endRecord(batch, LegacyRecordType.MIGRATION);
    stages.applyBatch(batch);
    isLegacy = false;
    setDate(EPOCH_DAY);
  }

  void skipMigration() throws IOException {
    beginBatch(Sessions.SEQUENCER);
    OutputRecords.endRecord(batch, LegacyRecordType.CHECKPOINT);
    OutputRecords.endRecord(batch, LegacyRecordType.CHECKPOINT);
    stages.applyBatch(batch);
  }

  void setDate(int epochDay) throws IOException {
    applyControlRecord(new ControlRecord.TradingDayChanged(epochDay, epochDay, epochDay));
  }

  void closeDay() throws IOException {
    if (!isLegacy) {
      applyControlRecord(new ControlRecord.EndOfDay(++endOfDayCount, EPOCH_DAY));
      return;
    }
    beginBatch(Sessions.SEQUENCER);
    EndOfDayEncoder close = new EndOfDayEncoder().wrap(batch.getBuffer(), batch.getBodyOffset());
    close.tradingDay(dayNumber++).operator("operator").cause("test");
    batch.endRecord(EndOfDayEncoder.TEMPLATE_ID, close.encodedLength());
    stages.applyBatch(batch);
  }

  void reloadFromSnapshots() throws IOException {
    stages.reloadFromSnapshots();
  }

  Reply submitRequest(RequestEncoder request) throws IOException {
    return submitRequests(List.of(request)).getFirst();
  }

  List<Reply> submitRequests(List<RequestEncoder> requests) throws IOException {
    beginBatch(GATEWAY_ID);
    legacyRequests.clear(dayNumber);
    for (RequestEncoder request : requests) {
      if (isLegacy) {
        legacyRequests.tryAppend(new RequestReader().wrap(request.getRecord(), 0));
      } else {
        request.appendTo(batch);
      }
    }
    for (BatchReader records = legacyRequests.getBatch(); isLegacy && records.next(); ) {
      batch.copyRecord(records);
    }
    List<Reply> replies = new ArrayList<>();
    for (BatchReader records = stages.applyBatch(batch).getLast(); records.next(); ) {
      replies.add(
          new Reply(
              Reason.fromCode(StageOutputs.getReplyReason(records)),
              StageOutputs.getOriginalSequence(records)));
    }
    return replies;
  }

  /** Returns the balance, the exposure and the open order count. Both formats share the query. */
  List<Long> queryAccount(long account) throws IOException {
    beginBatch(GATEWAY_ID);
    batch.getBuffer().putLong(batch.getBodyOffset(), account);
    batch.endRecord(RecordType.ACCOUNT_QUERY);
    BatchReader answer = stages.applyBatch(batch).get(1);
    answer.next();
    Buffer buffer = answer.getBuffer();
    int offset = answer.getBodyOffset();
    if (isLegacy) {
      var state =
          new dev.orderpipe.migration.record.AccountStateDecoder()
              .wrap(buffer, offset, answer.getBodyLength(), 0);
      return List.of(state.balance(), state.exposure(), (long) state.openOrderCount());
    }
    var state = new AccountStateDecoder().wrap(buffer, offset, answer.getBodyLength(), 0);
    return List.of(state.balance(), state.exposure(), (long) state.openOrderCount());
  }

  private void applyControlRecord(ControlRecord record) throws IOException {
    beginBatch(Sessions.SEQUENCER);
    ControlRecordEncoder.appendRecord(record, batch);
    stages.applyBatch(batch);
  }

  private void beginBatch(int sessionId) {
    batch.beginBatch(
        isLegacy ? LegacyRecordType.FORMAT_VERSION : BatchLayout.FORMAT_VERSION,
        stages.getNextSequence(),
        /* timestampMicros= */ 0);
    batch.beginRun(sessionId, /* firstRequestNumber= */ 0, /* oldestUnanswered= */ 0);
  }
}
