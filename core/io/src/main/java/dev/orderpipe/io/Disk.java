package dev.orderpipe.io;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/**
 * One flat directory. Thread-safe. Every call blocks, so after start-up only {@link Worker} jobs
 * make them. Creating, renaming and deleting are durable only after {@link #syncDirectory}.
 */
public interface Disk {
  /** How a file is opened. The writing modes create a missing file. */
  enum Mode {
    READ,
    /** Writes are durable after {@link DiskFile#sync}. */
    WRITE,
    /**
     * Each write bypasses the page cache and is durable on return. Positions and lengths are
     * multiples of {@link #BLOCK_SIZE}.
     */
    WRITE_SYNCHRONOUS,
    /** Like {@link #WRITE}, but reads and writes bypass the page cache and are block-aligned. */
    DIRECT,
    /** Like {@link #READ}, but reads bypass the page cache and are block-aligned. */
    READ_DIRECT;

    public boolean isWritable() {
      return this != READ && this != READ_DIRECT;
    }
  }

  int BLOCK_SIZE = 4096;

  DiskFile open(String name, Mode mode) throws IOException;

  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Returns at most the first {@code maxBytes} of a file, or nothing if it does not exist. */
  default Optional<byte[]> readFileIfExists(String name, int maxBytes) throws IOException {
    try (DiskFile file = open(name, Mode.READ)) {
      return Optional.of(file.readPrefix(maxBytes));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Returns those of {@link #listFiles()} that start with {@code prefix}. */
  default List<String> listFiles(String prefix) throws IOException {
    return listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** Renames atomically, replacing {@code targetName} if it exists. */
  void rename(String sourceName, String targetName) throws IOException;

  /** Replaces a file atomically and durably, by writing {@code temporaryName} and renaming it. */
  default void replaceFile(String name, String temporaryName, byte[] content) throws IOException {
    delete(temporaryName);
    try (DiskFile file = open(temporaryName, Mode.WRITE)) {
      file.write(0, content, 0, content.length);
      file.sync();
    }
    rename(temporaryName, name);
    syncDirectory();
  }

  /** Deletes the file if it exists. Open handles stay readable. */
  void delete(String name) throws IOException;

  void syncDirectory() throws IOException;

  long getFreeBytes() throws IOException;

  /** Returns the capacity of the file system. */
  long getTotalBytes() throws IOException;

  /** Returns how many files this process can have open. Does not block. */
  default long getMaxOpenFiles() {
    return Long.MAX_VALUE;
  }

  /** Leaves the device to other writers for {@code durationNs}. */
  void pause(long durationNs);
}
