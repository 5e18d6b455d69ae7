package dev.orderpipe.io.system.scheduling;

import static dev.orderpipe.io.system.scheduling.ThreadAffinity.CURRENT_THREAD;

import java.nio.file.Path;
import java.util.BitSet;

/**
 * Keeps threads off the processor that completes a disk's requests. While a thread computes there,
 * the kernel threads that finish a log write wait, because they cannot migrate. See
 * journal/log-storage.md.
 */
public final class DiskAffinity {

  /** With fewer, the workers would lose too much of a small machine. */
  private static final int MIN_PROCESSOR_COUNT = 3;

  private static final BitSet DISK_PROCESSORS = DiskInterrupts.findProcessors(Path.of("/"));

  private DiskAffinity() {}

  static BitSet getDiskProcessors() {
    return (BitSet) DISK_PROCESSORS.clone();
  }

  /** Returns a copy of {@code allowed}, without {@code diskProcessors} if enough others remain. */
  static BitSet removeProcessors(BitSet allowed, BitSet diskProcessors) {
    BitSet remaining = (BitSet) allowed.clone();
    remaining.andNot(diskProcessors);
    return remaining.cardinality() >= MIN_PROCESSOR_COUNT ? remaining : (BitSet) allowed.clone();
  }

  public static void excludeCurrentThread() {
    excludeThread(CURRENT_THREAD);
  }

  /**
   * Includes the JVM's compiler and collector threads. New threads inherit their creator's mask.
   */
  public static void excludeOtherThreads() {
    int currentId = ThreadIds.getCurrentId();
    ThreadIds.listIds().stream().filter(id -> id != currentId).forEach(DiskAffinity::excludeThread);
  }

  /** Moves the calling thread, if exactly one of the disks' processors is open to it. */
  public static boolean tryMoveToDiskProcessor() {
    BitSet allowed = ThreadAffinity.getMask(CURRENT_THREAD);
    allowed.and(DISK_PROCESSORS);
    if (allowed.cardinality() != 1) {
      return false;
    }
    ThreadAffinity.setMask(CURRENT_THREAD, allowed);
    return true;
  }

  private static void excludeThread(int threadId) {
    BitSet allowed = ThreadAffinity.getMask(threadId);
    // Writing an unchanged mask could undo a concurrent change by that thread.
    if (allowed.intersects(DISK_PROCESSORS)) {
      ThreadAffinity.setMask(threadId, removeProcessors(allowed, DISK_PROCESSORS));
    }
  }
}
