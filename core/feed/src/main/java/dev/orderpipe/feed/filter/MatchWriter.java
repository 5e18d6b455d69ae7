package dev.orderpipe.feed.filter;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;

/**
 * Encodes the body of a filtered answer: the selected records, and then the position after the last
 * tested one. A record is its length, its reason code, and a batch of its own.
 */
public final class MatchWriter {
  static final int MATCH_HEADER_BYTES = Short.BYTES + 1;
  static final int TRAILER_BYTES = 2 * Long.BYTES;

  private final BatchWriter batch =
      new BatchWriter(
          BatchLayout.HEADER_BYTES + BatchLayout.RUN_HEADER_BYTES + BatchLayout.MAX_RECORD_BYTES);
  private final Buffer output = new Buffer(0);

  public void appendMatch(BatchReader record, byte reasonCode, BulkMessage body) {
    batch.beginBatch(record.getFormatVersion(), record.getSequence(), record.getTimestampMicros());
    batch.beginRun(record);
    batch.copyRecord(record);
    int offset = body.claim(MATCH_HEADER_BYTES + batch.getLength());
    output.wrap(body.getArray());
    output.putShort(offset, (short) batch.getLength());
    output.putByte(offset + Short.BYTES, reasonCode);
    output.putBytes(offset + MATCH_HEADER_BYTES, batch.getBuffer(), 0, batch.getLength());
  }

  /** {@code previousDigest} is that of the entry with the record before {@code nextSequence}. */
  public void appendPosition(long nextSequence, long previousDigest, BulkMessage body) {
    int offset = body.claim(TRAILER_BYTES);
    output.wrap(body.getArray());
    output.putLong(offset, nextSequence);
    output.putLong(offset + Long.BYTES, previousDigest);
  }
}
