package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteQueues;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;

/**
 * One session's received requests that are not stamped yet, in session order. It holds less than
 * its credit plus one message, and takes memory only as it fills.
 */
final class RequestQueue {
  static final long NOT_HELD = Long.MAX_VALUE;

  private final int sessionId;
  private final int credit;
  private final Buffer records = new Buffer(0);
  private int head;
  private int tail;

  /** The request numbers of the record at {@link #head}, and of the next one at {@link #tail}. */
  private long headNumber;

  private long tailNumber;

  /** The sum of {@link BatchLayout#getReservedBytes} over the queued records. */
  private int queuedReservedBytes;

  private long oldestUnanswered;

  /** Only the requests before this number may be stamped; see {@link PrefetchGate}. */
  private long releasedNumber = NOT_HELD;

  private boolean endsBatches;

  RequestQueue(int sessionId, long nextRequestNumber, int credit) {
    this.sessionId = sessionId;
    this.credit = credit;
    headNumber = nextRequestNumber;
    tailNumber = nextRequestNumber;
  }

  /** Adds the records of the range, numbered from {@code firstNumber}, that the queue lacks. */
  IntakeResult offerRequests(
      long firstNumber, long oldestUnanswered, Buffer buffer, int offset, int length) {
    // The only pass over a request, unless a batch or a quantum ends within the queue.
    int end = offset + length;
    int position = offset;
    int newOffset = offset;
    int newReservedBytes = 0;
    int recordCount = 0;
    for (; position + BatchLayout.RECORD_HEADER_BYTES <= end; recordCount++) {
      int recordLength = BatchLayout.getRecordLength(buffer, position);
      if (firstNumber + recordCount < tailNumber) {
        newOffset += recordLength;
      } else {
        newReservedBytes += BatchLayout.getReservedBytes(buffer, position);
      }
      position += recordLength;
    }
    if (position != end || firstNumber < 0) {
      return IntakeResult.MALFORMED;
    }
    if (firstNumber > tailNumber) {
      return IntakeResult.GAP;
    }
    if (firstNumber + recordCount <= tailNumber) {
      return IntakeResult.DUPLICATE;
    }
    if (tailNumber >= getRequestLimit()) {
      return IntakeResult.NO_CREDIT;
    }
    appendBytes(buffer, newOffset, end - newOffset);
    queuedReservedBytes += newReservedBytes;
    tailNumber = firstNumber + recordCount;
    this.oldestUnanswered = Math.max(this.oldestUnanswered, oldestUnanswered);
    return IntakeResult.ACCEPTED;
  }

  private void appendBytes(Buffer source, int offset, int length) {
    if (tail + length > records.capacity()) {
      ByteQueues.compactBuffer(records, head, tail - head, length);
      tail -= head;
      head = 0;
    }
    records.putBytes(tail, source, offset, length);
    tail += length;
  }

  /**
   * Moves requests to {@code batch} as one run that reserves at most {@code maxBytes} of it.
   * Returns the reserved bytes, or 0 if no request fits.
   */
  int moveRun(BatchWriter batch, int maxBytes) {
    int reservedBytes = BatchLayout.RUN_HEADER_BYTES;
    int recordCount = 0;
    int end = head;
    if (tailNumber <= releasedNumber && reservedBytes + queuedReservedBytes <= maxBytes) {
      reservedBytes += queuedReservedBytes;
      recordCount = (int) (tailNumber - headNumber);
      end = tail;
    }
    for (; end < tail && headNumber + recordCount < releasedNumber; recordCount++) {
      int recordBytes = BatchLayout.getReservedBytes(records, end);
      if (reservedBytes + recordBytes > maxBytes) {
        break;
      }
      reservedBytes += recordBytes;
      end += BatchLayout.getRecordLength(records, end);
    }
    if (recordCount == 0) {
      return 0;
    }
    batch.beginRun(sessionId, headNumber, oldestUnanswered);
    batch.appendRecords(recordCount, records, head, end - head);
    headNumber += recordCount;
    queuedReservedBytes -= reservedBytes - BatchLayout.RUN_HEADER_BYTES;
    head = end;
    if (isEmpty()) {
      head = 0;
      tail = 0;
    }
    return reservedBytes;
  }

  /** Lets the leader apply each run of this queue before it stamps another session's requests. */
  void endBatchAfterEachRun() {
    endsBatches = true;
  }

  boolean endsBatches() {
    return endsBatches;
  }

  /** Holds all queued and later requests until {@link #releaseRequests}. */
  void holdRequests() {
    releasedNumber = headNumber;
  }

  void releaseRequests(long endNumber) {
    releasedNumber = endNumber;
  }

  long getReleasedNumber() {
    return releasedNumber;
  }

  boolean hasReleasedRequests() {
    return headNumber < Math.min(tailNumber, releasedNumber);
  }

  Buffer getRecords() {
    return records;
  }

  /** Returns the offset in {@link #getRecords} of the queued request {@code requestNumber}. */
  int findOffset(long requestNumber) {
    int offset = head;
    for (long number = headNumber; number < requestNumber; number++) {
      offset += BatchLayout.getRecordLength(records, offset);
    }
    return offset;
  }

  boolean isEmpty() {
    return head == tail;
  }

  /** Returns whether the client lacked the answer to a stamped request when it last sent. */
  boolean hasRequestsInPipeline() {
    return oldestUnanswered < headNumber;
  }

  boolean isLowOnCredit() {
    return 2 * (tailNumber - headNumber) >= credit;
  }

  /** Returns the number of the first request that has not been received. */
  long getNextRequestNumber() {
    return tailNumber;
  }

  /** Returns the number below which the client may send. */
  long getRequestLimit() {
    return headNumber + credit;
  }

  int getCredit() {
    return credit;
  }

  int getSessionId() {
    return sessionId;
  }
}
