package dev.orderpipe.migration.order;

import static dev.orderpipe.migration.order.PlannedRecord.NO_LOOKUP;

import dev.orderpipe.migration.index.LookupBatch;
import dev.orderpipe.migration.index.RequestIndex;
import dev.orderpipe.migration.record.AccountNumbers;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.LegacyRecordValidator;
import dev.orderpipe.migration.record.LegacyRequestReader;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/**
 * All that one batch needs apart from the index, computed before it is applied: validation results,
 * hashes, the keys to look up, and the output of each request in case it is new.
 */
final class BatchPlan {

  private static final Set<LegacyRecordType> MONEY_TYPES =
      EnumSet.of(
          LegacyRecordType.DEPOSIT,
          LegacyRecordType.WITHDRAWAL,
          LegacyRecordType.FILL,
          LegacyRecordType.SETTLEMENT);

  private final LegacyRecordValidator validator = new LegacyRecordValidator();
  private final OrderOutput encoder = new OrderOutput();
  private final LookupBatch lookups = new LookupBatch();

  // These grow to the size of the largest batch.
  private final BatchWriter output = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
  private final List<PlannedRecord> records = new ArrayList<>();
  private final List<PlannedRecord> undatedRequests = new ArrayList<>();
  private final List<PlannedRecord> earlierDayRequests = new ArrayList<>();
  private final List<PlannedRecord> fillsWithoutOrderDay = new ArrayList<>();
  private final List<PlannedRecord> archivedRequests = new ArrayList<>();

  /** Each plan has its own, because a hasher is not thread-safe. */
  private RequestHasher hasher = new RequestHasher(0, 0);

  private final boolean looksUpOrders;
  private long firstSequence;

  /** With {@code looksUpOrders}, every cancel and fill also finds its order in the current day. */
  BatchPlan(boolean looksUpOrders) {
    this.looksUpOrders = looksUpOrders;
  }

  boolean isFor(BatchReader batch) {
    return firstSequence == batch.getFirstSequence();
  }

  /** Plans {@code batch}, and leaves its cursor before the first record. */
  void build(BatchReader batch, OrderStageState initialState) {
    firstSequence = batch.getFirstSequence();
    lookups.clear();
    undatedRequests.clear();
    earlierDayRequests.clear();
    fillsWithoutOrderDay.clear();
    archivedRequests.clear();
    OrderStageState state = initialState;
    hasher = hasher.withKeyOf(state.hasher());
    output.beginBatch(firstSequence, 0);
    output.beginRun(Sessions.SEQUENCER, 0, 0);
    batch.reset();
    for (int index = 0; batch.next(); index++) {
      if (index == records.size()) {
        records.add(new PlannedRecord());
      }
      PlannedRecord record = records.get(index);
      record.sessionId = batch.getSessionId();
      record.type = LegacyRecordType.of(batch);
      record.validationResult = validator.validate(batch);
      if (record.validationResult != LegacyReason.OK) {
        continue;
      }
      if (record.type.hasRequestId()) {
        planRequest(batch, state, record);
      } else {
        state = state.applyRecord(batch);
        hasher = hasher.withKeyOf(state.hasher());
      }
      encodeOutput(batch, record);
    }
    addPreviousDayLookups();
    addClosedDayLookups(state.retainedDays().closedDays().size());
    addArchiveLookups();
    batch.reset();
  }

  LookupBatch getLookups() {
    return lookups;
  }

  PlannedRecord getRecord(BatchReader input) {
    return records.get((int) (input.getSequence() - firstSequence));
  }

  PlannedRecord getRecord(int recordIndex) {
    return records.get(recordIndex);
  }

  /** Appends the planned output of {@code record} to {@code target}. */
  void copyOutput(PlannedRecord record, BatchWriter target) {
    target.appendRecords(1, output.getBuffer(), record.outputOffset, record.outputLength);
  }

  private void planRequest(BatchReader input, OrderStageState state, PlannedRecord record) {
    LegacyRequestReader request = validator.getRequest();
    record.account = AccountNumbers.narrow(request.getAccount(), record.sessionId);
    record.tradingDay = request.getTradingDay();
    hasher.hashRequest(input, request, record);
    addLookups(request, state, record);
    selectEarlierLookups(request, state, record);
  }

  private void encodeOutput(BatchReader input, PlannedRecord record) {
    Buffer buffer = output.getBuffer();
    if (output.getLength() + BatchLayout.MAX_RECORD_BYTES > buffer.capacity()) {
      buffer.wrap(Arrays.copyOf(buffer.byteArray(), 2 * buffer.capacity()));
    }
    record.outputOffset = output.getLength();
    encoder.appendForwardedRecord(
        input,
        validator.getRequest(),
        record,
        null,
        record.currentDay,
        hasher.getKeyHash(),
        output);
    record.outputLength = output.getLength() - record.outputOffset;
  }

