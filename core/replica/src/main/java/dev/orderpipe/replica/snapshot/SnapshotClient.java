package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.BulkTransport;
import dev.orderpipe.storage.StoredFile;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Blocking requests to the {@link SnapshotServer} of {@code donor}. */
record SnapshotClient(BulkTransport transport, NodeId donor) {
  Manifest fetchManifest(CheckpointId checkpoint) throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    request.write(SnapshotServer.READ_MANIFEST);
    checkpoint.writeTo(new DataOutputStream(request));
    return Manifest.decode(
        checkpoint + " of " + donor, transport.exchange(donor, request.toByteArray()));
  }

  /** Returns the files of {@code manifest} that the donor has, in whichever of its snapshots. */
  Set<StoredFile> findFiles(Manifest manifest) throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    request.write(SnapshotServer.FIND_FILES);
    request.write(manifest.encode());
    return BitSet.valueOf(transport.exchange(donor, request.toByteArray())).stream()
        .filter(index -> index < manifest.files().size())
        .mapToObj(manifest.files()::get)
        .collect(Collectors.toSet());
  }

  /** Makes the donor verify its copy of {@code file}, and replace it if it is corrupt. */
  void requestVerification(StoredFile file) throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    request.write(SnapshotServer.VERIFY_FILE);
    file.writeTo(new DataOutputStream(request));
    transport.exchange(donor, request.toByteArray());
  }

  void fetchChunk(StoredFile file, long position, int length, BulkMessage chunk)
      throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    request.write(SnapshotServer.READ_CHUNK);
    DataOutputStream arguments = new DataOutputStream(request);
    file.writeTo(arguments);
    arguments.writeLong(position);
    arguments.writeInt(length);
    transport.exchange(donor, request.toByteArray(), chunk);
  }
}
