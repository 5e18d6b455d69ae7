package dev.orderpipe.storage;

import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An open file of a {@link FileStore}. Thread-safe. Positions exclude the header. A reader beyond
 * the {@link DescriptorBudget} opens its file for each read.
 */
public final class RandomFileReader implements Closeable {
  private final ContentDirectory directory;
  private final StoredFile file;
  private final DescriptorBudget budget;

  /** Null if the budget had no descriptor for this reader. */
  private volatile @Nullable DiskFile source;

  private volatile boolean closed;

  RandomFileReader(ContentDirectory directory, DescriptorBudget budget, StoredFile file)
      throws IOException {
    this.directory = directory;
    this.budget = budget;
    this.file = file;
    DiskFile openFile = directory.open(file);
    source = openFile;
    try {
      checkHeaderAndLength(openFile.getLength());
    } catch (IOException e) {
      openFile.close();
      throw e;
    }
    if (!budget.tryReserveDescriptor()) {
      source = null;
      openFile.close();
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
    DiskFile openFile = source;
    return openFile != null
        && openFile.readIfCached(FileHeader.LENGTH + position, target, offset, length);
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
  public synchronized void close() throws IOException {
    DiskFile openFile = closed ? null : source;
    closed = true;
    if (openFile != null) {
      budget.releaseDescriptor();
      openFile.close();
    }
  }

  private void checkHeaderAndLength(long diskLength) throws IOException {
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
      readSource(diskPosition, target, offset, length);
    } catch (EOFException _) {
      throw discardCorrupt("truncated while open");
    } catch (IOException e) {
      if (closed) {
        throw e;
      }
      directory.retryRead(file, e, () -> repeatRead(diskPosition, target, offset, length));
    }
  }

  private void readSource(long diskPosition, byte[] target, int offset, int length)
      throws IOException {
    DiskFile openFile = source;
    if (openFile != null) {
      openFile.read(diskPosition, target, offset, length);
      return;
    }
    try (DiskFile reopenedFile = directory.open(file)) {
      reopenedFile.read(diskPosition, target, offset, length);
    }
  }

  /** A failure after another thread has closed this reader says nothing about the file. */
  private int repeatRead(long diskPosition, byte[] target, int offset, int length)
      throws IOException {
    try {
      readSource(diskPosition, target, offset, length);
      return length;
    } catch (IOException e) {
      throw closed ? new EOFException("the reader of " + file + " is closed") : e;
    }
  }
}
