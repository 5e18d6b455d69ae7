package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;

/** Limits the descriptors that the readers of one {@link FileStore} keep open. Thread-safe. */
final class DescriptorBudget {
  private final Disk disk;
  private long reservedCount;

  DescriptorBudget(Disk disk) {
    this.disk = disk;
  }

  /** Leaves half of the process's limit for sockets, writers and single reads. */
  synchronized boolean tryReserveDescriptor() {
    if (reservedCount >= disk.getMaxOpenFiles() / 2) {
      return false;
    }
    reservedCount++;
    return true;
  }

  synchronized void releaseDescriptor() {
    reservedCount--;
  }
}
