package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A segment file that is being recycled or filled with zeros. Used by one thread at a time. */
final class SpareSegment implements Closeable {
  private final Disk disk;
  private final long number;
  private final String name;
  private final int segmentBytes;
  private final @Nullable Long recycledNumber;
  private @Nullable ZeroFiller filler;

  /** {@code recycledNumber} is the trimmed segment whose file to reuse, if any. */
  SpareSegment(Disk disk, long number, int segmentBytes, @Nullable Long recycledNumber) {
    this.disk = disk;
    this.number = number;
    this.segmentBytes = segmentBytes;
    this.recycledNumber = recycledNumber;
    name = SegmentNames.getName(number);
  }

  long getNumber() {
    return number;
  }

  long getFilledBytes() {
    return filler == null ? 0 : filler.getFilledBytes();
  }

  /**
   * Appends at most {@code maxBytes} of {@code zeros}. Returns the file, opened for the writer,
   * once it is complete and durable. Blocking.
   */
  Optional<DiskFile> extendFile(byte[] zeros, int maxBytes) throws IOException {
    try {
      if (!openFiller().appendZeros(zeros, maxBytes)) {
        return Optional.empty();
      }
    } catch (IOException e) {
      close();
      throw e;
    }
    close();
    disk.syncDirectory();
    return Optional.of(disk.open(name, Disk.Mode.WRITE_SYNCHRONOUS));
  }

  @Override
  public void close() throws IOException {
    if (filler != null) {
      filler.close();
    }
  }

  private ZeroFiller openFiller() throws IOException {
    if (filler == null) {
      if (recycledNumber != null) {
        disk.rename(SegmentNames.getName(recycledNumber), name);
      } else {
        new SegmentReserve(disk).takeFile(name);
      }
      filler = new ZeroFiller(disk, name, segmentBytes);
    }
    return filler;
  }
}
