package dev.orderpipe.replica;

import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sizes the space in which a stage stores further cancels once its disk is full. A cancel takes as
 * many bytes as its order did, so the reserve is about as large as the snapshot.
 */
final class DiskReserve {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);
  private static final long MIN_BYTES = 16 << 20;

  /** The IDs of 15,000,000 cancels. */
  private static final long MAX_BYTES = 512 << 20;

  private final ReplicaContext context;
  private final Worker worker;

  DiskReserve(ReplicaContext context, Worker worker) {
    this.context = context;
    this.worker = worker;
  }

  /** The risk stage writes nothing but snapshots, and so has no reserve. */
  void extendFor(List<StoredFile> snapshotFiles) {
    if (context.self().role() == Role.RISK) {
      return;
    }
    FileStore store = context.snapshots().getFileStore();
    worker.submit(
        () -> {
          long snapshotBytes = snapshotFiles.stream().mapToLong(StoredFile::length).sum();
          long bytes = Math.clamp(Long.highestOneBit(snapshotBytes), MIN_BYTES, MAX_BYTES);
          store.extendReserve(bytes, 2 * context.settings().minFreeDiskBytes());
          return bytes;
        },
        _ -> {},
        failure -> LOG.warn("Cannot extend the disk's reserve: {}", failure.toString()));
  }
}
