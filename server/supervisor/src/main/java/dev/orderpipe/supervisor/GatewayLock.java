package dev.orderpipe.supervisor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * Shows that a gateway runs from a cluster directory, and so that its client files are in force.
 */
public final class GatewayLock {
  private static final String FILE_NAME = ".gateway.lock";

  private GatewayLock() {}

  /** Any number of processes can hold the lock, because each takes a random byte of the file. */
  public static Closeable acquireLock(Path clusterDirectory) throws IOException {
    FileChannel channel = FileChannel.open(clusterDirectory.resolve(FILE_NAME), CREATE, WRITE);
    try {
      channel.lock(new SecureRandom().nextLong(1L << 62), /* size= */ 1, /* shared= */ false);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Returns whether another process holds the lock. */
  public static boolean isHeld(Path clusterDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(clusterDirectory.resolve(FILE_NAME), READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
    } catch (NoSuchFileException | AccessDeniedException _) {
      return false;
    }
  }
}
