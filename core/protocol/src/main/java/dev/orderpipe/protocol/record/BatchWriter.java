package dev.orderpipe.protocol.record;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;

/** A reusable builder of one batch payload at offset 0 of its buffer; see {@link BatchLayout}. */
public final class BatchWriter {
  private final BatchHeaderEncoder header = new BatchHeaderEncoder();
  private final RunHeaderEncoder run = new RunHeaderEncoder();
  private final Buffer buffer;
  private int length;
  private int runRecordCount;

  /** The offset of the current run's {@code recordCount} field. */
  private int runCountOffset;

  public BatchWriter(int maxPayloadBytes) {
    buffer = new Buffer(maxPayloadBytes);
  }

  /** Discards the previous payload and starts a new one. */
  public void beginBatch(long firstSequence, long timestampMicros) {
    beginBatch(BatchLayout.FORMAT_VERSION, firstSequence, timestampMicros);
  }

  /** Starts a payload whose records have {@code formatVersion}. */
  public void beginBatch(int formatVersion, long firstSequence, long timestampMicros) {
    header
        .wrap(buffer, 0)
        .firstSequence((long) formatVersion << BatchLayout.SEQUENCE_BITS | firstSequence)
        .timestampMicros(timestampMicros);
    length = BatchLayout.HEADER_BYTES;
  }

  /** Starts a run, which must get at least one record. Any {@code oldestUnanswered} is safe. */
  public void beginRun(int sessionId, long firstRequestNumber, long oldestUnanswered) {
    run.wrap(buffer, length)
        .sessionId(sessionId)
        .firstRequestNumber(firstRequestNumber)
        .unansweredCount(
            Math.clamp(firstRequestNumber - oldestUnanswered, 0, Limits.SESSION_WINDOW));
    runRecordCount = 0;
    runCountOffset = length + RunHeaderEncoder.recordCountEncodingOffset();
    length += BatchLayout.RUN_HEADER_BYTES;
  }

  /** Starts the output run that corresponds to the run whose first record {@code input} is on. */
  public void beginRun(BatchReader input) {
    beginRun(input.getSessionId(), input.getRequestNumber(), input.getOldestUnanswered());
  }

  /** Returns the offset at which to encode the next record's body, before {@link #endRecord}. */
  public int getBodyOffset() {
    return length + BatchLayout.RECORD_HEADER_BYTES;
  }

  /** Ends a record that has only the fixed fields of its type. */
  public void endRecord(RecordType type) {
    endRecord(type.getCode(), type.getBlockLength());
  }

  public void endRecord(int type, int bodyLength) {
    Invariants.check(
        bodyLength <= BatchLayout.MAX_BODY_BYTES,
        "a record body fits its length byte",
        type,
        bodyLength);
    length += BatchLayout.putRecordHeader(buffer, length, type, bodyLength);
    buffer.putShort(runCountOffset, (short) ++runRecordCount);
  }

  /** Makes the last record, which starts at {@code recordOffset}, end at {@code endOffset}. */
  void extendRecord(int recordOffset, int endOffset) {
    buffer.putByte(
        recordOffset, (byte) (endOffset - recordOffset - BatchLayout.RECORD_HEADER_BYTES));
    length = endOffset;
  }

  public void appendRecord(int type, Buffer body, int bodyOffset, int bodyLength) {
    buffer.putBytes(getBodyOffset(), body, bodyOffset, bodyLength);
    endRecord(type, bodyLength);
  }

  /** Appends {@code recordCount} records that are already framed. */
  public void appendRecords(int recordCount, Buffer records, int offset, int recordBytes) {
    buffer.putBytes(length, records, offset, recordBytes);
    length += recordBytes;
    runRecordCount += recordCount;
    run.recordCount(runRecordCount);
  }

  /** Appends a part of another payload, whose run headers already have their record counts. */
  public void appendBytes(Buffer source, int offset, int byteCount) {
    buffer.putBytes(length, source, offset, byteCount);
    length += byteCount;
  }

  /** Appends the record that {@code input} is on, unchanged. */
  public void copyRecord(BatchReader input) {
    appendRecord(input.getType(), input.getBuffer(), input.getBodyOffset(), input.getBodyLength());
  }

  public void appendDecision(Reason reason) {
    appendDecisionByte(reason.code());
  }

  /** {@code value} is a reason code with the flags of {@link StageOutputs}. */
  public void appendDecisionByte(int value) {
    appendByteRecord(DecisionEncoder.TEMPLATE_ID, value);
  }

  /** Appends a record whose body is the lowest byte of {@code value}. */
  public void appendByteRecord(int type, int value) {
    byte[] bytes = buffer.byteArray();
    int offset = length;
    bytes[offset] = 1;
    bytes[offset + 1] = (byte) type;
    bytes[offset + BatchLayout.RECORD_HEADER_BYTES] = (byte) value;
    length = offset + BatchLayout.RECORD_HEADER_BYTES + 1;
    ByteArrays.putShort(bytes, runCountOffset, (short) ++runRecordCount);
  }

  public Buffer getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }
}
