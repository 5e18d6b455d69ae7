package dev.orderpipe.storage;

import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;

/** An open file of a {@link FileStore}. Thread-safe. Positions exclude the header. */
public final class RandomFileReader implements Closeable {
  private final ContentDirectory directory;
  private final StoredFile file;
  private final DiskFile source;
  private volatile boolean closed;

  RandomFileReader(ContentDirectory directory, StoredFile file) throws IOException {
    this.directory = directory;
    this.file = file;
    source = directory.open(file);
    try {
      checkHeaderAndLength();
    } catch (IOException e) {
      source.close();
      throw e;
    }
  }

  public StoredFile getFile() {
    return file;
  }

  /** Reads exactly {@code length} bytes, or throws {@link EOFException}. */
  public void read(long position, byte[] target, int offset, int length) throws IOException {
    if (position < 0 || length > file.length() - position) {
      throw new EOFException(length + " bytes at position " + position + " are outside " + file);
    }
    readBytes(FileHeader.LENGTH + position, target, offset, length);
  }

  /** Reads like {@link DiskFile#readIfCached}. This is the only read that never blocks. */
  public boolean readIfCached(long position, byte[] target, int offset, int length) {
    return source.readIfCached(FileHeader.LENGTH + position, target, offset, length);
  }

  /** Removes the file from the store, and returns the exception for the caller to throw. */
  public CorruptFileException discardCorrupt(String cause) throws IOException {
    return directory.discardCorrupt(file, cause);
  }

  /** Discards the file unless {@code actual}, the hash of all its content, is the expected one. */
  void checkHash(ContentHash actual) throws IOException {
    if (!actual.equals(file.hash())) {
      throw discardCorrupt("content hash is " + actual);
    }
    directory.recordVerification(file);
  }

  @Override
  public void close() throws IOException {
    closed = true;
    source.close();
  }

  private void checkHeaderAndLength() throws IOException {
    long diskLength = source.getLength();
    byte[] header = new byte[(int) Math.min(diskLength, FileHeader.LENGTH)];
    readBytes(0, header, 0, header.length);
    try {
      FileHeader.check(file.toString(), header);
    } catch (CorruptFileException _) {
      throw discardCorrupt("invalid header");
    }
    long length = diskLength - FileHeader.LENGTH;
    if (length != file.length()) {
      throw discardCorrupt("length is " + length + ", expected " + file.length());
    }
  }

  private void readBytes(long diskPosition, byte[] target, int offset, int length)
      throws IOException {
    try {
      source.read(diskPosition, target, offset, length);
    } catch (EOFException _) {
      throw discardCorrupt("truncated while open");
    } catch (IOException e) {
      if (closed) {
        throw e;
      }
      directory.retryRead(file, e, () -> repeatRead(diskPosition, target, offset, length));
    }
  }

  /** A failure after another thread has closed this reader says nothing about the file. */
  private int repeatRead(long diskPosition, byte[] target, int offset, int length)
      throws IOException {
    try {
      source.read(diskPosition, target, offset, length);
      return length;
    } catch (IOException e) {
      throw closed ? new EOFException("the reader of " + file + " is closed") : e;
    }
  }
}
