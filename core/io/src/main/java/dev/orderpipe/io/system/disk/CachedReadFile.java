package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A read-only file with a second descriptor, for reads that Linux serves only from its cache. */
final class CachedReadFile extends ChannelFile {
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final int IOVEC_BYTES = 16;
  private static final int RWF_NOWAIT = 8;
  private static final int POSIX_FADV_RANDOM = 1;

  /** A {@code struct iovec}, followed by the bytes that it points to. */
  private static final ThreadLocal<NativeStruct> READ_BUFFER =
      ThreadLocal.withInitial(() -> new NativeStruct(IOVEC_BYTES + MAX_READ_BYTES));

  /** Negative if the file is closed or the process had no descriptor left. */
  private int descriptor;

  CachedReadFile(Path path, FileChannel channel) {
    super(path, channel);
    descriptor = Libc.openDescriptor(path, Libc.O_RDONLY);
    // A miss starts the device read. With readahead, that costs the caller up to 1.5 ms.
    Libc.POSIX_FADVISE.call(descriptor, 0, 0, POSIX_FADV_RANDOM, 0);
  }

  @Override
  public boolean readIfCached(long position, byte[] target, int offset, int length) {
    if (descriptor < 0 || position < 0 || length > MAX_READ_BYTES) {
      return false;
    }
    NativeStruct memory = READ_BUFFER.get();
    memory.bytes.putLong(0, memory.address + IOVEC_BYTES).putLong(Long.BYTES, length);
    if (Libc.PREADV2.call(descriptor, memory.address, 1, position, RWF_NOWAIT) != length) {
      return false;
    }
    memory.bytes.get(IOVEC_BYTES, target, offset, length);
    return true;
  }

  @Override
  public synchronized void close() throws IOException {
    if (descriptor >= 0) {
      Libc.closeDescriptor(descriptor);
      descriptor = -1;
    }
    super.close();
  }
}
