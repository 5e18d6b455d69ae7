package dev.orderpipe.protocol.slot;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/** The file in which a node or a supervisor keeps the newest table of one partition. Blocking. */
public record SlotTableFile(long clusterId, int partition) {
  public static final String NAME_PREFIX = "slot-table-";
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM_OFFSET =
      2 * Integer.BYTES + Long.BYTES + SlotTable.MAX_ENCODED_BYTES;
  private static final int LENGTH = CHECKSUM_OFFSET + Integer.BYTES;

  public String getName() {
    return NAME_PREFIX + partition;
  }

  /**
   * Returns the initial table if there is no file, and nothing if the file is corrupt or
   * unreadable.
   */
  public Optional<SlotTable> readTable(Disk disk) {
    Optional<byte[]> content;
    try {
      content = disk.readFileIfExists(getName(), LENGTH);
    } catch (IOException _) {
      return Optional.empty();
    }
    return content.isPresent() ? decodeTable(content.get()) : Optional.of(SlotTable.INITIAL);
  }

  /** Returns nothing if {@code content} is corrupt, or of another format, cluster or partition. */
  public Optional<SlotTable> decodeTable(byte[] content) {
    ByteBuffer input = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    boolean valid =
        content.length == LENGTH
            && input.getInt(CHECKSUM_OFFSET) == Checksums.computeCrc32c(content, CHECKSUM_OFFSET)
            && input.getInt() == FORMAT_VERSION
            && input.getLong() == clusterId
            && input.getInt() == partition;
    return valid ? Optional.of(SlotTable.readFrom(input)) : Optional.empty();
  }

  public void writeTable(Disk disk, SlotTable table) throws IOException {
    byte[] content = new byte[LENGTH];
    ByteBuffer output = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    table.writeTo(output.putInt(FORMAT_VERSION).putLong(clusterId).putInt(partition));
    output.putInt(CHECKSUM_OFFSET, Checksums.computeCrc32c(content, CHECKSUM_OFFSET));
    writeReserve(disk, content);
    disk.rename(getReserveName(), getName());
    disk.syncDirectory();
    tryReserveSpace(disk);
  }

  /**
   * Allocates the file that the next {@link #writeTable} overwrites, and so needs no free space.
   */
  public void tryReserveSpace(Disk disk) {
    try {
      writeReserve(disk, new byte[LENGTH]);
    } catch (IOException _) {
      // The next write allocates the file, or reports the failure.
    }
  }

  private void writeReserve(Disk disk, byte[] content) throws IOException {
    try (DiskFile file = disk.open(getReserveName(), Disk.Mode.WRITE)) {
      file.write(0, content, 0, LENGTH);
      file.truncate(LENGTH);
      file.sync();
    }
  }

  private String getReserveName() {
    return getName() + ".partial";
  }
}
