package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.Disk;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One native buffer per thread, aligned for direct I/O. Only a garbage collection would free the
 * buffer of an ended thread, so the next new thread takes it over.
 */
final class TransferBuffers {
  static final int CAPACITY_BYTES = 1 << 20;

  /** An ended thread still refers to its task, and so to everything that the task used. */
  private record Lease(WeakReference<Thread> owner, ByteBuffer buffer) {
    Lease(ByteBuffer buffer) {
      this(new WeakReference<>(Thread.currentThread()), buffer);
    }

    boolean isExpired() {
      Thread thread = owner.get();
      return thread == null || !thread.isAlive();
    }
  }

  /** As many as threads have ever used a buffer at the same time. */
  private static final List<Lease> LEASES = new ArrayList<>();

  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(TransferBuffers::leaseBuffer);

  private TransferBuffers() {}

  /** Returns the calling thread's buffer. */
  static ByteBuffer getBuffer() {
    return BUFFER.get();
  }

  private static ByteBuffer leaseBuffer() {
    synchronized (LEASES) {
      for (int i = 0; i < LEASES.size(); i++) {
        Lease lease = LEASES.get(i);
        if (lease.isExpired()) {
          LEASES.set(i, new Lease(lease.buffer()));
          return lease.buffer();
        }
      }
    }
    // The allocation is slow, and so holds no lock that a latency-critical thread could wait for.
    ByteBuffer buffer =
        ByteBuffer.allocateDirect(CAPACITY_BYTES + Disk.BLOCK_SIZE).alignedSlice(Disk.BLOCK_SIZE);
    synchronized (LEASES) {
      LEASES.add(new Lease(buffer));
    }
    return buffer;
  }
}
