package dev.orderpipe.storage.block;

import static dev.orderpipe.io.system.linux.MemoryPages.HUGE_PAGE_BYTES;

import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.io.system.linux.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Off-heap buffers that are freed together. Thread-safe.
 *
 * <p>It calls the C allocator because {@link Arena#allocate} zeroes the memory, which would make
 * every page resident at once and stall the allocating thread.
 */
@SuppressWarnings("restricted")
public final class NativeMemory {
  private static final int ALIGNMENT_BYTES = 4096;
  private static final int SMALL_PAGE_PREFIX_BYTES = 2 * HUGE_PAGE_BYTES;
  private static final NativeFunction ALIGNED_ALLOC = new NativeFunction("aligned_alloc");
  private static final NativeFunction FREE = new NativeFunction("free");

  /** Frees the memory of a simulated process that crashed, and therefore closed nothing. */
  private static final Cleaner CLEANER = Cleaner.create();

  private final Arena arena = Arena.ofShared();
  private final Cleaner.Cleanable cleanable = CLEANER.register(this, arena::close);
  private final AtomicLong allocatedBytes;

  /** Adds to {@code allocatedBytes}, also the memory that is not resident yet. */
  public NativeMemory(AtomicLong allocatedBytes) {
    this.allocatedBytes = allocatedBytes;
  }

  /** Returns an uninitialized little-endian buffer, whose pages become resident on first use. */
  public ByteBuffer allocate(int length) {
    return toBuffer(allocateSegment(length, ALIGNMENT_BYTES), length);
  }

  /** Like {@link #allocate}, but requests huge pages, which make random access cheaper. */
  public ByteBuffer allocateHugePages(int length) {
    if (length < HUGE_PAGE_BYTES) {
      return allocate(length);
    }
    MemorySegment segment = allocateSegment(length, HUGE_PAGE_BYTES);
    MemoryPages.requestHugePages(segment);
    return toBuffer(segment, length);
  }

  /**
   * Like {@link #allocateHugePages}, for a buffer that fills from its start. Its first {@link
   * #SMALL_PAGE_PREFIX_BYTES} have small pages, so that a buffer with little content takes little
   * memory and no long page fault.
   */
  public ByteBuffer allocateGrowing(int length) {
    if (length <= SMALL_PAGE_PREFIX_BYTES) {
      return allocate(length);
    }
    MemorySegment segment = allocateSegment(length, HUGE_PAGE_BYTES);
    MemoryPages.requestHugePages(segment.asSlice(SMALL_PAGE_PREFIX_BYTES));
    return toBuffer(segment, length);
  }

  /** Frees all buffers. A later access to one throws {@link IllegalStateException}. */
  void free() {
    cleanable.clean();
  }

  private MemorySegment allocateSegment(int length, long alignment) {
    long alignedLength = Math.ceilDiv(length, alignment) * alignment;
    MemorySegment pointer =
        MemorySegment.ofAddress(ALIGNED_ALLOC.callForAddress(alignment, alignedLength));
    if (pointer.address() == 0) {
      throw new OutOfMemoryError("cannot allocate " + alignedLength + " bytes of native memory");
    }
    // The cleanup must not refer to this object, which would then never become unreachable.
    AtomicLong counter = allocatedBytes;
    counter.addAndGet(alignedLength);
    return pointer.reinterpret(
        alignedLength,
        arena,
        segment -> {
          FREE.call(segment.address(), 0);
          counter.addAndGet(-alignedLength);
        });
  }

  private static ByteBuffer toBuffer(MemorySegment segment, int length) {
    return segment.asSlice(0, length).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }
}
