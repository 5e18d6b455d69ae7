package dev.orderpipe.feed.format;

import dev.orderpipe.feed.message.DecidedEntryHeaderDecoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureDecoder;

/** A reusable view of a log entry with its confirmed decisions, and a cursor over its records. */
public final class DecidedEntry {
  public static final int HEADER_BYTES = DecidedEntryHeaderDecoder.BLOCK_LENGTH;

  private final DecidedEntryHeaderDecoder header = new DecidedEntryHeaderDecoder();
  private final BatchReader records = new BatchReader();
  private int decisionOffset;
  private int nextDecisionOffset;

  /** Positions the cursor before the first record. */
  public DecidedEntry wrap(Buffer buffer, int offset) {
    header.wrap(buffer, offset, HEADER_BYTES, DecidedEntryHeaderDecoder.SCHEMA_VERSION);
    records.wrap(buffer, header.limit(), header.payloadBytes());
    nextDecisionOffset = header.limit() + header.payloadBytes();
    return this;
  }

  public long getIndex() {
    return header.index();
  }

  public long getDigest() {
    return header.digest();
  }

  /** Returns the view that stamped the entry. */
  public long getView() {
    return header.view();
  }

  public Buffer getBuffer() {
    return header.buffer();
  }

  public int getPayloadOffset() {
    return header.limit();
  }

  public int getPayloadLength() {
    return header.payloadBytes();
  }

  /** Returns the date that was current before this entry, or a legacy entry's day number. */
  public int getTradingDay() {
    return header.tradingDay();
  }

  public long getFirstSequence() {
    return records.getFirstSequence();
  }

  public long getLastSequence() {
    return getFirstSequence() + header.recordCount() - 1;
  }

  public int getLength() {
    return HEADER_BYTES + header.payloadBytes() + header.decisionBytes();
  }

  /**
   * Returns whether the record that {@code batch} is on holds the secret key of the request index.
   * Subscribers must not learn it, so the audit record has zeros in its place.
   */
  public static boolean holdsSecret(BatchReader batch) {
    return batch.getSessionId() == Sessions.SEQUENCER
        && batch.getType() == ConfigureDecoder.TEMPLATE_ID;
  }

  /**
   * Returns whether the payload continues the log's hash chain after {@code previousDigest}, or
   * cannot because its secret was erased.
   */
  public boolean isSuccessorOf(long previousDigest) {
    BatchReader batch =
        new BatchReader().wrap(header.buffer(), header.limit(), header.payloadBytes());
    return (batch.next() && holdsSecret(batch))
        || getDigest()
            == BatchDigest.chain(
                previousDigest,
                getIndex(),
                0,
                header.view(),
                header.buffer(),
                header.limit(),
                header.payloadBytes());
  }

  /**
   * Returns whether this entry proves that the one with {@code sequence} has another digest than
   * {@code digest}. Only that entry and its successor can.
   */
  public boolean contradictsDigest(long sequence, long digest) {
    return getFirstSequence() == sequence + 1
        ? !isSuccessorOf(digest)
        : getFirstSequence() <= sequence && sequence <= getLastSequence() && getDigest() != digest;
  }

  public void appendTo(BulkMessage target) {
    int offset = target.claim(getLength());
    header.buffer().getBytes(header.offset(), target.getArray(), offset, getLength());
  }

  /** Moves to the next record, or returns false at the end. */
  public boolean nextRecord() {
    if (!records.next()) {
      return false;
    }
    decisionOffset = nextDecisionOffset;
    nextDecisionOffset += DecisionCodec.getLength(header.buffer(), decisionOffset);
    return true;
  }

  /** Returns a reader on the current record, which the caller must not move. */
  public BatchReader getRecord() {
    return records;
  }

  public byte getReasonCode() {
    return DecisionCodec.getReasonCode(header.buffer(), decisionOffset);
  }

  /** Returns the sequence number of the request that the current record retries, or 0. */
  public long getOriginalSequence() {
    return DecisionCodec.getOriginalSequence(header.buffer(), decisionOffset);
  }
}
