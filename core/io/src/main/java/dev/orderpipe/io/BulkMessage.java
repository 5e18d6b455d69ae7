package dev.orderpipe.io;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A growable bulk message, for one thread at a time. It is reused because the page faults of a new
 * array cost several times as much as sending it.
 */
public final class BulkMessage {
  private byte[] array = new byte[0];
  private int start;
  private int end;
  private @Nullable MessageSink interimSink;
  private boolean isLastOfConnection;

  /** Returns null unless this is a response on a network that supports interim messages. */
  public @Nullable MessageSink getInterimSink() {
    return interimSink;
  }

  public void setInterimSink(MessageSink sink) {
    interimSink = sink;
  }

  /** Makes the server close the connection after this response. */
  public void markLastOfConnection() {
    isLastOfConnection = true;
  }

  public boolean isLastOfConnection() {
    return isLastOfConnection;
  }

  /** Returns the backing array, which {@link #claim} may replace. */
  public byte[] getArray() {
    return array;
  }

  /** Returns the offset of the first byte, which is 0 until {@link #trim}. */
  public int getOffset() {
    return start;
  }

  public int getLength() {
    return end - start;
  }

  public void clear() {
    start = 0;
    end = 0;
    isLastOfConnection = false;
  }

  /** Appends {@code length} bytes for the caller to write, and returns their offset. */
  public int claim(int length) {
    int offset = end;
    end += length;
    if (end > array.length) {
      array = Arrays.copyOf(array, end + end / 8);
    }
    return offset;
  }

  public void append(byte... bytes) {
    int offset = claim(bytes.length);
    System.arraycopy(bytes, 0, array, offset, bytes.length);
  }

  /** Removes a header and a trailer. */
  public void trim(int headerLength, int trailerLength) {
    Objects.checkFromIndexSize(headerLength, trailerLength, getLength());
    start += headerLength;
    end -= trailerLength;
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, start, end);
  }
}
