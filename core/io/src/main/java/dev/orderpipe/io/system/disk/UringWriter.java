package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.scheduling.CoreSpinner;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Submits writes from the polling thread, which saves the wake-ups of a writer thread. The kernel
 * moves a write that would block to a thread of its own. See journal/log-storage.md.
 */
final class UringWriter implements AsyncWriter {
  private final IoUring ring;
  private final MemorySegment alignedBuffer;
  private final AsyncWriter fallback;
  private final @Nullable CoreSpinner spinner;
  private boolean inFlight;
  private int submittedLength;
  private int result;

  UringWriter(
      IoUring ring,
      MemorySegment alignedBuffer,
      AsyncWriter fallback,
      @Nullable CoreSpinner spinner) {
    this.ring = ring;
    this.alignedBuffer = alignedBuffer;
    this.fallback = fallback;
    this.spinner = spinner;
  }

  @Override
  public void startWrite(DiskFile file, long position, byte[] source, int length) {
    int descriptor = file.getSynchronousDescriptor();
    if (descriptor >= 0) {
      MemorySegment.copy(source, 0, alignedBuffer, ValueLayout.JAVA_BYTE, 0, length);
      inFlight = ring.trySubmitWrite(descriptor, position, alignedBuffer.address(), length);
    }
    submittedLength = length;
    result = length;
    if (spinner != null) {
      spinner.extendSpinning();
    }
    if (!inFlight) {
      fallback.startWrite(file, position, source, length);
    }
  }

  @Override
  public boolean isCompleted() throws IOException {
    if (inFlight && ring.hasResult()) {
      inFlight = false;
      result = ring.takeResult();
    }
    if (result < 0) {
      throw new IOException(NativeFunction.describeError(-result));
    } else if (result < submittedLength) {
      throw new IOException("only " + result + " of " + submittedLength + " bytes were written");
    }
    return !inFlight && fallback.isCompleted();
  }

  @Override
  public void close() {
    ring.close();
    fallback.close();
  }
}
