package dev.orderpipe.replica.snapshot;

import dev.orderpipe.protocol.Checksums;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileHeader;
import dev.orderpipe.storage.StoredFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A snapshot: the files that hold a stage's state at {@code position}. See
 * docs/internals/recovery.md.
 */
public record Manifest(StreamPosition position, long stateHash, List<StoredFile> files) {
  public Manifest {
    files = List.copyOf(files);
  }

  CheckpointId getCheckpoint() {
    return CheckpointId.of(position);
  }

  byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.write(FileHeader.encode());
    output.writeLong(position.index());
    output.writeLong(position.sequence());
    output.writeLong(position.inputDigest());
    output.writeLong(position.stageDigest());
    output.writeLong(position.outputDigest());
    output.writeLong(stateHash);
    output.writeInt(files.size());
    for (StoredFile file : files) {
      file.writeTo(output);
    }
    output.writeInt(Checksums.computeCrc32c(bytes.toByteArray(), bytes.size()));
    return bytes.toByteArray();
  }

  /**
   * Decodes {@code bytes}; {@code name} is for error messages.
   *
   * @throws CorruptFileException if the checksum does not match
   */
  static Manifest decode(String name, byte[] bytes) throws IOException {
    FileHeader.check(name, bytes);
    int checksumOffset = bytes.length - Integer.BYTES;
    if (ByteBuffer.wrap(bytes).getInt(checksumOffset)
            != Checksums.computeCrc32c(bytes, checksumOffset)
        || checksumOffset < FileHeader.LENGTH) {
      throw new CorruptFileException(name, "checksum mismatch");
    }
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
    input.skipNBytes(FileHeader.LENGTH);
    StreamPosition position =
        new StreamPosition(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong());
    long stateHash = input.readLong();
    List<StoredFile> files = new ArrayList<>();
    for (int fileCount = input.readInt(); files.size() < fileCount; ) {
      files.add(StoredFile.readFrom(input));
    }
    return new Manifest(position, stateHash, files);
  }
}
