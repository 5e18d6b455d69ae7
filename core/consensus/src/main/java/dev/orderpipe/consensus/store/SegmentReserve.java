package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import java.io.IOException;
import java.util.List;

/**
 * Zero-filled files that become segments by a rename. Without them a young log allocates its
 * segments under load, which delays its writes; see journal/log-storage.md. All methods block.
 */
public final class SegmentReserve {
  private static final String SUFFIX = ".reserve";
  private static final int WRITE_BYTES = 1 << 20;

  private final Disk disk;

  public SegmentReserve(Disk disk) {
    this.disk = disk;
  }

  /** Adds one file, or returns false if segments and reserve would then exceed the retention. */
  public boolean addFile(StoreSettings settings) throws IOException {
    List<String> names = listNames();
    long fileCount = names.size() + SegmentNames.listNumbers(disk).size() + 1L;
    if (fileCount * settings.segmentBytes() > settings.retentionBytes()) {
      return false;
    }
    int number = 1;
    while (names.contains(getName(number))) {
      number++;
    }
    writeZeros(getName(number), settings.segmentBytes());
    return true;
  }

  /** Renames a file of the reserve to {@code segmentName}, unless that exists or none is left. */
  void takeFile(String segmentName) throws IOException {
    List<String> names = listNames();
    if (!names.isEmpty() && !disk.listFiles().contains(segmentName)) {
      disk.rename(names.getFirst(), segmentName);
    }
  }

  /** If this is interrupted, {@link SpareSegment} completes the file. */
  private void writeZeros(String name, int length) throws IOException {
    byte[] zeros = new byte[Math.min(WRITE_BYTES, length)];
    try (ZeroFiller filler = new ZeroFiller(disk, name, length)) {
      boolean isComplete = false;
      while (!isComplete) {
        isComplete = filler.appendZeros(zeros, zeros.length);
      }
    }
  }

  private List<String> listNames() throws IOException {
    return disk.listFiles().stream().filter(name -> name.endsWith(SUFFIX)).toList();
  }

  private static String getName(int number) {
    return "log-" + number + SUFFIX;
  }
}
