package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Worker;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.TimeUnit;

/**
 * A file cannot be opened or read, and so is replaced like a corrupt one. It must not be deleted
 * before that, because the error may be temporary and affect all replicas.
 */
public final class UnreadableFileException extends CorruptFileException {
  private static final long serialVersionUID = 1;
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private UnreadableFileException(String fileName, IOException cause) {
    super(fileName, "unreadable: " + cause);
  }

  /**
   * Repeats {@code read}, which has thrown {@code failure}, after a pause. Blocking.
   *
   * @throws UnreadableFileException if the file cannot be read again
   * @throws IOException a failure that has another cause, unchanged
   */
  public static <T> T retryRead(
      Disk disk, String fileName, IOException failure, Worker.Task<T> read) throws IOException {
    if (!isReadError(failure)) {
      throw failure;
    }
    disk.pause(RETRY_DELAY_NS);
    try {
      return read.call();
    } catch (IOException e) {
      if (!isReadError(e)) {
        throw e;
      }
      // This fails too if the cause is not the file, but for example a lack of descriptors.
      disk.listFiles(fileName);
      throw new UnreadableFileException(fileName, e);
    }
  }

  private static boolean isReadError(IOException failure) {
    return !(failure instanceof EOFException || failure instanceof NoSuchFileException);
  }
}
