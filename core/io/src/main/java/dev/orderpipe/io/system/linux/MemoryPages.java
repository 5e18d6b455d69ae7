package dev.orderpipe.io.system.linux;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Advice to Linux about the pages of off-heap memory. A kernel that rejects it, or another system,
 * only costs speed or memory. All methods block.
 */
public final class MemoryPages {
  public static final int HUGE_PAGE_BYTES = 2 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_COLLAPSE = 25;

  /** A multiple of every page size. */
  private static final int STEP_BYTES = 64 << 10;

  private MemoryPages() {}

  /** Requests huge pages for the parts of {@code memory} that are not resident yet. */
  public static void requestHugePages(MemorySegment memory) {
    adviseRange(memory.address(), memory.byteSize(), MADV_HUGEPAGE);
  }

  /** Moves the resident parts of a range to huge pages. It needs Linux 6.1. */
  public static void collapsePages(long address, long length) {
    adviseRange(address, length, MADV_COLLAPSE);
  }

  /**
   * Makes the pages of {@code buffer} resident without changing them, so another thread may use it
   * meanwhile. It needs Linux 5.14.
   */
  public static void populatePages(ByteBuffer buffer) {
    adviseWholePages(buffer, MADV_POPULATE_WRITE);
  }

  /** Releases the physical memory of {@code buffer}, whose content becomes undefined. */
  public static void discardPages(ByteBuffer buffer) {
    adviseWholePages(buffer, MADV_DONTNEED);
  }

  /** Linux rounds a length up to its page size, which is up to 64 KiB on AArch64. */
  private static void adviseWholePages(ByteBuffer buffer, int advice) {
    if (!Linux.isAvailable()) {
      return;
    }
    int pageBytes = Libc.GETPAGESIZE.call(0, 0);
    MemorySegment memory = MemorySegment.ofBuffer(buffer);
    long start = Math.ceilDiv(memory.address(), pageBytes) * pageBytes;
    long end = (memory.address() + memory.byteSize()) & -pageBytes;
    for (long address = start; address < end; address += STEP_BYTES) {
      adviseRange(address, Math.min(STEP_BYTES, end - address), advice);
    }
  }

  private static void adviseRange(long address, long length, int advice) {
    if (Linux.isAvailable()) {
      Libc.MADVISE.call(address, length, advice);
    }
  }
}
