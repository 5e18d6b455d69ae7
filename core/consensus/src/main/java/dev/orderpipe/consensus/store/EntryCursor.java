package dev.orderpipe.consensus.store;

import dev.orderpipe.protocol.Buffer;

/** Iterates over concatenated entries. */
public final class EntryCursor {
  private final Entry entry = new Entry();
  private final Buffer buffer;
  private final int limit;
  private int offset;

  public EntryCursor(Buffer buffer, int offset, int limit) {
    this.buffer = buffer;
    this.offset = offset;
    this.limit = limit;
  }

  public static EntryCursor createEmpty() {
    return new EntryCursor(new Buffer(0), 0, 0);
  }

  /** Returns whether the cursor is at an entry that lies completely within the limit. */
  public boolean hasEntry() {
    int maxPayloadLength = limit - offset - Entry.HEADER_BYTES;
    if (maxPayloadLength < 0) {
      return false;
    }
    int payloadLength = getEntry().getPayloadLength();
    return payloadLength >= 0 && payloadLength <= maxPayloadLength;
  }

  public Entry getEntry() {
    return entry.wrap(buffer, offset);
  }

  public void advance() {
    offset += getEntry().getLength();
  }
}
