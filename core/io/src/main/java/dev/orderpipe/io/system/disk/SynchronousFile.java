package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import dev.orderpipe.io.system.linux.NativeFunction;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with a second descriptor for direct synchronous writes, which io_uring needs.
 *
 * <p>Such a write can outlive a killed process, and would then overwrite what its successor wrote.
 * So the descriptor holds a {@code flock}, which the kernel releases only after its last write.
 */
final class SynchronousFile extends ChannelFile {
  private static final Logger LOG = LoggerFactory.getLogger(SynchronousFile.class);
  private static final NativeFunction FLOCK = new NativeFunction("flock");
  private static final int O_DSYNC = 0x1000;
  private static final int LOCK_SH = 1;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;

  /** Negative if the file is closed, or cannot be opened for direct I/O and locked. */
  private int descriptor;

  SynchronousFile(Path path, FileChannel readChannel, FileChannel writeChannel) {
    super(path, readChannel, writeChannel);
    descriptor = Libc.openDescriptor(path, Libc.O_WRONLY | O_DSYNC | Linux.O_DIRECT);
    if (FLOCK.call(descriptor, LOCK_EX | LOCK_NB) < 0) {
      closeDescriptor();
    }
  }

  /** Blocks while an earlier process's write to {@code path} is in flight. */
  static void awaitOrphanedWrites(Path path) throws IOException {
    int descriptor = Libc.openDescriptor(path, Libc.O_RDONLY);
    if (descriptor < 0) {
      return; // Whoever needs the file reports the failure.
    }
    try {
      if (FLOCK.call(descriptor, LOCK_SH | LOCK_NB) < 0) {
        LOG.warn("Waiting for an earlier process's write to {}", path);
        FLOCK.callChecked(descriptor, LOCK_SH);
      }
    } finally {
      Libc.closeDescriptor(descriptor);
    }
  }

  @Override
  public synchronized int getSynchronousDescriptor() {
    return descriptor;
  }

  @Override
  public void close() throws IOException {
    closeDescriptor();
    super.close();
  }

  private synchronized void closeDescriptor() {
    if (descriptor >= 0) {
      Libc.closeDescriptor(descriptor);
      descriptor = NO_DESCRIPTOR;
    }
  }
}
