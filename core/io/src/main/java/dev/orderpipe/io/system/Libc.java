package dev.orderpipe.io.system;

import java.lang.foreign.Arena;
import java.nio.file.Path;

/** The functions and constants of the C library on Linux; see {@link Linux#isAvailable}. */
final class Libc {
  static final int O_RDONLY = 0;
  static final int O_WRONLY = 1;
  static final int O_NONBLOCK = 0x800;
  static final int O_CLOEXEC = 0x80000;

  static final NativeFunction BIND = new NativeFunction("bind");
  static final NativeFunction CONNECT = new NativeFunction("connect");
  static final NativeFunction EVENTFD = new NativeFunction("eventfd");
  static final NativeFunction EVENTFD_READ = new NativeFunction("eventfd_read");
  static final NativeFunction EVENTFD_WRITE = new NativeFunction("eventfd_write");
  static final NativeFunction GETPAGESIZE = new NativeFunction("getpagesize");
  static final NativeFunction GETSOCKNAME = new NativeFunction("getsockname");
  static final NativeFunction GETSOCKOPT = new NativeFunction("getsockopt");
  static final NativeFunction MADVISE = new NativeFunction("madvise");
  static final NativeFunction NICE = new NativeFunction("nice");
  static final NativeFunction OPEN = new NativeFunction("open");
  static final NativeFunction POSIX_FADVISE = new NativeFunction("posix_fadvise");
  static final NativeFunction PPOLL = new NativeFunction("ppoll");
  static final NativeFunction PRCTL = new NativeFunction("prctl");
  static final NativeFunction RECVMSG = new NativeFunction("recvmsg");
  static final NativeFunction SCHED_GETAFFINITY = new NativeFunction("sched_getaffinity");
  static final NativeFunction SCHED_SETAFFINITY = new NativeFunction("sched_setaffinity");
  static final NativeFunction SCHED_YIELD = new NativeFunction("sched_yield");
  static final NativeFunction SENDMSG = new NativeFunction("sendmsg");
  static final NativeFunction SETSOCKOPT = new NativeFunction("setsockopt");
  static final NativeFunction SOCKET = new NativeFunction("socket");
  static final NativeFunction STATVFS = new NativeFunction("statvfs");
  static final NativeFunction PREADV2 = new NativeFunction("preadv2");
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
  private static final NativeFunction SYNC_FILE_RANGE = new NativeFunction("sync_file_range");
  private static final NativeFunction CLOSE = new NativeFunction("close");

  private Libc() {}

  /** Returns a negative value on failure. */
  static int openDescriptor(Path path, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      return OPEN.call(arena.allocateFrom(path.toString()).address(), flags | O_CLOEXEC);
    }
  }

  /** Ignores failures. It uses its own descriptor, so the writer's next sync still reports them. */
  static void writeBackRange(Path path, long position, int length) {
    int descriptor = openDescriptor(path, O_RDONLY);
    if (descriptor >= 0) {
      SYNC_FILE_RANGE.call(descriptor, position, length, SYNC_FILE_RANGE_WRITE_AND_WAIT, 0);
      closeDescriptor(descriptor);
    }
  }

  static void evictFromCache(Path path, long length) {
    int descriptor = openDescriptor(path, O_RDONLY);
    if (descriptor >= 0) {
      POSIX_FADVISE.call(descriptor, 0, length, POSIX_FADV_DONTNEED, 0);
      closeDescriptor(descriptor);
    }
  }

  static void closeDescriptor(int descriptor) {
    CLOSE.call(descriptor, 0);
  }
}
