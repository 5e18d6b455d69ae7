package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.ForwardingDisk;
import dev.orderpipe.io.Invariants;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A disk on which certain new files continue in a {@link ReserveFile} once it is full. A spilled
 * file is not durable until {@link #persistFile}, whatever was synced. See
 * journal/bugs/bug-two-full-disks.md.
 */
final class SpillingDisk implements ForwardingDisk {
  /** With less free space, a failed write counts as one to a full disk. */
  private static final long FULL_DISK_BYTES = 64 << 20;

  private static final String COPY_NAME = "spilled.partial";

  private final Map<String, ReserveFile.Content> spilledFiles = new ConcurrentHashMap<>();
  private final Disk disk;
  private final ReserveFile reserve;

  SpillingDisk(Disk disk) {
    this.disk = disk;
    reserve = new ReserveFile(disk);
  }

  ReserveFile getReserve() {
    return reserve;
  }

  /** Creates a file that may spill. Each write must append to a multiple of the block size. */
  DiskFile createSpillableFile(String name, Mode mode) throws IOException {
    ReserveFile.Content content = reserve.new Content();
    try {
      return new SpillableFile(name, content, disk.open(name, mode));
    } catch (IOException e) {
      if (!canSpill()) {
        throw e;
      }
      spilledFiles.put(name, content);
      return new SpillableFile(name, content, /* file= */ null);
    }
  }

  /** Copies the file {@code name} to the disk, durably, if it has spilled. */
  void persistFile(String name) throws IOException {
    ReserveFile.Content content = spilledFiles.get(name);
    if (content == null) {
      return;
    }
    try {
      try (DiskFile source = open(name, Mode.READ);
          DiskFile copy = disk.open(COPY_NAME, Mode.WRITE)) {
        copyBytes(source, content.getLength(), copy);
        copy.sync();
      }
      disk.rename(COPY_NAME, name);
    } finally {
      disk.delete(COPY_NAME);
    }
    disk.syncDirectory();
    releaseContent(name);
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    ReserveFile.Content content = spilledFiles.get(name);
    return content == null
        ? disk.open(name, mode)
        : new SpillableFile(name, content, /* file= */ null);
  }

  @Override
  public List<String> listFiles() throws IOException {
    // In this order, a file that is persisted meanwhile is in one of the two.
    List<String> spilledNames = List.copyOf(spilledFiles.keySet());
    return Stream.concat(spilledNames.stream(), disk.listFiles().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** A spilled file does not replace one on the disk, which a snapshot may need. */
  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    ReserveFile.Content content = spilledFiles.remove(sourceName);
    if (content == null) {
      disk.rename(sourceName, targetName);
      releaseContent(targetName);
    } else if (spilledFiles.putIfAbsent(targetName, content) != null) {
      content.truncate(0); // Equal names have equal content, which may be open for reading.
    }
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
    releaseContent(name);
  }

  @Override
  public Disk getDelegate() {
    return disk;
  }

  private void releaseContent(String name) {
    synchronized (reserve) {
      ReserveFile.Content content = spilledFiles.remove(name);
      if (content != null) {
        content.truncate(0);
      }
    }
  }

  private static void copyBytes(DiskFile source, long length, DiskFile target) throws IOException {
    byte[] chunk = new byte[PartialFile.CHUNK_BYTES];
    for (long position = 0; position < length; position += chunk.length) {
      int count = (int) Math.min(chunk.length, length - position);
      source.read(position, chunk, 0, count);
      target.write(position, chunk, 0, count);
    }
  }

  private boolean canSpill() throws IOException {
    return reserve.hasFreeBlock() && disk.getFreeBytes() < FULL_DISK_BYTES;
  }

  /** The bytes are in {@code file} if that is not null, and otherwise in {@code content}. */
  private final class SpillableFile implements DiskFile {
    private final String name;
    private final ReserveFile.Content content;
    private volatile @Nullable DiskFile file;

    SpillableFile(String name, ReserveFile.Content content, @Nullable DiskFile file) {
      this.name = name;
      this.content = content;
      this.file = file;
    }

    @Override
    public long getLength() throws IOException {
      synchronized (reserve) {
        DiskFile current = findDiskFile();
        return current == null ? content.getLength() : current.getLength();
      }
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
      DiskFile current;
      synchronized (reserve) {
        current = findDiskFile();
        if (current == null) {
          content.readBytes(position, target, offset, length);
          return;
        }
      }
      current.read(position, target, offset, length);
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
      DiskFile current = file;
      if (current != null) {
        try {
          current.write(position, source, offset, length);
          return;
        } catch (IOException e) {
          if (!canSpill()) {
            throw e;
          }
          spillPrefix(current, position);
        }
      }
      Invariants.check(position == content.getLength(), "a write to a spilled file appends");
      content.appendBytes(source, offset, length);
    }

    @Override
    public void writeBack(long position, int length) {
      DiskFile current = file;
      if (current != null) {
        current.writeBack(position, length);
      }
    }

    @Override
    public void truncate(long length) throws IOException {
      DiskFile current = file;
      if (current == null) {
        content.truncate(length);
      } else {
        current.truncate(length);
      }
    }

    @Override
    public void sync() throws IOException {
      DiskFile current = file;
      if (current != null) {
        current.sync();
      }
    }

    @Override
    public void close() throws IOException {
      DiskFile current = file;
      if (current != null) {
        current.close();
      }
    }

    private void spillPrefix(DiskFile source, long length) throws IOException {
      file = null;
      spilledFiles.put(name, content);
      try (source) {
        copyBytes(source, length, this);
      } finally {
        disk.delete(name);
      }
    }

    /** Follows a file that has been persisted since it was opened. */
    private @Nullable DiskFile findDiskFile() throws IOException {
      if (file == null && spilledFiles.get(name) != content) {
        file = disk.open(name, Mode.READ);
      }
      return file;
    }
  }
}
