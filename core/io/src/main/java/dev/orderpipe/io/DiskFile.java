package dev.orderpipe.io;

import java.io.Closeable;
import java.io.IOException;

/** An open file of a {@link Disk}. Thread-safe and blocking. */
public interface DiskFile extends Closeable {
  int NO_DESCRIPTOR = -1;

  long getLength() throws IOException;

  /** Returns the first {@code maxBytes}, or the whole file if it is shorter. */
  default byte[] readPrefix(int maxBytes) throws IOException {
    byte[] bytes = new byte[(int) Math.min(getLength(), maxBytes)];
    read(0, bytes, 0, bytes.length);
    return bytes;
  }

  /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
  void read(long position, byte[] target, int offset, int length) throws IOException;

  /**
   * Reads like {@link #read} if that needs no device access, and otherwise returns false. Never
   * blocks, so the polling thread may call it, but not concurrently with {@link #close}.
   */
  default boolean readIfCached(long position, byte[] target, int offset, int length) {
    return false;
  }

  void write(long position, byte[] source, int offset, int length) throws IOException;

  /**
   * Returns the operating system's descriptor through which an {@link AsyncWriter} may make the
   * writes of {@link Disk.Mode#WRITE_SYNCHRONOUS}, or {@link #NO_DESCRIPTOR}. Never blocks.
   */
  default int getSynchronousDescriptor() {
    return NO_DESCRIPTOR;
  }

  /** Hints that a written range should go to the device now. It does not become durable. */
  default void writeBack(long position, int length) {}

  /** Like {@link #writeBack}, but returns without waiting for the disk. */
  default void startWriteBack(long position, int length) {}

  /** Hints that the first {@code length} bytes, which are written back, need not stay cached. */
  default void evictFromCache(long length) {}

  /** Extends the file to at least {@code length} bytes, whose later writes need no free space. */
  default void allocate(long length) throws IOException {
    byte[] zeros = new byte[64 << 10];
    for (long position = getLength(); position < length; position += zeros.length) {
      write(position, zeros, 0, (int) Math.min(zeros.length, length - position));
    }
  }

  void truncate(long length) throws IOException;

  void sync() throws IOException;
}
