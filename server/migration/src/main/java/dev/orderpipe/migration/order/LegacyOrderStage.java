package dev.orderpipe.migration.order;

import dev.orderpipe.io.Environment;
import dev.orderpipe.migration.index.Lookup;
import dev.orderpipe.migration.index.RequestIndex;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.LegacyRequestReader;
import dev.orderpipe.migration.record.MigrationDecoder;
import dev.orderpipe.migration.record.MigrationEncoder;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.migration.stage.LegacyStage;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The order stage. It validates each logged record, classifies a request as new, retry or conflict,
 * and replaces IDs by their keys.
 */
public final class LegacyOrderStage implements LegacyStage {
  private final FileStore store;
  private final RequestIndex index;
  private final OrderIdRanges orderIds;

  private final EarlierRequests earlierRequests;
  private final LegacyRequestReader request = new LegacyRequestReader();
  private final OrderOutput encoder = new OrderOutput();
  private OrderStageState state;
  private @Nullable Upgrade upgrade;
  private final BatchPlan plan = new BatchPlan(/* looksUpOrders= */ false);

  /** Loads {@code snapshot}, or creates the initial state if it is empty. Blocking. */
  public LegacyOrderStage(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    this.store = store;
    OrderStageFile file = OrderStageFile.read(store, snapshot);
    index = RequestIndex.load(environment, store, settings, snapshot);
    state = file.state();
    orderIds = file.orderIds();
    earlierRequests = new EarlierRequests(index, orderIds, RetentionLimits.DEFAULT);
    upgrade = file.upgrade();
    if (upgrade != null && getStateHash() != file.stateHash()) {
      index.discard();
      throw new CorruptFileException("the legacy index", "it differs from its state hash");
    }
  }

  /** Like {@link #close}, on the worker that has just loaded this state. Blocking. */
  public void discard() throws IOException {
    index.discard();
  }

  public static boolean isOwnFile(StoredFile file) {
    return file.name().equals(OrderStageFile.RELEASE_NAME);
  }

  /** Returns the secret key of the index, as in the {@code Configure} record. */
  public long[] getHashKey() {
    return new long[] {state.hasher().getKeyHigh(), state.hasher().getKeyLow()};
  }

  /** Requires that the {@code Migration} record has been applied, as do the next two methods. */
  public Upgrade getUpgrade() {
    return Objects.requireNonNull(upgrade);
  }

  public RetrySearch createSearch() {
    return new RetrySearch(index, earlierRequests, () -> state);
  }

  /** Ages the days as a close did, so that they are kept as long as the release would keep them. */
  public void closeDay(long sequence) {
    state = state.withNextDay(sequence);
    dropSurplusDays();
    orderIds.closeDay();
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    if (state.archivesAllTypes() && !earlierRequests.archivesAllTypes(state.retainedDays())) {
      state = state.withoutArchivingAllTypes();
    }
    if (!plan.isFor(batch)) {
      plan.build(batch, state);
    }
    return index.resolve(plan.getLookups());
  }

  @Override
  public void applyRecord(BatchReader input, BatchWriter output) {
    PlannedRecord record = plan.getRecord(input);
    if (record.validationResult != LegacyReason.OK) {
      OutputRecords.appendDecision(output, record.validationResult);
    } else if (record.type == LegacyRecordType.END_OF_DAY) {
      applyEndOfDay(input, output);
    } else if (record.type == LegacyRecordType.MIGRATION) {
      applyMigration(input, output);
    } else if (!record.type.hasRequestId()) {
      applyControlRecord(input);
      plan.copyOutput(record, output);
    } else if (classifyRequest(input, record, output)) {
      forwardRequest(input, record, output);
    }
  }

  @Override
  public long getStateHash() {
    return index.getStateHash() + state.getStateHash() + orderIds.getStateHash();
  }

