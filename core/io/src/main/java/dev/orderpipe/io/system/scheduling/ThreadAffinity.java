package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import java.io.Closeable;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** The processors on which Linux may run each thread of this process. */
public final class ThreadAffinity {
  static final int CURRENT_THREAD = 0;

  private static final int MASK_BYTES = 128;

  /** Precedes every change, because all changes go through this class. */
  private static final BitSet INITIAL_MASK =
      Linux.isAvailable() ? getMask(CURRENT_THREAD) : new BitSet();

  private ThreadAffinity() {}

  /**
   * Gives the calling thread the initial mask of this process until the result is closed. A child
   * process inherits the mask of the thread that starts it, and takes it for the machine's size.
   */
  public static Closeable restoreInitialMask() {
    if (INITIAL_MASK.isEmpty()) {
      return () -> {};
    }
    BitSet previousMask = getMask(CURRENT_THREAD);
    setMask(CURRENT_THREAD, INITIAL_MASK);
    return () -> setMask(CURRENT_THREAD, previousMask);
  }

  /**
   * Restricts the calling thread to its share of this process's processors, so that {@code
   * threadCount} threads never wait for each other. Does nothing if there are too few processors.
   */
  public static void restrictToShare(int threadIndex, int threadCount) {
    if (INITIAL_MASK.cardinality() >= threadCount) {
      setMask(CURRENT_THREAD, selectShare(INITIAL_MASK, threadIndex, threadCount));
    }
  }

  static BitSet selectShare(BitSet allowed, int threadIndex, int threadCount) {
    int[] processors = allowed.stream().toArray();
    BitSet share = new BitSet();
    for (int index = threadIndex; index < processors.length; index += threadCount) {
      share.set(processors[index]);
    }
    return share;
  }

  static BitSet getInitialMask() {
    return (BitSet) INITIAL_MASK.clone();
  }

  /** Returns an empty set if the thread has ended. */
  static BitSet getMask(int threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES);
      Libc.SCHED_GETAFFINITY.call(threadId, MASK_BYTES, mask.address());
      return BitSet.valueOf(mask.asByteBuffer());
    }
  }

  static void setMask(int threadId, BitSet processors) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES);
      mask.asByteBuffer().put(processors.toByteArray());
      Libc.SCHED_SETAFFINITY.call(threadId, MASK_BYTES, mask.address());
    }
  }
}
