package dev.orderpipe.migration;

import dev.orderpipe.migration.order.RetrySearch;
import dev.orderpipe.migration.order.RetrySearch.Entry;
import dev.orderpipe.migration.order.Upgrade;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.stages.order.MigratedRequests;
import java.io.IOException;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the requests of a release imply for a request that this build has not seen. None
 * that the release would have recognized is executed again. {@code docs/internals/formats.md}
 * states the rules.
 *
 * <p>The release's open day counts as the date {@link Upgrade#lastDay}, and stays open until the
 * next {@code EndOfDay}. Its orders are undated in the risk stage.
 */
final class RetryRules implements MigratedRequests {
  private static final int NOT_SEARCHED = -1;

  private final RetrySearch search;
  private final Upgrade upgrade;
  private final RequestReader request = new RequestReader();
  private final LegacyRequests searchedRequests = new LegacyRequests();

  // By the index of a record in the prepared batch.
  private final IntArrayList recordOffsets = new IntArrayList();
  private final IntArrayList searchIndexes = new IntArrayList();

  private Buffer buffer = new Buffer(0);
  private long firstSequence;
  private long streamDigest;
  private boolean hasEndOfDay;

  RetryRules(RetrySearch search, Upgrade upgrade) {
    this.search = search;
    this.upgrade = upgrade;
  }

  /** Starts the lookups of {@code batch}, and returns whether they are complete. */
  boolean prepareBatch(BatchReader batch) throws IOException {
    if (batch.getFirstSequence() != firstSequence || batch.getStreamDigest() != streamDigest) {
      firstSequence = batch.getFirstSequence();
      streamDigest = batch.getStreamDigest();
      planBatch(batch);
    }
    return searchedRequests.getCount() == 0 || search.resolveLookups();
  }

  /** Returns whether the prepared batch has an {@code EndOfDay}, which need not take effect. */
  boolean hasEndOfDay() {
    return hasEndOfDay;
  }

  @Override
  public long findOriginalSequence(int index) {
    Entry entry = selectReleasedRequest(index) ? search.findEntry() : null;
    boolean isQuery = request.getType() == RecordType.DECISION_QUERY;
    return entry != null && (isQuery || entry.hasEqualValues()) && isOfDay(entry)
        ? entry.sequence()
        : 0;
  }

  @Override
  public @Nullable Reason findReason(int index) {
    if (!selectReleasedRequest(index)) {
      return null;
    }
    if (isExpiredDate(request.getEpochDay())) {
      return Reason.DAY_EXPIRED;
    }
    if (request.getType() == RecordType.DECISION_QUERY) {
      return null;
    }
    Entry entry = search.findEntry();
    boolean hasEqualValues = entry != null && entry.hasEqualValues();
    if (mayBeRetry() && (hasEqualValues || search.hasExpiredRequest())) {
      return Reason.DAY_EXPIRED;
    }
    boolean isUndated = request.getEpochDay() == TradingDays.NONE;
    if (isUndated ? entry != null || search.hasEarlierId() : entry != null && isIdTaken(entry)) {
      return Reason.ID_CONFLICT;
    }
    return isUndatedFill() && findOpenDayOrder() != 0 && search.isOrderAmbiguous()
        ? Reason.ORDER_DAY_REQUIRED
        : null;
  }

  @Override
  public boolean namesEarlierOrder(int index) {
    if (!selectRequest(index)) {
      return false;
    }
    return switch (request.getType()) {
      case ORDER_STATUS_QUERY -> findQueriedEntry() != null;
      case CANCEL, REPLACE ->
          (search.keysOrdersBySequence() || namesOpenDayByNumber()) && findOpenDayOrder() != 0;
      case FILL, BUST, VENUE_CANCEL, VENUE_REPLACE, VENUE_REJECT ->
          findOpenDayOrder() != 0
              && (request.getOrderEpochDay() >= upgrade.lastDay()
                  || namesOpenDayByNumber()
                  || !search.isOrderAmbiguous());
      default -> false;
    };
  }

  @Override
  public void appendOrderRequest(int index, Buffer planned, int plannedOffset, BatchWriter output) {
    selectRequest(index);
    Entry queried = request.getType() == RecordType.ORDER_STATUS_QUERY ? findQueriedEntry() : null;
    long sequence = queried == null ? findOpenDayOrder() : queried.sequence();
    boolean hasSequenceKey = search.keysOrdersBySequence();
    long keyHigh = hasSequenceKey ? SequenceKeys.getKeyHigh(sequence) : search.getOrderKeyHigh();
    int keyLow = hasSequenceKey ? SequenceKeys.KEY_LOW : search.getOrderKeyLow();
    if (queried != null) {
      StageOutputs.appendOrderLookup(
          output,
          request.getAccount(),
          keyHigh,
          keyLow,
          /* queryDay= */ TradingDays.NONE,
          sequence,
          /* entryDay= */ TradingDays.NONE,
          Reason.NOT_FOUND);
      return;
    }
    ForwardedRequest.appendWithUndatedOrder(output, planned, plannedOffset, keyHigh, keyLow);
  }

