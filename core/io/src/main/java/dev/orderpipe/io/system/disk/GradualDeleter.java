package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.scheduling.DiskAffinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unlinks a file at once, and frees its blocks in small steps on a background thread. A file system
 * that discards freed blocks would otherwise stall the log's writes for milliseconds. Thread-safe,
 * and for Linux only. See journal/disk-stalls.md.
 */
final class GradualDeleter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GradualDeleter.class);
  private static final NativeFunction FCNTL = new NativeFunction("fcntl");
  private static final NativeFunction FTRUNCATE = new NativeFunction("ftruncate");
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_WRLCK = 1;
  private static final int F_UNLCK = 2;
  private static final int SIGURG = 23;

  private static final int MIN_STEP_BYTES = 128 << 10;
  private static final long MAX_PAUSE_NS = 20_000_000;

  /** Each holds a descriptor. Further files are freed in one step. */
  private static final int MAX_QUEUED_FILES = 256;

  /** Whatever remains of a file this long after its deletion is freed in one step. */
  private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(8);

  /**
   * The first discard in a file can stall the device for 3 ms, and a checkpoint deletes several
   * files on each replica. Such stalls delay few requests unless they follow each other.
   */
  private static final long MAX_START_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /** On a disk with less free space, a file has no start delay. */
  private static final long MIN_FREE_BYTES = 1L << 30;

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_FILES),
          Thread.ofPlatform().name("file-deleter").daemon().factory());

  /** The lengths that the queued files and the current one still have. */
  private final AtomicLong pendingBytes = new AtomicLong();

  /** Deletes {@code path} if it exists. Open handles and hard links keep the whole content. */
  void deleteFile(Path path) throws IOException {
    int descriptor = Libc.openDescriptor(path, Libc.O_WRONLY | Libc.O_NONBLOCK);
    try {
      Files.deleteIfExists(path);
    } finally {
      if (descriptor >= 0) {
        submitRelease(descriptor, getPath(descriptor).toFile().length());
      }
    }
  }

  /**
   * Renames {@code source} atomically, and frees a replaced {@code target} later. That file is not
   * truncated, because a power loss can undo the rename.
   */
  void renameFile(Path source, Path target) throws IOException {
    int descriptor =
        hasAmpleSpace(target) ? Libc.openDescriptor(target, Libc.O_RDONLY | Libc.O_NONBLOCK) : -1;
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      if (descriptor >= 0) {
        submitRelease(descriptor, /* length= */ 0);
      }
    }
  }

  /** Ends the pauses. The queued files are still freed. */
  @Override
  public void close() {
    executor.shutdown();
  }

  /** Returns a step that frees {@code pendingBytes} in time even if every pause is the longest. */
  static long selectStepBytes(long pendingBytes, long remainingNs) {
    long stepCount = Math.max(1, remainingNs / MAX_PAUSE_NS);
    return Math.max(1, Math.ceilDiv(pendingBytes, stepCount * MIN_STEP_BYTES)) * MIN_STEP_BYTES;
  }

  /** Leaves at least half of {@code remainingNs} to the steps of {@code fileCount} files. */
  static long selectMaxStartDelayNs(int fileCount, long remainingNs) {
    return Math.clamp(remainingNs / (2L * fileCount), 1, MAX_START_DELAY_NS);
  }

  /** Returns whether the file has no name, and no other open handle in any process. */
  private static boolean isLastReference(int descriptor) throws IOException {
    // Linux grants a write lease only to a file's sole handle. A conflicting open would signal the
    // holder, and unlike the default SIGIO, SIGURG does not end the process.
    return Files.getAttribute(getPath(descriptor), "unix:nlink").equals(0)
        && FCNTL.call(descriptor, F_SETSIG, SIGURG) == 0
        && FCNTL.call(descriptor, F_SETLEASE, F_WRLCK) == 0
        && FCNTL.call(descriptor, F_SETLEASE, F_UNLCK) == 0;
  }

  /** Returns false if {@code file} does not exist. */
  private static boolean hasAmpleSpace(Path file) {
    return file.toFile().getUsableSpace() >= MIN_FREE_BYTES;
  }

  /** Frees {@code length} bytes in steps, and the rest by closing {@code descriptor}. */
  private void submitRelease(int descriptor, long length) {
    long deadlineNs = System.nanoTime() + MAX_DELAY_NS;
    pendingBytes.addAndGet(length);
    try {
      executor.execute(() -> releaseFile(descriptor, length, deadlineNs));
    } catch (RejectedExecutionException _) {
      pendingBytes.addAndGet(-length);
      Libc.closeDescriptor(descriptor);
    }
  }

  private void releaseFile(int descriptor, long initialLength, long deadlineNs) {
    long length = initialLength;
    try {
      DiskAffinity.excludeCurrentThread();
      delayStart(descriptor, deadlineNs);
      if (length > MIN_STEP_BYTES && isLastReference(descriptor)) {
        while (length > 0 && tryPause(deadlineNs)) {
          long stepBytes = selectStepBytes(pendingBytes.get(), deadlineNs - System.nanoTime());
          long newLength =
              Math.max(0, Math.ceilDiv(length, MIN_STEP_BYTES) * MIN_STEP_BYTES - stepBytes);
          FTRUNCATE.callChecked(descriptor, newLength);
          pendingBytes.addAndGet(newLength - length);
          length = newLength;
        }
      }
    } catch (IOException e) {
      LOG.debug("Freeing a deleted file in one step", e);
    } finally {
      pendingBytes.addAndGet(-length);
      Libc.closeDescriptor(descriptor);
    }
  }

  private void delayStart(int descriptor, long deadlineNs) {
    long startNs = System.nanoTime();
    if (hasAmpleSpace(getPath(descriptor))) {
      long maxDelayNs = selectMaxStartDelayNs(executor.getQueue().size() + 1, deadlineNs - startNs);
      startNs += ThreadLocalRandom.current().nextLong(maxDelayNs);
    }
    boolean isWaiting = true;
    while (isWaiting) {
      isWaiting = tryPause(deadlineNs) && System.nanoTime() - startNs < 0;
    }
  }

  /** Returns false if no time is left. Replicas delete together, so the duration is random. */
  private boolean tryPause(long deadlineNs) {
    if (executor.isShutdown() || System.nanoTime() - deadlineNs >= 0) {
      return false;
    }
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_PAUSE_NS));
    return true;
  }

  private static Path getPath(int descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }
}
