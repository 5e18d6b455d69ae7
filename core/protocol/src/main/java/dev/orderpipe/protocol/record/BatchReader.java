package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import java.util.Arrays;

/** A reusable cursor over the records of a batch payload; see {@link BatchLayout}. */
public final class BatchReader {
  private final BatchHeaderDecoder header = new BatchHeaderDecoder();
  private final RunHeaderDecoder run = new RunHeaderDecoder();
  private Buffer buffer = new Buffer(0);
  private int payloadOffset;
  private int payloadEnd;
  private int recordOffset;
  private int recordEnd;
  private int type;
  private int runRecordCount;
  private int indexInRun;
  private int sessionId;
  private long sequence;
  private long streamDigest;

  /** Positions the cursor before the first record of a payload. */
  public BatchReader wrap(Buffer buffer, int offset, int length) {
    this.buffer = buffer;
    payloadOffset = offset;
    payloadEnd = offset + length;
    header.wrap(buffer, offset, BatchHeaderDecoder.BLOCK_LENGTH, BatchHeaderDecoder.SCHEMA_VERSION);
    reset();
    return this;
  }

  /** Positions the cursor before the first record of the payload of {@code other}. */
  public BatchReader wrap(BatchReader other) {
    return wrap(other.buffer, other.payloadOffset, other.payloadEnd - other.payloadOffset);
  }

  /** Positions the cursor before the first record again. */
  public void reset() {
    recordEnd = payloadOffset + BatchLayout.HEADER_BYTES;
    runRecordCount = 0;
    indexInRun = -1;
    sequence = getFirstSequence() - 1;
  }

  /** Moves to the next record. At the end it returns false, and stays on the last record. */
  public boolean next() {
    if (recordEnd >= payloadEnd) {
      return false;
    }
    recordOffset = recordEnd;
    if (++indexInRun == runRecordCount) {
      readRunHeader();
    }
    int header = buffer.getShort(recordOffset);
    recordEnd = recordOffset + BatchLayout.RECORD_HEADER_BYTES + (header & 0xff);
    type = (header >>> Byte.SIZE) & 0xff;
    sequence++;
    return true;
  }

  /**
   * Moves to a later record of the current run, or to the first one of the next run.
   *
   * @param offset where the record before it ends
   */
  public void skipToRecord(int offset, long recordSequence) {
    indexInRun += (int) (recordSequence - 1 - sequence);
    sequence = recordSequence - 1;
    recordEnd = offset;
    next();
  }

  /** Moves to the last record of the current run, faster than {@link #next} would. */
  public void skipToLastInRun() {
    int skippedCount = runRecordCount - 1 - indexInRun;
    byte[] bytes = buffer.byteArray();
    int offset = recordOffset;
    for (int i = 0; i < skippedCount; i++) {
      offset += BatchLayout.RECORD_HEADER_BYTES + (bytes[offset] & 0xff);
    }
    recordOffset = offset;
    recordEnd = offset + BatchLayout.getRecordLength(buffer, offset);
    type = BatchLayout.getRecordType(buffer, offset);
    indexInRun += skippedCount;
    sequence += skippedCount;
  }

  public void setStreamDigest(long digest) {
    streamDigest = digest;
  }

  /** Returns the chained digest through this batch, which covers those of all earlier stages. */
  public long getStreamDigest() {
    return streamDigest;
  }

  public long getFirstSequence() {
    return header.firstSequence() & ((1L << BatchLayout.SEQUENCE_BITS) - 1);
  }

  public int getFormatVersion() {
    return (int) (header.firstSequence() >>> BatchLayout.SEQUENCE_BITS);
  }

  /** Returns whether the records have a format that only the migration can read. */
  public boolean isLegacy() {
    return getFormatVersion() == 0;
  }

  /** Returns the leader's wall-clock time when it stamped the batch. */
  public long getTimestampMicros() {
    return header.timestampMicros();
  }

  public long getSequence() {
    return sequence;
  }

  public boolean isFirstInRun() {
    return indexInRun == 0;
  }

  public boolean isLastInRun() {
    return indexInRun == runRecordCount - 1;
  }

  public int getRunRecordCount() {
    return runRecordCount;
  }

  public int getSessionId() {
    return sessionId;
  }

  /** Returns the record's position in its session, counted from 0. */
  public long getRequestNumber() {
    return run.firstRequestNumber() + indexInRun;
  }

  /** Returns a request number before which the session's client needs no reply any more. */
  public long getOldestUnanswered() {
    return run.firstRequestNumber() - run.unansweredCount();
  }

  /** Returns the code of the record's {@link RecordType}. */
  public int getType() {
    return type;
  }

  public RecordType getRecordType() {
    return RecordType.fromCode(getType());
  }

  /** Returns the error of a stage that no correct upstream node sends the current record. */
  public IllegalStateException createUnexpectedTypeError() {
    return new IllegalStateException(
        "the record at sequence " + sequence + " has the unexpected type " + getType());
  }

  /** Copies the whole payload to {@code target}, which grows if needed, and returns its length. */
  public int copyPayloadTo(Buffer target) {
    int length = payloadEnd - payloadOffset;
    if (target.capacity() < length) {
      target.wrap(new byte[2 * Integer.highestOneBit(length)]);
    }
    target.putBytes(0, buffer, payloadOffset, length);
    return length;
  }

  public boolean hasSamePayload(BatchReader other) {
    return Arrays.equals(
        buffer.byteArray(),
        payloadOffset,
        payloadEnd,
        other.buffer.byteArray(),
        other.payloadOffset,
        other.payloadEnd);
  }

  public Buffer getBuffer() {
    return buffer;
  }

  /** Returns the offset of the first run. */
  public int getRunsOffset() {
    return payloadOffset + BatchLayout.HEADER_BYTES;
  }

  public int getPayloadEnd() {
    return payloadEnd;
  }

  public int getBodyOffset() {
    return recordOffset + BatchLayout.RECORD_HEADER_BYTES;
  }

  public int getBodyLength() {
    return recordEnd - getBodyOffset();
  }

  private void readRunHeader() {
    run.wrap(buffer, recordOffset, RunHeaderDecoder.BLOCK_LENGTH, RunHeaderDecoder.SCHEMA_VERSION);
    sessionId = run.sessionId();
    runRecordCount = run.recordCount();
    indexInRun = 0;
    recordOffset += BatchLayout.RUN_HEADER_BYTES;
  }
}
