package dev.orderpipe.io.system.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Exclusive use of a directory. Closing any descriptor of a file releases the POSIX locks that the
 * process holds on it, so a second user in this process is rejected before it opens the lock file.
 */
final class DirectoryLock implements Closeable {
  private static final String LOCK_FILE = ".lock";
  private static final Map<Path, DirectoryLock> LOCKS_BY_REAL_PATH = new ConcurrentHashMap<>();

  private final Path realPath;
  private final FileChannel channel;

  /** Fails if {@code directory} is in use. */
  DirectoryLock(Path directory) throws IOException {
    realPath = directory.toRealPath();
    if (LOCKS_BY_REAL_PATH.putIfAbsent(realPath, this) != null) {
      throw new IOException("data directory " + directory + " is in use by this process");
    }
    try {
      channel = openLockedChannel(directory);
    } catch (IOException e) {
      LOCKS_BY_REAL_PATH.remove(realPath, this);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      LOCKS_BY_REAL_PATH.remove(realPath, this);
    }
  }

  private static FileChannel openLockedChannel(Path directory) throws IOException {
    FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("data directory " + directory + " is in use by another process");
    }
    return channel;
  }
}
