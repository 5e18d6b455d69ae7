package dev.orderpipe.storage;

import com.dynatrace.hash4j.hashing.HashStream128;
import dev.orderpipe.io.Invariants;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A buffered stream into a new file of a {@link FileStore}, for one thread at a time. Closing it
 * before {@link #finish} discards the file.
 */
public final class StoredFileWriter extends OutputStream {

  private final ContentDirectory directory;
  private final BufferPool buffers;
  private final String name;
  private final @Nullable StoredFile expected;
  private final PartialFile target;
  private final HashStream128 hash = ContentHash.createStream();

  private final byte[] bytes;

  /** A view of {@link #bytes} until they are returned to the pool. */
  private ByteBuffer buffer;

  private boolean closed;

  StoredFileWriter(
      ContentDirectory directory,
      WritePacer pacer,
      BufferPool buffers,
      String name,
      CachePolicy cachePolicy,
      PartialFile.Purpose purpose,
      @Nullable StoredFile expected)
      throws IOException {
    this.directory = directory;
    this.buffers = buffers;
    this.name = name;
    this.expected = expected;
    target = new PartialFile(directory, pacer, cachePolicy, purpose);
    bytes = buffers.takeBuffer();
    buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).put(FileHeader.encode());
  }

  @Override
  public void write(int value) throws IOException {
    drainIfFull();
    buffer.put((byte) value);
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    for (int writtenBytes = 0; writtenBytes < length; ) {
      drainIfFull();
      int count = Math.min(length - writtenBytes, buffer.remaining());
      buffer.put(source, offset + writtenBytes, count);
      writtenBytes += count;
    }
  }

  /** Writes and consumes the remaining bytes of {@code source}. */
  public void write(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      drainIfFull();
      ByteBuffers.transferBytes(source, buffer);
    }
  }

  /** Writes {@code value} in little-endian order. */
  public void writeLong(long value) throws IOException {
    if (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(value);
      return;
    }
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      write((int) (value >>> shift));
    }
  }

  /** Makes the file durable and returns it pinned once: the caller must unpin it. */
  public StoredFile finish() throws IOException {
    hashBuffer();
    target.appendLastChunk(bytes, buffer.position());
    StoredFile file =
        new StoredFile(name, target.getLength() - FileHeader.LENGTH, ContentHash.of(hash));
    if (expected != null && !expected.equals(file)) {
      throw new CorruptFileException(
          expected.toString(), "received " + file.length() + " bytes with hash " + file.hash());
    }
    directory.publish(target.getName(), file);
    if (expected != null) {
      directory.recordReceipt(file);
    }
    releaseResources();
    return file;
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      releaseResources();
      directory.deletePartial(target.getName());
    }
  }

  private void releaseResources() throws IOException {
    closed = true;
    buffer = ByteBuffer.allocate(0);
    buffers.releaseBuffer(bytes);
    target.close();
  }

  private void drainIfFull() throws IOException {
    if (!buffer.hasRemaining()) {
      hashBuffer();
      target.appendFullChunk(bytes);
      buffer.clear();
    }
  }

  private void hashBuffer() {
    Invariants.check(!closed, "nothing is written to a closed file");
    int contentOffset = target.getLength() == 0 ? FileHeader.LENGTH : 0;
    hash.putBytes(bytes, contentOffset, buffer.position() - contentOffset);
  }
}
