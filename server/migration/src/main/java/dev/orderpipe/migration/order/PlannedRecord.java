package dev.orderpipe.migration.order;

import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** What a {@link BatchPlan} has computed for one record. It is reused. */
final class PlannedRecord {
  static final int NO_LOOKUP = -1;

  int sessionId;
  LegacyRecordType type = LegacyRecordType.UNKNOWN;
  LegacyReason validationResult = LegacyReason.OK;

  // The output of a valid record that is forwarded, in the plan's buffer.
  int outputOffset;
  int outputLength;

  // The other fields are set only for a valid record with a request ID.

  /** In the form of {@link dev.orderpipe.migration.record.AccountNumbers#narrow}. */
  int account;

  int tradingDay;

  /** The key of the request ID. */
  long keyHigh;

  int keyLow;

  /** The key of the order ID, or else of the request ID. */
  long orderKeyHigh;

  int orderKeyLow;
  long valueHash;

  /** With {@link #keyLow}, the key of the request ID together with the values. */
  long contentKeyHigh;

  /** The order ID of an order or fill, in the form of {@link OrderIdRanges}. */
  long orderPrefixKey;

  int orderNumber;

  // These are 0 if the request lacks them. Only a cancel has the last two.
  int orderDay;
  long clientHash;
  long symbolHash;
  int sideCode;

  /** The current day at this record. */
  int currentDay;

  int rulesVersion;

  /** Finds the request ID in the request's day, or in the current day if it is undated. */
  int lookupIndex;

  /** Finds an undated request's ID in the previous day. */
  int previousDayLookupIndex;

  /** Finds the ID in the current day, if the request's day was only assumed and has closed. */
  int nextDayLookupIndex;

  /** Finds the order ID, if the risk stage may know that order only by its sequence number. */
  int orderLookupIndex;

  /** Whether the caller did not choose the day, so that it may repeat an earlier day's request. */
  boolean searchesEarlierDays;

  boolean movesMoney;

  /** The oldest of {@link #closedDays} that has a lookup. */
  int firstSearchedDay;

  /** Finds a conflict with this ID and these values in the current day. */
  int conflictLookupIndex;

  /** Finds the ID and values in the archive. */
  int archiveLookupIndex;

  /** Finds the order ID of an order, or of a fill without order day, in the archive. */
  int archivedOrderLookupIndex;

  /** The closed days at this record, newest first. The index may have dropped some meanwhile. */
  List<ClosedDay> closedDays = List.of();

  /** Find the request ID in each of {@link #closedDays} but the first. */
  final IntArrayList earlierLookupIndexes = new IntArrayList();

  /** Find a conflict with this ID and these values in each of {@link #closedDays}. */
  final IntArrayList closedConflictLookupIndexes = new IntArrayList();

  /** Find the order ID of a fill without order day in each of {@link #closedDays}. */
  final IntArrayList closedOrderLookupIndexes = new IntArrayList();

  boolean isQuery() {
    return type == LegacyRecordType.DECISION_QUERY || type == LegacyRecordType.ORDER_STATUS_QUERY;
  }

  boolean isFillWithoutOrderDay() {
    return type == LegacyRecordType.FILL && orderDay == 0;
  }
}
