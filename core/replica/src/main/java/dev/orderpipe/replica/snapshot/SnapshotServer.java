package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.transport.BulkTransport;
import dev.orderpipe.storage.RandomFileReader;
import dev.orderpipe.storage.StoredFile;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Serves manifests and file chunks to peers, on the network's background threads. It keeps no state
 * per transfer, so a peer that disappears leaves nothing behind.
 */
public final class SnapshotServer implements Network.BulkHandler {
  /** The length of each part of a manifest but the last, which is shorter. */
  static final int MANIFEST_PART_BYTES = 1 << 20;

  /** The type byte of a request for a {@link CheckpointId}'s manifest from a 32-bit position. */
  static final byte READ_MANIFEST = 1;

  /** The type byte of a request for a stored file, a 64-bit position and a 32-bit length. */
  static final byte READ_CHUNK = 2;

  /** The type byte of a request for which of the files in a manifest exist, as a bit set. */
  static final byte FIND_FILES = 3;

  /** The type byte of a request to verify a stored file, whose copy did not match its hash. */
  static final byte VERIFY_FILE = 4;

  private final SnapshotStore store;
  private final AtomicLong servedBytes;
  private final AtomicLong failedRequests;

  public SnapshotServer(SnapshotStore store, Metrics metrics) {
    this.store = store;
    servedBytes = metrics.register("replica_snapshot_served_bytes_total");
    failedRequests = metrics.register("replica_snapshot_failed_requests_total");
  }

  @Override
  public void handle(byte[] request, BulkMessage response) throws IOException {
    int headerLength = response.getLength();
    try {
      answerRequest(new DataInputStream(new ByteArrayInputStream(request)), response);
    } catch (IOException e) {
      failedRequests.incrementAndGet();
      throw e;
    }
    servedBytes.addAndGet(response.getLength() - headerLength);
  }

  private void answerRequest(DataInputStream request, BulkMessage response) throws IOException {
    byte type = request.readByte();
    switch (type) {
      case READ_MANIFEST ->
          readManifestPart(CheckpointId.readFrom(request), request.readInt(), response);
      case READ_CHUNK ->
          readChunk(StoredFile.readFrom(request), request.readLong(), request.readInt(), response);
      case FIND_FILES ->
          response.append(
              findFiles(Manifest.decode("request", request.readAllBytes()).files()).toByteArray());
      case VERIFY_FILE -> store.deleteIfCorrupt(StoredFile.readFrom(request));
      default -> throw new IOException("unknown request type " + type);
    }
  }

  private void readManifestPart(CheckpointId checkpoint, int position, BulkMessage response)
      throws IOException {
    byte[] manifest = store.readManifest(checkpoint).encode();
    if (position < 0 || position > manifest.length) {
      throw new IOException("manifest position " + position + " is out of range");
    }
    int end = Math.min(manifest.length, position + MANIFEST_PART_BYTES);
    response.append(Arrays.copyOfRange(manifest, position, end));
  }

  private BitSet findFiles(List<StoredFile> files) {
    BitSet found = new BitSet();
    for (int i = 0; i < files.size(); i++) {
      found.set(i, store.getFileStore().contains(files.get(i)));
    }
    return found;
  }

  private void readChunk(StoredFile file, long position, int length, BulkMessage response)
      throws IOException {
    if (length < 0 || length > BulkTransport.MAX_MESSAGE_BYTES) {
      throw new IOException("chunk length " + length + " is out of range");
    }
    try (RandomFileReader reader = store.getFileStore().openRandomReader(file)) {
      int offset = response.claim(length);
      reader.read(position, response.getArray(), offset, length);
    }
  }
}
