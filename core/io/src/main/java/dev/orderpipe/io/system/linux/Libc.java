package dev.orderpipe.io.system.linux;

import java.lang.foreign.Arena;
import java.nio.file.Path;

/** The functions and constants of the C library on Linux; see {@link Linux#isAvailable}. */
public final class Libc {
  public static final int O_RDONLY = 0;
  public static final int O_WRONLY = 1;
  public static final int O_NONBLOCK = 0x800;
  public static final int O_CLOEXEC = 0x80000;

  public static final NativeFunction BIND = new NativeFunction("bind");
  public static final NativeFunction CONNECT = new NativeFunction("connect");
  public static final NativeFunction EVENTFD = new NativeFunction("eventfd");
  public static final NativeFunction EVENTFD_READ = new NativeFunction("eventfd_read");
  public static final NativeFunction EVENTFD_WRITE = new NativeFunction("eventfd_write");
  static final NativeFunction GETPAGESIZE = new NativeFunction("getpagesize");
  public static final NativeFunction GETSOCKNAME = new NativeFunction("getsockname");
  public static final NativeFunction GETSOCKOPT = new NativeFunction("getsockopt");
  static final NativeFunction MADVISE = new NativeFunction("madvise");
  public static final NativeFunction NICE = new NativeFunction("nice");
  static final NativeFunction OPEN = new NativeFunction("open");
  public static final NativeFunction POSIX_FADVISE = new NativeFunction("posix_fadvise");
  public static final NativeFunction PPOLL = new NativeFunction("ppoll");
  public static final NativeFunction PRCTL = new NativeFunction("prctl");
  public static final NativeFunction RECVMSG = new NativeFunction("recvmsg");
  public static final NativeFunction SCHED_GETAFFINITY = new NativeFunction("sched_getaffinity");
  public static final NativeFunction SCHED_SETAFFINITY = new NativeFunction("sched_setaffinity");
  public static final NativeFunction SCHED_YIELD = new NativeFunction("sched_yield");
  public static final NativeFunction SENDMSG = new NativeFunction("sendmsg");
  public static final NativeFunction SETSOCKOPT = new NativeFunction("setsockopt");
  public static final NativeFunction SOCKET = new NativeFunction("socket");
  public static final NativeFunction STATVFS = new NativeFunction("statvfs");
  public static final NativeFunction PREADV2 = new NativeFunction("preadv2");
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
  private static final int SYNC_FILE_RANGE_WRITE = 2;
  private static final NativeFunction SYNC_FILE_RANGE = new NativeFunction("sync_file_range");
  private static final NativeFunction FALLOCATE = new NativeFunction("fallocate");
  private static final NativeFunction CLOSE = new NativeFunction("close");

  private Libc() {}

  /** Returns a negative value on failure. */
  public static int openDescriptor(Path path, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      return OPEN.call(arena.allocateFrom(path.toString()).address(), flags | O_CLOEXEC);
    }
  }

  /** Ignores failures, which a sync through another descriptor still reports. */
  public static void writeBackRange(int descriptor, long position, int length, boolean waits) {
    SYNC_FILE_RANGE.call(
        descriptor,
        position,
        length,
        waits ? SYNC_FILE_RANGE_WRITE_AND_WAIT : SYNC_FILE_RANGE_WRITE,
        0);
  }

  public static void evictFromCache(Path path, long length) {
    int descriptor = openDescriptor(path, O_RDONLY);
    if (descriptor >= 0) {
      POSIX_FADVISE.call(descriptor, 0, length, POSIX_FADV_DONTNEED, 0);
      closeDescriptor(descriptor);
    }
  }

  /** Allocates the first {@code length} bytes without writing them. Returns false on failure. */
  public static boolean allocateBlocks(Path path, long length) {
    int descriptor = openDescriptor(path, O_WRONLY);
    if (descriptor < 0) {
      return false;
    }
    boolean isAllocated = FALLOCATE.call(descriptor, 0, 0, length, 0) == 0;
    closeDescriptor(descriptor);
    return isAllocated;
  }

  public static void closeDescriptor(int descriptor) {
    CLOSE.call(descriptor, 0);
  }
}