  /** Saves the state after the {@code Migration} record. The files are durable and pinned once. */
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    OrderIdRanges savedOrderIds = new OrderIdRanges();
    orderIds.copyTo(savedOrderIds);
    OrderStageFile file = new OrderStageFile(state, savedOrderIds, upgrade, getStateHash());
    index.writeSnapshot(() -> file.write(store), onSuccess, onFailure);
  }

  /** The index's background work advances through job completions alone. */
  @Override
  public void close() {
    index.close();
  }

  /** Returns true for a new request of the current day. Otherwise it appends the output. */
  private boolean classifyRequest(BatchReader input, PlannedRecord record, BatchWriter output) {
    int day = record.tradingDay;
    Lookup lookup = selectLookup(record);
    if (day < 1 || Math.max(day, record.orderDay) > state.tradingDay()) {
      OutputRecords.appendDecision(output, LegacyReason.MALFORMED);
    } else if (lookup.getDay() < state.tradingDay() - 1) {
      OutputRecords.appendDecision(output, LegacyReason.DAY_EXPIRED);
    } else if (record.isQuery()) {
      answerQuery(lookup, record, output);
    } else if (index.find(lookup)) {
      appendRetryOrConflict(lookup, input, record, output);
    } else if (record.previousDayLookupIndex != PlannedRecord.NO_LOOKUP) {
      return classifyUndatedRequest(input, record, output);
    } else if (!answerEarlierRequest(record, output)) {
      return insertRequest(lookup, input, record, output);
    }
    return false;
  }

  /**
   * A gateway may have assumed a day that was already closed. So unless that day has executed the
   * request, an attempt that another gateway made in the current day has its decision.
   */
  private Lookup selectLookup(PlannedRecord record) {
    Lookup lookup = plan.getLookups().get(record.lookupIndex);
    Lookup nextDayEntry = findEntry(record.nextDayLookupIndex);
    if (nextDayEntry == null || !isSameRequest(nextDayEntry, record)) {
      return lookup;
    }
    boolean isExecuted =
        index.find(lookup)
            && isSameRequest(lookup, record)
            && !state.isAfterClose(lookup.getSequence());
    return isExecuted ? lookup : nextDayEntry;
  }

  private static boolean isSameRequest(Lookup entry, PlannedRecord record) {
    return record.isQuery() || Fingerprints.matches(entry, record);
  }

  /** Like {@link #classifyRequest}, for an ID that the current day lacks. */
  private boolean classifyUndatedRequest(
      BatchReader input, PlannedRecord record, BatchWriter output) {
    Lookup previous = plan.getLookups().get(record.previousDayLookupIndex);
    boolean isInPreviousDay = index.find(previous);
    boolean isRepeated = isInPreviousDay && Fingerprints.matches(previous, record);
    if (answerRepetition(record, output)) {
      return false;
    } else if (record.tradingDay == state.tradingDay()) {
      return insertRequest(plan.getLookups().get(record.lookupIndex), input, record, output);
    } else if (!state.keepsEarlierDays() && record.tradingDay < previous.getDay()) {
      OutputRecords.appendDecision(output, LegacyReason.DAY_EXPIRED);
    } else if (!state.keepsEarlierDays() && isInPreviousDay && !isRepeated) {
      OutputRecords.appendDecision(output, LegacyReason.DAY_CLOSED);
    } else if (isInPreviousDay) {
      appendRetryOrConflict(previous, input, record, output);
    } else {
      return insertRequest(previous, input, record, output);
    }
    return false;
  }

  /** Returns true, after appending the output, if a closed day decided this undated request. */
  private boolean answerRepetition(PlannedRecord record, BatchWriter output) {
    if (record.previousDayLookupIndex == PlannedRecord.NO_LOOKUP) {
      return false;
    }
    Lookup previous = findEntry(record.previousDayLookupIndex);
    boolean wasExecuted =
        previous != null
            && Fingerprints.matches(previous, record)
            && !state.isAfterClose(previous.getSequence());
    if (wasExecuted || earlierRequests.hasConflict(record, plan.getLookups(), 0)) {
      encoder.appendDatedDecision(LegacyReason.AMBIGUOUS_DAY, state.tradingDay() - 1, output);
      return true;
    }
    return answerEarlierRequest(record, output);
  }

  /** Returns true, after appending the output, if a day before the previous one executed it. */
  private boolean answerEarlierRequest(PlannedRecord record, BatchWriter output) {
    int day = earlierRequests.findExecutionDay(record, plan.getLookups(), state.retainedDays());
    if (day != EarlierRequests.NO_DAY) {
      encoder.appendDatedDecision(LegacyReason.DAY_EXPIRED, day, output);
    }
    return day != EarlierRequests.NO_DAY;
  }

  /** Adds the absent key of {@code lookup}. Returns false after rejecting the request. */
  private boolean insertRequest(
      Lookup lookup, BatchReader input, PlannedRecord record, BatchWriter output) {
    if (lookup.getDay() == state.tradingDay()
        && state.keepsEarlierDays()
        && !archiveRequest(input, record, output)) {
      return false;
    }
    index.insert(
        lookup,
        input.getSequence(),
        Fingerprints.createFingerprint(record, lookup.getDay()),
        state.keepsEarlierDays()
            ? Fingerprints.createTypedTags(record)
            : Fingerprints.createTags(record));
    if (lookup.getDay() == state.tradingDay()) {
      return true;
    }
    if (state.retainedDays().closedDays().size() > 1) {
      dropSurplusDays();
    }
    encoder.appendDayClosed(record, lookup.getDay(), output);
    return false;
  }

  /** Returns false, after appending the output, if a retry could move the money again. */
  private boolean archiveRequest(BatchReader input, PlannedRecord record, BatchWriter output) {
    RetainedDays days = state.retainedDays();
    if (earlierRequests.tryArchive(record, plan.getLookups(), days, input.getSequence())) {
      return true;
    }
    if (record.type == LegacyRecordType.ORDER) {
      orderIds.addOrderId(record);
    }
    if (!record.movesMoney || !record.searchesEarlierDays) {
      if (days.firstUnarchivedDay() == EarlierRequests.NO_DAY) {
        state = state.withRetainedDays(days.withFirstUnarchivedDay(state.tradingDay()));
      }
      return true;
    }
    if (days.getForgottenDay() == EarlierRequests.NO_DAY) {
      OutputRecords.appendDecision(output, LegacyReason.DAY_REQUIRED);
    } else {
      // A dropped day may have accepted a dated attempt, which a rejection would contradict.
      encoder.appendDatedDecision(LegacyReason.DAY_EXPIRED, days.firstKeptDay() - 1, output);
    }
    return false;
  }

  private void appendRetryOrConflict(
      Lookup entry, BatchReader input, PlannedRecord record, BatchWriter output) {
    if (Fingerprints.matches(entry, record)) {
      encoder.appendRetry(entry, output);
    } else if (!state.keepsEarlierDays() || entry.getDay() < state.tradingDay()) {
      encoder.appendConflict(record, entry.getDay(), output);
    } else if (!answerRepetition(record, output)) {
      earlierRequests.recordConflict(
          record, plan.getLookups(), state.retainedDays(), input.getSequence());
      encoder.appendConflict(record, entry.getDay(), output);
    }
  }

  private void answerQuery(Lookup lookup, PlannedRecord record, BatchWriter output) {
    Lookup entry = index.find(lookup) ? lookup : findPreviousDayEntry(record);
    if (entry == null) {
      encoder.appendDatedDecision(LegacyReason.NOT_FOUND, lookup.getDay(), output);
    } else if (record.type == LegacyRecordType.DECISION_QUERY) {
      encoder.appendRetry(entry, output);
    } else {
      Lookup earlier = index.find(lookup) ? findPreviousDayEntry(record) : null;
      encoder.appendOrderLookup(record, entry, earlier == null ? 0 : earlier.getSequence(), output);
    }
  }

  /** Skips a request that missed the close, which an undated retry would execute. */
  private @Nullable Lookup findPreviousDayEntry(PlannedRecord query) {
    Lookup entry = findEntry(query.previousDayLookupIndex);
    return entry != null && state.keepsEarlierDays() && state.isAfterClose(entry.getSequence())
        ? null
        : entry;
  }

  /** The planned output assumes that no migrated order is named, and that no fill is ambiguous. */
  private void forwardRequest(BatchReader input, PlannedRecord record, BatchWriter output) {
    Lookup order = findEntry(record.orderLookupIndex);
    int closedOrderDay =
        earlierRequests.findOrderDay(record, plan.getLookups(), state.retainedDays());
    if (order == null && closedOrderDay == EarlierRequests.NO_DAY) {
      plan.copyOutput(record, output);
    } else {
      int orderDay = closedOrderDay == EarlierRequests.NO_DAY ? record.currentDay : closedOrderDay;
      encoder.appendForwardedRecord(
          input, request.wrap(input), record, order, orderDay, state.hasher().getKeyHash(), output);
    }
  }

  private void applyControlRecord(BatchReader input) {
    boolean hadFirstRules = !state.keepsEarlierDays();
    state = state.applyRecord(input);
    if (hadFirstRules && state.keepsEarlierDays() && index.getEntryCount(state.tradingDay()) > 0) {
      state = state.withRetainedDays(state.retainedDays().withLastPermanentDay(state.tradingDay()));
    }
  }

  /**
   * Ends the inserts. The risk stage knows no key of an order that release 0.1.0 stored, so while
   * it may hold one, both stages name all open orders by their sequence numbers.
   */
  private void applyMigration(BatchReader input, BatchWriter output) {
    applyControlRecord(input);
    MigrationDecoder record =
        new MigrationDecoder()
            .wrap(
                input.getBuffer(),
                input.getBodyOffset(),
                MigrationDecoder.BLOCK_LENGTH,
                MigrationDecoder.SCHEMA_VERSION);
    upgrade =
        new Upgrade(
            input.getSequence(), state.tradingDay(), record.lastDay(), record.lastAssumedDay());
    index.releaseCaches();
    new MigrationEncoder()
        .wrap(output.getBuffer(), output.getBodyOffset())
        .lastDay(record.lastDay())
        .lastAssumedDay(record.lastAssumedDay())
        .dayStartSequence(state.dayStartSequence());
    OutputRecords.endRecord(output, LegacyRecordType.MIGRATION);
  }

  private void applyEndOfDay(BatchReader input, BatchWriter output) {
    LegacyReason result = state.checkEndOfDay(input);
    if (result == LegacyReason.OK) {
      state = state.applyRecord(input);
      if (state.keepsEarlierDays()) {
        dropSurplusDays();
      } else {
        index.dropDaysBefore(state.tradingDay() - 1);
      }
      orderIds.closeDay();
      index.prepareNextDay();
      output.copyRecord(input);
    } else {
      OutputRecords.appendDecision(output, result);
    }
  }

  private void dropSurplusDays() {
    RetainedDays days =
        state.retainedDays().withKeptDays(earlierRequests.selectKeptDays(state.retainedDays()));
    if (!days.equals(state.retainedDays())) {
      state = state.withRetainedDays(days);
      index.dropDaysBetween(days.lastPermanentDay(), days.firstKeptDay());
    }
  }

  private @Nullable Lookup findEntry(int lookupIndex) {
    if (lookupIndex == PlannedRecord.NO_LOOKUP) {
      return null;
    }
    Lookup lookup = plan.getLookups().get(lookupIndex);
    return index.find(lookup) ? lookup : null;
  }
}
