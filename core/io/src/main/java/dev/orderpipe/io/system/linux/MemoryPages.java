package dev.orderpipe.io.system.linux;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Maps off-heap memory, and advises Linux about its pages. A kernel that rejects the advice, or
 * another system, only costs speed or memory. All methods block.
 */
public final class MemoryPages {
  public static final int HUGE_PAGE_BYTES = 2 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_COLLAPSE = 25;
  private static final int PROT_READ_WRITE = 3;

  /** MAP_PRIVATE and MAP_ANONYMOUS, and on Linux MAP_NORESERVE. */
  private static final int MAP_FLAGS =
      "Linux".equals(System.getProperty("os.name")) ? 0x4022 : 0x1002;

  private static final NativeFunction MMAP = new NativeFunction("mmap");
  private static final NativeFunction MUNMAP = new NativeFunction("munmap");

  /** A multiple of every page size. */
  private static final int STEP_BYTES = 64 << 10;

  private MemoryPages() {}

  /** Returns the address of new zeros, whose pages become resident on first use. */
  public static long mapAnonymous(long length) {
    long address = MMAP.callForAddress(0, length, PROT_READ_WRITE, MAP_FLAGS, -1, 0);
    if (address == -1) {
      throw new OutOfMemoryError("cannot map " + length + " bytes of native memory");
    }
    return address;
  }

  public static void unmap(long address, long length) {
    MUNMAP.call(address, length);
  }

  /** Requests huge pages for the parts of {@code memory} that are not resident yet. */
  public static void requestHugePages(MemorySegment memory) {
    adviseRange(memory.address(), memory.byteSize(), MADV_HUGEPAGE);
  }

  public static void requestHugePages(long address, long length) {
    adviseRange(address, length, MADV_HUGEPAGE);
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

  /** Like the other overload. It includes the pages that the range only overlaps. */
  public static void populatePages(long address, long length) {
    // Each call holds a lock of the whole address space.
    for (long start = address & -STEP_BYTES; start < address + length; start += STEP_BYTES) {
      adviseRange(start, STEP_BYTES, MADV_POPULATE_WRITE);
    }
  }

  /** Like the other overload, for whole pages. */
  public static void discardPages(long address, long length) {
    for (long offset = 0; offset < length; offset += HUGE_PAGE_BYTES) {
      adviseRange(address + offset, Math.min(HUGE_PAGE_BYTES, length - offset), MADV_DONTNEED);
    }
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
