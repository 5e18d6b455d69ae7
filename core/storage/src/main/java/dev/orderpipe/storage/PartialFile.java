package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;

/**
 * The disk writes of an unfinished file. The sequencer's synchronous log may share the device and
 * waits behind each write, so they are small and spaced. See journal/background-sync-interval.md.
 */
final class PartialFile implements Closeable {
  static final int CHUNK_BYTES = 64 << 10;

  private static final int SYNC_INTERVAL_BYTES = 4 << 20;
  private static final int RECEIVED_WRITE_BYTES = 256 << 10;

  enum Purpose {
    /** Only a checkpoint needs the file, and fails without it. */
    SNAPSHOT,
    /** The stage stops without the file, so it spills into the reserve of a full disk. */
    STORE,
    /** A recovery waits for the file, so it is written without pauses. */
    RECEIVED
  }

  private final WritePacer pacer;
  private final String name;
  private final boolean isPaced;
  private final boolean isDirect;
  private final DiskFile target;
  private long length;

  PartialFile(
      ContentDirectory directory, WritePacer pacer, CachePolicy cachePolicy, Purpose purpose)
      throws IOException {
    this.pacer = pacer;
    name = directory.createPartialName();
    isPaced = purpose != Purpose.RECEIVED;
    isDirect = cachePolicy == CachePolicy.BYPASS;
    target =
        directory.openPartial(
            name, isDirect ? Disk.Mode.DIRECT : Disk.Mode.WRITE, purpose == Purpose.STORE);
  }

  String getName() {
    return name;
  }

  long getLength() {
    return length;
  }

  void appendFullChunk(byte[] chunk) throws IOException {
    target.write(length, chunk, 0, CHUNK_BYTES);
    if (isPaced && !isDirect) {
      target.writeBack(length, CHUNK_BYTES);
    }
    length += CHUNK_BYTES;
    if (!isPaced) {
      writeBackReceivedBytes();
      return;
    }
    if (length % SYNC_INTERVAL_BYTES == 0) {
      target.sync();
    }
    pacer.pauseAfterWrite(length);
  }

  /** Appends the first {@code byteCount} bytes of {@code chunk}, and makes the content durable. */
  void appendLastChunk(byte[] chunk, int byteCount) throws IOException {
    if (isDirect) {
      target.write(length, chunk, 0, Math.ceilDiv(byteCount, Disk.BLOCK_SIZE) * Disk.BLOCK_SIZE);
      target.truncate(length + byteCount);
    } else {
      target.write(length, chunk, 0, byteCount);
    }
    length += byteCount;
    target.sync();
  }

  @Override
  public void close() throws IOException {
    target.close();
  }

  /** Keeps one write in flight. A sync would send megabytes at once, and flush the device. */
  private void writeBackReceivedBytes() {
    if (length % RECEIVED_WRITE_BYTES == 0) {
      long start = length - RECEIVED_WRITE_BYTES;
      target.writeBack(Math.max(0, start - RECEIVED_WRITE_BYTES), RECEIVED_WRITE_BYTES);
      target.startWriteBack(start, RECEIVED_WRITE_BYTES);
    }
  }
}
