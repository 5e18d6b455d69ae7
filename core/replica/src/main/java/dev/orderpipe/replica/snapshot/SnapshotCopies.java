package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.BulkTransport;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.function.IntConsumer;

/** Blocking copies of whole snapshots, for tools that use their stores alone. */
public final class SnapshotCopies {
  private static final int CHUNK_BYTES = 1 << 20;

  private SnapshotCopies() {}

  /**
   * Fetches the files that {@code target} lacks. Those that it completed survive a failure. {@code
   * chunkListener} gets the length of each copied chunk.
   */
  public static void fetchSnapshot(
      BulkTransport transport,
      NodeId donor,
      CheckpointId checkpoint,
      SnapshotStore target,
      IntConsumer chunkListener)
      throws IOException {
    SnapshotClient client = new SnapshotClient(transport, donor);
    Manifest manifest = client.fetchManifest(checkpoint);
    BulkMessage content = new BulkMessage();
    for (StoredFile file : target.findMissingFiles(manifest)) {
      try (FileCopy copy = new FileCopy(target.getFileStore(), file)) {
        while (copy.hasUnclaimedChunk()) {
          FileCopy.Chunk chunk = copy.claimChunk(CHUNK_BYTES);
          client.fetchChunk(file, chunk.position(), chunk.length(), content);
          copy.writeChunk(chunk, content, client);
          chunkListener.accept(chunk.length());
        }
      }
    }
    target.writeManifest(manifest);
  }

  /** Copies every file and checks its hash, replacing any file of that name in {@code target}. */
  public static void copySnapshot(
      SnapshotStore source, CheckpointId checkpoint, SnapshotStore target) throws IOException {
    Manifest manifest = source.readManifest(checkpoint);
    target.getFileStore().setWritesUrgent(true);
    for (StoredFile file : manifest.files()) {
      try (StoredFileReader reader = source.getFileStore().openReader(file);
          StoredFileWriter writer = target.getFileStore().createReceiver(file)) {
        reader.transferTo(writer);
        target.getFileStore().unpin(writer.finish());
      }
    }
    target.writeManifest(manifest);
  }

  /** Reads every file, deletes the corrupt ones, and returns whether the snapshot is complete. */
  public static boolean verifySnapshot(SnapshotStore store, CheckpointId checkpoint)
      throws IOException {
    store.deleteCorruptFiles(store.readManifest(checkpoint));
    store.getFileStore().deleteUnreadableFiles();
    return store.containsSnapshot(checkpoint);
  }

  public static void deleteSnapshotsBefore(SnapshotStore store, long index) throws IOException {
    store.deleteObsolete(new Retention(index, index, index));
  }
}
