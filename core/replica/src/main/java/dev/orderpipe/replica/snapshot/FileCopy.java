package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The local copy of one file, whose chunks are fetched in parallel and written in order. */
final class FileCopy implements Closeable {
  record Chunk(FileCopy copy, long position, int length) {}

  private final List<SnapshotClient> donors = new ArrayList<>();
  private final FileStore fileStore;
  private final StoredFile file;
  private @Nullable StoredFileWriter writer;
  private boolean started;
  private long claimedBytes;
  private long writtenBytes;
  private boolean complete;

  FileCopy(FileStore fileStore, StoredFile file) {
    this.fileStore = fileStore;
    this.file = file;
  }

  StoredFile getFile() {
    return file;
  }

  boolean isStarted() {
    return started;
  }

  boolean isComplete() {
    return complete;
  }

  /** An empty file has one empty chunk. */
  boolean hasUnclaimedChunk() {
    return !started || claimedBytes < file.length();
  }

  Chunk claimChunk(int maxBytes) {
    int length = (int) Math.min(maxBytes, file.length() - claimedBytes);
    started = true;
    claimedBytes += length;
    return new Chunk(this, claimedBytes - length, length);
  }

  boolean isNextToWrite(Chunk chunk) {
    return chunk.position() == writtenBytes;
  }

  /** Blocking. Returns whether the file is complete and verified. */
  boolean writeChunk(Chunk chunk, BulkMessage content, SnapshotClient donor) throws IOException {
    if (!donors.contains(donor)) {
      donors.add(donor);
    }
    if (writer == null) {
      writer = fileStore.createReceiver(file);
    }
    writer.write(content.getArray(), content.getOffset(), content.getLength());
    if (chunk.position() + chunk.length() < file.length()) {
      return false;
    }
    try {
      fileStore.unpin(writer.finish());
    } catch (CorruptFileException e) {
      requestVerification(e);
      throw e;
    }
    writer = null;
    return true;
  }

  /** Passes the result of {@link #writeChunk} to the polling thread. */
  void recordWrite(Chunk chunk, boolean fileComplete) {
    writtenBytes += chunk.length();
    complete = fileComplete;
  }

  /** Blocking. Discards the copy unless it is complete. */
  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  /** A donor serves single chunks, so only the receiver sees that a hash does not match. */
  private void requestVerification(CorruptFileException mismatch) {
    for (SnapshotClient donor : donors) {
      try {
        donor.requestVerification(file);
      } catch (IOException e) {
        mismatch.addSuppressed(e);
      }
    }
  }
}
