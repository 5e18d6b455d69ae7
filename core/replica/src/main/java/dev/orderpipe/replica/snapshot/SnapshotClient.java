package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.BulkTransport;
import dev.orderpipe.storage.StoredFile;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Blocking requests to the {@link SnapshotServer} of {@code donor}. */
record SnapshotClient(BulkTransport transport, NodeId donor) {
  /** The list of so many files takes about a quarter of a message. */
  private static final int MAX_FILES_PER_REQUEST = 8192;

  Manifest fetchManifest(CheckpointId checkpoint) throws IOException {
    ByteArrayOutputStream manifest = new ByteArrayOutputStream();
    byte[] part;
    do {
      ByteArrayOutputStream request = new ByteArrayOutputStream();
      request.write(SnapshotServer.READ_MANIFEST);
      DataOutputStream arguments = new DataOutputStream(request);
      checkpoint.writeTo(arguments);
      arguments.writeInt(manifest.size());
      part = transport.exchange(donor, request.toByteArray());
      manifest.write(part);
    } while (part.length == SnapshotServer.MANIFEST_PART_BYTES);
    return Manifest.decode(checkpoint + " of " + donor, manifest.toByteArray());
  }

  /** Returns the files of {@code manifest} that the donor has, in whichever of its snapshots. */
  Set<StoredFile> findFiles(Manifest manifest) throws IOException {
    List<StoredFile> files = manifest.files();
    Set<StoredFile> foundFiles = new HashSet<>();
    for (int first = 0; first < files.size(); first += MAX_FILES_PER_REQUEST) {
      List<StoredFile> part =
          files.subList(first, Math.min(files.size(), first + MAX_FILES_PER_REQUEST));
      foundFiles.addAll(queryFiles(new Manifest(manifest.position(), manifest.stateHash(), part)));
    }
    return foundFiles;
  }

  private Set<StoredFile> queryFiles(Manifest manifest) throws IOException {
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
