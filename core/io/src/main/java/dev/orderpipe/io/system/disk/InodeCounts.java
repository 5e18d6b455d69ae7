package dev.orderpipe.io.system.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** The inodes of a file system. {@code totalCount} is 0 if it is unknown, or has no limit. */
record InodeCounts(long totalCount, long freeCount) {
  /** Leaves files for the log's segments and for checkpoints while only cancels are taken. */
  private static final int MIN_FREE_COUNT = 256;

  // struct statvfs on 64-bit Linux.
  private static final int STATVFS_BYTES = 112;
  private static final int F_FILES_OFFSET = 40;
  private static final int F_FAVAIL_OFFSET = 56;

  static InodeCounts readCounts(Path path) {
    if (Linux.isAvailable()) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment result = arena.allocate(STATVFS_BYTES, Long.BYTES);
        if (Libc.STATVFS.call(arena.allocateFrom(path.toString()).address(), result.address())
            == 0) {
          return new InodeCounts(
              result.get(JAVA_LONG, F_FILES_OFFSET), result.get(JAVA_LONG, F_FAVAIL_OFFSET));
        }
      }
    }
    return new InodeCounts(0, 0);
  }

  boolean areExhausted() {
    return totalCount > 0 && freeCount < MIN_FREE_COUNT;
  }
}
