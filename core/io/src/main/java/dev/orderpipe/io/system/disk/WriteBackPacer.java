package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Starts the write-back of a growing file in small steps, without waiting for it. Linux would write
 * the data of 30 s at once, which stalls a log on the same disk for 1 ms per MB.
 */
public final class WriteBackPacer implements AutoCloseable {
  private static final int STEP_BYTES = 256 << 10;

  /** Negative if the file is not a readable regular file on Linux, or after {@link #close}. */
  private int descriptor;

  private long pendingBytes;

  public WriteBackPacer(Path path) {
    boolean isSupported = Linux.isAvailable() && Files.isRegularFile(path);
    descriptor = isSupported ? Libc.openDescriptor(path, Libc.O_RDONLY) : -1;
  }

  public void recordWrite(int length) {
    pendingBytes += length;
    if (descriptor >= 0 && pendingBytes >= STEP_BYTES) {
      // A length of 0 selects all dirty pages.
      Libc.writeBackRange(descriptor, /* position= */ 0, /* length= */ 0, /* waits= */ false);
      pendingBytes = 0;
    }
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      Libc.closeDescriptor(descriptor);
      descriptor = -1;
    }
  }
}
