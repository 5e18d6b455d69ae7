package dev.orderpipe.stages.order;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.AdmissionChangedDecoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.record.TimelineStartedDecoder;
import dev.orderpipe.protocol.record.TradingDayChangedDecoder;
import dev.orderpipe.protocol.record.UndatedIdLimitDecoder;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * The order stage. It validates each logged record, classifies a request as new, retry or conflict,
 * and replaces IDs by their keys. A batch takes three steps: its {@link BatchPlan} is built, the
 * index loads what the plan's keys need, and the {@link IdentityRules} are applied in order.
 */
public final class OrderStateMachine implements StateMachine {
  private final FileStore store;
  private final RequestIndex index;
  private final OrderStageState state;
  private final OutputEditor editor = new OutputEditor();
  private final IdentityRules rules;
  private final BatchPlanner planner;
  private final ReadBudgets budgets;
  private final LookupBatch lookups;
  private final LookupBatch laterLookups;
  private final Metrics metrics;
  private final UndatedIdGauges gauges;
  private BatchPlan plan = new BatchPlan();

  /** The stream digest of the batch of {@link #plan}. The link can replace an outvoted copy. */
  private long planDigest;

  private OrderStateMachine(
      Environment environment, FileStore store, RequestIndex index, LongBuffer stateWords) {
    this.store = store;
    this.index = index;
    state = new OrderStageState(stateWords, index::dropTable);
    rules = new IdentityRules(index, state, editor);
    planner = new BatchPlanner(environment);
    budgets = new ReadBudgets(environment.getClock());
    lookups = new LookupBatch(budgets::recordRead);
    laterLookups = new LookupBatch(budgets::recordRead);
    metrics = environment.getMetrics();
    gauges = new UndatedIdGauges(metrics);
    publishLevel();
  }

