package dev.orderpipe.storage;

import com.dynatrace.hash4j.hashing.HashStream128;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A buffered stream over a file of a {@link FileStore}, for one thread at a time. It verifies the
 * hash before it returns the last byte, so a caller that has read all content has read it intact.
 * Until then, bytes may be corrupt.
 */
public final class StoredFileReader extends InputStream {
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private final RandomFileReader source;
  private final HashStream128 hash = ContentHash.createStream();
  private final ByteBuffer buffer;
  private long filePosition;

  StoredFileReader(RandomFileReader source) {
    this.source = source;
    int capacity = (int) Math.min(MAX_BUFFER_BYTES, source.getFile().length());
    buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).limit(0);
  }

  public long getRemainingBytes() {
    return source.getFile().length() - filePosition + buffer.remaining();
  }

  @Override
  public int read() throws IOException {
    return bufferBytes(1) ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !bufferBytes(1)) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count;
  }

  /** Fills the remaining bytes of {@code target}, or throws {@link EOFException}. */
  public void readFully(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      requireBytes(1);
      ByteBuffers.transferBytes(buffer, target);
    }
  }

  /** Reads what {@link StoredFileWriter#writeLong} wrote. */
  public long readLong() throws IOException {
    requireBytes(Long.BYTES);
    return buffer.getLong();
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private void requireBytes(int count) throws IOException {
    if (!bufferBytes(count)) {
      throw new EOFException("unexpected end of " + source.getFile());
    }
  }

  private boolean bufferBytes(int count) throws IOException {
    if (buffer.remaining() < count && filePosition < source.getFile().length()) {
      fillBuffer();
    }
    return buffer.remaining() >= count;
  }

  private void fillBuffer() throws IOException {
    StoredFile file = source.getFile();
    int start = buffer.compact().position();
    int count = (int) Math.min(buffer.remaining(), file.length() - filePosition);
    source.read(filePosition, buffer.array(), start, count);
    hash.putBytes(buffer.array(), start, count);
    filePosition += count;
    buffer.position(0).limit(start + count);
    if (filePosition == file.length()) {
      source.checkHash(ContentHash.of(hash));
    }
  }
}
