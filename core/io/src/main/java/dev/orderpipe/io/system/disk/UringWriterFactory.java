package dev.orderpipe.io.system.disk;

import static dev.orderpipe.io.system.linux.MemoryPages.HUGE_PAGE_BYTES;

import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.io.system.scheduling.CoreSpinner;
import dev.orderpipe.io.system.scheduling.DiskAffinity;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the {@link UringWriter}s of one polling thread. A machine with free cores spends one of
 * them, and a huge page per writer, on shorter writes.
 */
public final class UringWriterFactory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UringWriterFactory.class);

  /** A synchronous write interrupts the disk's processor twice. See journal/disk-stalls.md. */
  private static final long DISK_SPIN_NS = 2_000_000;

  private final boolean spinsForDisk;
  private final BooleanSupplier allowsSpinning;
  private @Nullable CoreSpinner spinner;

  public UringWriterFactory(boolean spinsForDisk, BooleanSupplier allowsSpinning) {
    this.allowsSpinning = allowsSpinning;
    this.spinsForDisk = spinsForDisk;
  }

  /** {@code fallback} makes the writes that io_uring cannot, which may be all of them. */
  public AsyncWriter createWriter(int eventDescriptor, int maxLength, AsyncWriter fallback) {
    try {
      return new UringWriter(
          new IoUring(eventDescriptor), allocateBuffer(maxLength), fallback, getOrStartSpinner());
    } catch (IOException e) {
      LOG.info("Writing on a thread, because io_uring is unavailable: {}", e.getMessage());
      return fallback;
    }
  }

  @Override
  public void close() {
    if (spinner != null) {
      spinner.close();
    }
  }

  private @Nullable CoreSpinner getOrStartSpinner() {
    if (spinsForDisk && spinner == null) {
      spinner =
          new CoreSpinner(
              "disk-spinner", DISK_SPIN_NS, allowsSpinning, DiskAffinity::tryMoveToDiskProcessor);
    }
    return spinner;
  }

  private MemorySegment allocateBuffer(int length) {
    if (!spinsForDisk || length > HUGE_PAGE_BYTES) {
      return Arena.ofAuto().allocate(length, Disk.BLOCK_SIZE);
    }
    // From a huge page, a write is one segment for the device.
    MemorySegment buffer = Arena.ofAuto().allocate(HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
    MemoryPages.collapsePages(buffer.address(), buffer.byteSize());
    return buffer;
  }
}