  /** Loads {@code snapshot}, or creates the initial state if it is empty. Blocking. */
  public static OrderStateMachine load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    return load(
        environment,
        store,
        RequestIndex.preload(environment, store, settings, List.of()),
        snapshot);
  }

  /** Loads {@code snapshot}, whose index comes from {@code indexLoader}. Blocking. */
  public static OrderStateMachine load(
      Environment environment,
      FileStore store,
      RequestIndex.Loader indexLoader,
      List<StoredFile> snapshot)
      throws IOException {
    LongBuffer stateWords = OrderStageState.readFile(store, snapshot);
    return new OrderStateMachine(environment, store, indexLoader.load(snapshot), stateWords);
  }

  /** Returns this machine with the prefetcher of the replica at {@code replicaIndex}. */
  public Stage createStage(Transport transport, int replicaIndex) {
    return new Stage(
        this,
        null,
        new RequestPrefetcher(state, rules, index, budgets, transport, replicaIndex, metrics));
  }

  /** Makes all later batches consult {@code migrated}. */
  public void setMigratedRequests(MigratedRequests migrated) {
    rules.setMigratedRequests(migrated);
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    if (plan.firstSequence != batch.getFirstSequence() || planDigest != batch.getStreamDigest()) {
      plan = planner.getPlan(batch, state.getHashKey());
      planDigest = batch.getStreamDigest();
      rules.collectKeys(plan, lookups);
    }
    return index.resolve(lookups);
  }

  @Override
  public void planAhead(BatchReader batch) {
    planner.planAhead(batch, state.getHashKey());
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    BatchPlan laterPlan = planner.getLaterPlan(batch, state.getHashKey());
    if (laterPlan != null) {
      rules.collectKeys(laterPlan, laterLookups);
      index.prefetch(laterLookups);
    }
  }

  @Override
  public boolean acceptsPrefetch() {
    return index.hasRunningReads() && planner.hasFreeJob();
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    BatchPlan plan = this.plan;
    Invariants.check(plan.firstSequence == input.getFirstSequence(), "the batch was prepared");
    editor.beginBatch(plan, output);
    PlannedRecord[] records = plan.records;
    for (int i = 0; i < plan.recordCount; i++) {
      PlannedRecord record = records[i];
      if (!state.getRange().containsAccount(record.account) && record.hasAccount) {
        editor.replaceByReason(record, Reason.WRONG_PARTITION);
      } else if (record.kind >= PlannedRecord.TRANSFER) {
        rules.applyRequest(record);
      } else {
        applyOtherRecord(record);
      }
      budgets.recordRequest(record.sessionId);
      stateHashes[i] = getStateHash();
    }
    editor.endBatch();
    publishLevel();
    gauges.recordBatch(input.getTimestampMicros());
  }

  @Override
  public long getStateHash() {
    return index.getStateHash() + state.getStateHash();
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    index.writeSnapshot(state.captureFile(store), onSuccess, onFailure);
  }

  /** The index's background work advances through job completions alone. */
  @Override
  public int doWork(long nowNs) {
    gauges.expireProjection(nowNs);
    return 0;
  }

  @Override
  public void close() {
    planner.close();
    index.close();
  }

  private void applyOtherRecord(PlannedRecord record) {
    switch (record.kind) {
      case PlannedRecord.CONTROL -> applyControlRecord(record);
      case PlannedRecord.DECISION_QUERY -> rules.answerDecisionQuery(record);
      case PlannedRecord.ORDER_QUERY -> rules.forwardOrderQuery(record);
      default -> {} // The plan has the rejection of an invalid record.
    }
  }

  /** Reads the record from its copy in the planned output. */
  private void applyControlRecord(PlannedRecord record) {
    Buffer buffer = plan.getOutput().getBuffer();
    int offset = record.outputOffset + BatchLayout.RECORD_HEADER_BYTES;
    switch (RecordType.fromCode(BatchLayout.getRecordType(buffer, record.outputOffset))) {
      case CONFIGURE -> state.applyConfigure(buffer, offset);
      case TRADING_DAY_CHANGED -> applyCalendar(record, buffer, offset);
      case UNDATED_ID_LIMIT ->
          state.setMaxUndatedIds(
              buffer.getLong(offset + UndatedIdLimitDecoder.maxUndatedIdsEncodingOffset()));
      case TIMELINE_STARTED ->
          state.setAdmission(
              Admission.fromCode(
                  buffer.getByte(offset + TimelineStartedDecoder.admissionEncodingOffset())));
      case ADMISSION_CHANGED ->
          state.setAdmission(
              Admission.fromCode(
                  buffer.getByte(offset + AdmissionChangedDecoder.admissionEncodingOffset())));
      case SPLIT_COMMITTED ->
          state.setRange(
              SplitCommit.decodeBody(
                      buffer,
                      offset,
                      BatchLayout.getRecordLength(buffer, record.outputOffset)
                          - BatchLayout.RECORD_HEADER_BYTES)
                  .getOwnedRange());
      case END_OF_DAY -> {
        Reason reason =
            state.applyEndOfDay(buffer.getInt(offset + EndOfDayDecoder.numberEncodingOffset()));
        if (reason != Reason.OK) {
          editor.replaceByReason(record, reason);
        }
      }
      default -> {}
    }
  }

  private void applyCalendar(PlannedRecord record, Buffer buffer, int offset) {
    TradingDayChangedDecoder calendar =
        new TradingDayChangedDecoder()
            .wrap(
                buffer,
                offset,
                TradingDayChangedDecoder.BLOCK_LENGTH,
                TradingDayChangedDecoder.SCHEMA_VERSION);
    KeptDates dates = state.getDates();
    dates.setCalendar(
        calendar.currentDay(),
        calendar.latestDay(),
        calendar.retainedDay(),
        plan.firstSequence + record.index);
    StageOutputs.appendDaysChanged(
        editor.replaceRecord(record), dates.getCurrentDay(), dates.getFirstKeptSequence());
  }

  private void publishLevel() {
    gauges.setLevel(index.getEntryCount(IdentityRules.PERMANENT_TABLE), state.getMaxUndatedIds());
  }
}
