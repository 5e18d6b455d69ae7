package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;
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
  /** On a busy machine each direct read waits milliseconds for a core, whatever its length. */
  static final int CHUNK_BYTES = 1 << 20;

  private final DirectReader source;
  private final BufferPool buffers;
  private final byte[] chunk;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private boolean closed;

  StoredFileReader(DirectReader source, BufferPool buffers) {
    this.source = source;
    this.buffers = buffers;
    long alignedBytes =
        Math.ceilDiv(FileHeader.LENGTH + source.getFile().length(), Disk.BLOCK_SIZE)
            * Disk.BLOCK_SIZE;
    chunk = alignedBytes < CHUNK_BYTES ? new byte[(int) alignedBytes] : buffers.takeBuffer();
  }

  public boolean hasRemaining() throws IOException {
    if (!buffer.hasRemaining() && !source.isAtEnd()) {
      buffer = source.readChunk(chunk);
    }
    return buffer.hasRemaining();
  }

  @Override
  public int read() throws IOException {
    return hasRemaining() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !hasRemaining()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(target, offset, count);
    return count;
  }

  /** Fills the remaining bytes of {@code target}, or throws {@link EOFException}. */
  public void readFully(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      if (!hasRemaining()) {
        throw new EOFException("unexpected end of " + source.getFile());
      }
      ByteBuffers.transferBytes(buffer, target);
    }
  }

  /** Reads what {@link StoredFileWriter#writeLong} wrote. */
  public long readLong() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    readFully(bytes);
    return bytes.getLong(0);
  }

  /** Skips the rest, and throws {@link CorruptFileException} unless the file is intact. */
  public void verifyToEnd() throws IOException {
    while (hasRemaining()) {
      buffer.position(buffer.limit());
    }
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      buffers.releaseBuffer(chunk);
      source.close();
    }
  }
}