  private void planBatch(BatchReader batch) {
    buffer = batch.getBuffer();
    hasEndOfDay = false;
    recordOffsets.clear();
    searchIndexes.clear();
    searchedRequests.clear(search.getDayNumber());
    while (batch.next()) {
      RecordType type = batch.getRecordType();
      hasEndOfDay |= type == RecordType.END_OF_DAY;
      boolean isSearched =
          type.hasRequestId()
              && request.wrap(batch).isValid()
              && needsSearch()
              && searchedRequests.tryAppend(request);
      recordOffsets.addInt(batch.getBodyOffset() - BatchLayout.RECORD_HEADER_BYTES);
      searchIndexes.addInt(isSearched ? searchedRequests.getCount() - 1 : NOT_SEARCHED);
    }
    if (searchedRequests.getCount() > 0) {
      search.planBatch(searchedRequests.getBatch());
    }
  }

  private boolean needsSearch() {
    return mayBeRetry()
        || search.keysOrdersBySequence()
        || namesOpenDayByNumber()
        || (request.getType().isVenueEvent() && mayNameOpenDayOrder());
  }

  /** Returns whether the record was searched, and makes it the current one. */
  private boolean selectRequest(int index) {
    if (searchIndexes.getInt(index) == NOT_SEARCHED) {
      return false;
    }
    search.select(searchIndexes.getInt(index));
    request.wrap(buffer, recordOffsets.getInt(index));
    return true;
  }

  /** Another type is searched only for the order that it names. */
  private boolean selectReleasedRequest(int index) {
    return selectRequest(index) && LegacyRequests.isReleasedType(request.getType());
  }

  /** An undated request has the day 0. */
  private boolean mayBeRetry() {
    return request.getEpochDay() <= upgrade.lastAssumedDay() || request.isPossibleResend();
  }

  /**
   * Returns whether the request's date proves that it repeats {@code entry}. A client whose IDs
   * start again each day may send a request that equals one of the day before the open one.
   */
  private boolean isOfDay(Entry entry) {
    int day = request.getEpochDay();
    return entry.dayNumber() == upgrade.dayNumber()
        ? day <= upgrade.lastDay()
        : day < upgrade.lastDay();
  }

  /** No entry shows its date, so a request of an earlier one may be among the forgotten ones. */
  private boolean isExpiredDate(int day) {
    return day != TradingDays.NONE
        && (day < upgrade.lastDay()
            || (day == upgrade.lastDay() && search.isForgotten(upgrade.dayNumber())));
  }

  /** While orders have sequence keys, a second one with the ID could not be named. */
  private boolean isIdTaken(Entry entry) {
    return entry.dayNumber() == upgrade.dayNumber()
        && (request.getEpochDay() == upgrade.lastDay() || search.keysOrdersBySequence());
  }

  private @Nullable Entry findQueriedEntry() {
    Entry entry = search.findEntry();
    if (isDayNumber(request.getEpochDay())) {
      return entry != null && entry.dayNumber() == request.getEpochDay() ? entry : null;
    }
    boolean isOfOpenDay = entry != null && entry.dayNumber() == upgrade.dayNumber();
    return entry != null && (isOfDay(entry) || (isOfOpenDay && search.keysOrdersBySequence()))
        ? entry
        : null;
  }

  private boolean isUndatedFill() {
    return request.getType() == RecordType.FILL && request.getOrderEpochDay() == TradingDays.NONE;
  }

  private boolean mayNameOpenDayOrder() {
    return search.getDayNumber() == upgrade.dayNumber()
        && (request.getOrderEpochDay() <= upgrade.lastDay() || namesUndatedOrder())
        && (!isDayNumber(request.getOrderEpochDay()) || namesOpenDayByNumber());
  }

  /** The FIX gateway passes the day number in an old OrderID(37) as the epoch day of that value. */
  private boolean isDayNumber(int epochDay) {
    return epochDay != TradingDays.NONE && epochDay <= upgrade.dayNumber();
  }

  private boolean namesUndatedOrder() {
    return !request.getType().isVenueEvent()
        && request.getOrderEpochDay() == TradingDays.UNDATED_ORDER_EPOCH_DAY;
  }

  private boolean namesOpenDayByNumber() {
    return request.getOrderEpochDay() == upgrade.dayNumber();
  }

  /** Returns the sequence number of the open day's request that a cancel or fill names, or 0. */
  private long findOpenDayOrder() {
    return mayNameOpenDayOrder() ? search.findOrderSequence() : 0;
  }
}
