package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;

/**
 * Consecutive requests that form one {@code Requests} message. A batch is queued, transmitted,
 * retransmitted and timed out as a whole, so a request is copied only into it and into a datagram.
 */
final class RequestBatch {
  static final int MAX_REQUESTS = Long.SIZE;

  /** Replaces the trading day of a {@link Broadcast}'s copy, whose tag is that broadcast's ID. */
  static final int BROADCAST_DAY = -1;

  private final long[] tags = new long[MAX_REQUESTS];
  private final long[] accounts = new long[MAX_REQUESTS];
  private final int[] tradingDays = new int[MAX_REQUESTS];
  private final Buffer records;
  private int count;
  private int length;

  private long deadlineNs;
  private long startNumber;
  private long queueTimeNs;
  private int unansweredCount;

  RequestBatch(int maxBytes) {
    records = new Buffer(maxBytes);
  }

  void clear() {
    count = 0;
    length = 0;
  }

  boolean hasCapacity(int recordLength) {
    return count < MAX_REQUESTS && length + recordLength <= records.capacity();
  }

  /** {@code deadlineNs} becomes that of the whole batch. */
  void addRequest(
      Buffer record, int offset, long account, int tradingDay, long tag, long deadlineNs) {
    int recordLength = BatchLayout.getRecordLength(record, offset);
    records.putBytes(length, record, offset, recordLength);
    length += recordLength;
    tags[count] = tag;
    accounts[count] = account;
    tradingDays[count++] = tradingDay;
    this.deadlineNs = deadlineNs;
  }

  void setStartNumber(long number) {
    startNumber = number;
  }

  /** Returns the session's unanswered requests at the first transmission, these included. */
  int getUnansweredCount() {
    return unansweredCount;
  }

  void setUnansweredCount(int requestCount) {
    unansweredCount = requestCount;
  }

  int size() {
    return count;
  }

  int getRecordBytes() {
    return length;
  }

  Buffer getRecords() {
    return records;
  }

  long getStartNumber() {
    return startNumber;
  }

  long getEndNumber() {
    return startNumber + count;
  }

  long getTag(int index) {
    return tags[index];
  }

  long getAccount(int index) {
    return accounts[index];
  }

  int getTradingDay(int index) {
    return tradingDays[index];
  }

  long getDeadlineNs() {
    return deadlineNs;
  }

  /** Returns when the batch entered its current queue, on a clock that the queue chooses. */
  long getQueueTimeNs() {
    return queueTimeNs;
  }

  void setQueueTimeNs(long timeNs) {
    queueTimeNs = timeNs;
  }
}
