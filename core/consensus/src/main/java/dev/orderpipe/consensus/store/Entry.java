package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.EntryHeaderDecoder;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;

/** A reusable view of one encoded log entry. */
public final class Entry {
  public static final int HEADER_BYTES = EntryHeaderDecoder.BLOCK_LENGTH;

  private final EntryHeaderDecoder header = new EntryHeaderDecoder();

  public Entry wrap(Buffer buffer, int offset) {
    header.wrap(buffer, offset, HEADER_BYTES, EntryHeaderDecoder.SCHEMA_VERSION);
    return this;
  }

  public long getIndex() {
    return header.index();
  }

  public long getView() {
    return header.view();
  }

  public long getDigest() {
    return header.digest();
  }

  public Buffer getBuffer() {
    return header.buffer();
  }

  public int getPayloadOffset() {
    return header.offset() + HEADER_BYTES;
  }

  public int getPayloadLength() {
    return header.payloadLength();
  }

  /** Returns the length of header and payload. */
  public int getLength() {
    return HEADER_BYTES + getPayloadLength();
  }

  /** Returns whether this entry is intact and continues the chain that ends in the given digest. */
  public boolean isSuccessorOf(long previousDigest) {
    return getDigest() == computeDigest(previousDigest);
  }

  public void copyTo(Buffer target, int offset) {
    target.putBytes(offset, getBuffer(), header.offset(), getLength());
  }

  public Entry createCopy() {
    Buffer copy = new Buffer(getLength());
    copyTo(copy, 0);
    return new Entry().wrap(copy, 0);
  }

  long computeDigest(long previousDigest) {
    return BatchDigest.chain(
        previousDigest,
        getIndex(),
        0,
        getView(),
        getBuffer(),
        getPayloadOffset(),
        getPayloadLength());
  }
}