  private void addLookups(
      LegacyRequestReader request, OrderStageState state, PlannedRecord record) {
    record.currentDay = state.tradingDay();
    record.rulesVersion = state.rulesVersion();
    int day = request.isUndated() ? state.tradingDay() : request.getTradingDay();
    record.lookupIndex = addLookup(day, record.keyHigh, record.keyLow);
    record.orderLookupIndex =
        (looksUpOrders || state.hasMigratedOrders()) && request.getType().hasOrderId()
            ? addLookup(day, record.orderKeyHigh, record.orderKeyLow)
            : NO_LOOKUP;
    record.nextDayLookupIndex =
        request.assumesDay(state.tradingDay() - 1)
            ? addLookup(state.tradingDay(), record.keyHigh, record.keyLow)
            : NO_LOOKUP;
    record.previousDayLookupIndex = NO_LOOKUP;
    if ((request.isUndated() || request.assumesDay(state.tradingDay())) && day > 1) {
      undatedRequests.add(record);
    }
  }

  private void selectEarlierLookups(
      LegacyRequestReader request, OrderStageState state, PlannedRecord record) {
    record.archiveLookupIndex = NO_LOOKUP;
    record.archivedOrderLookupIndex = NO_LOOKUP;
    record.conflictLookupIndex = NO_LOOKUP;
    record.closedConflictLookupIndexes.clear();
    record.earlierLookupIndexes.clear();
    record.closedOrderLookupIndexes.clear();
    record.searchesEarlierDays = false;
    if (!state.keepsEarlierDays() || record.isQuery()) {
      return;
    }
    record.conflictLookupIndex = addLookup(record.currentDay, record.contentKeyHigh, record.keyLow);
    record.closedDays = state.retainedDays().closedDays();
    record.movesMoney = MONEY_TYPES.contains(record.type);
    boolean usesArchive = record.movesMoney || state.archivesAllTypes();
    record.firstSearchedDay = usesArchive ? 0 : state.retainedDays().firstKeptDay();
    record.searchesEarlierDays = request.isUndated() || request.assumesDay(record.tradingDay);
    if (record.searchesEarlierDays) {
      earlierDayRequests.add(record);
    }
    if (record.isFillWithoutOrderDay()) {
      fillsWithoutOrderDay.add(record);
    }
    if (usesArchive) {
      archivedRequests.add(record);
    }
  }

  /** Each pass adds the lookups of one day, unless the batch has a close. */
  private void addClosedDayLookups(int dayCount) {
    for (int dayIndex = 0; dayIndex < dayCount; dayIndex++) {
      for (int i = 0; i < earlierDayRequests.size(); i++) {
        PlannedRecord record = earlierDayRequests.get(i);
        addClosedDayLookup(
            record,
            dayIndex,
            record.contentKeyHigh,
            record.keyLow,
            record.closedConflictLookupIndexes);
        if (dayIndex > 0) {
          addClosedDayLookup(
              record, dayIndex, record.keyHigh, record.keyLow, record.earlierLookupIndexes);
        }
      }
      for (int i = 0; i < fillsWithoutOrderDay.size(); i++) {
        PlannedRecord fill = fillsWithoutOrderDay.get(i);
        addClosedDayLookup(
            fill, dayIndex, fill.orderKeyHigh, fill.orderKeyLow, fill.closedOrderLookupIndexes);
      }
    }
  }

  private void addClosedDayLookup(
      PlannedRecord record, int dayIndex, long keyHigh, int keyLow, IntArrayList lookupIndexes) {
    if (dayIndex < record.closedDays.size()
        && record.closedDays.get(dayIndex).number() >= record.firstSearchedDay) {
      int day = record.closedDays.get(dayIndex).number();
      lookupIndexes.addInt(addLookup(day, keyHigh, keyLow));
    }
  }

  private void addArchiveLookups() {
    for (int i = 0; i < archivedRequests.size(); i++) {
      PlannedRecord record = archivedRequests.get(i);
      record.archiveLookupIndex =
          addLookup(RequestIndex.ARCHIVE_DAY, record.contentKeyHigh, record.keyLow);
      if (record.type == LegacyRecordType.ORDER || record.isFillWithoutOrderDay()) {
        record.archivedOrderLookupIndex =
            addLookup(RequestIndex.ARCHIVE_DAY, record.orderKeyHigh, record.orderKeyLow);
      }
    }
  }

  /** They follow the others, because the index resolves consecutive lookups of one day together. */
  private void addPreviousDayLookups() {
    for (int i = 0; i < undatedRequests.size(); i++) {
      PlannedRecord record = undatedRequests.get(i);
      record.previousDayLookupIndex =
          addLookup(record.currentDay - 1, record.keyHigh, record.keyLow);
    }
  }

  private int addLookup(int day, long keyHigh, int keyLow) {
    lookups.add(day, keyHigh, keyLow);
    return lookups.size() - 1;
  }
}
