package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.ForwardingDisk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Adds bad sectors to a disk. A file loses its bad sector when it is deleted or replaced. */
public final class ReadFailingDisk implements ForwardingDisk {
  private final Map<String, Long> badPositionsByName = new HashMap<>();
  private final Disk disk;

  public ReadFailingDisk(Disk disk) {
    this.disk = disk;
  }

  /** Makes every read that includes the byte at {@code position} fail. */
  public void addBadSector(String name, long position) {
    badPositionsByName.put(name, position);
  }

  public void repairSectors() {
    badPositionsByName.clear();
  }

  public boolean hasBadSector() {
    return !badPositionsByName.isEmpty();
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    return new ReadFailingFile(name, disk.open(name, mode));
  }

  @Override
  public Disk getDelegate() {
    return disk;
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    disk.rename(sourceName, targetName);
    badPositionsByName.remove(targetName);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
    badPositionsByName.remove(name);
  }

  private final class ReadFailingFile implements DiskFile {
    private final String name;
    private final DiskFile file;

    ReadFailingFile(String name, DiskFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public long getLength() throws IOException {
      return file.getLength();
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
      if (includesBadSector(position, length)) {
        throw new IOException("Input/output error");
      }
      file.read(position, target, offset, length);
    }

    @Override
    public boolean readIfCached(long position, byte[] target, int offset, int length) {
      return !includesBadSector(position, length)
          && file.readIfCached(position, target, offset, length);
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
      file.write(position, source, offset, length);
    }

    @Override
    public void truncate(long length) throws IOException {
      file.truncate(length);
      badPositionsByName.computeIfPresent(
          name, (_, position) -> position < length ? position : null);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private boolean includesBadSector(long position, int length) {
      long badPosition = badPositionsByName.getOrDefault(name, -1L);
      return position <= badPosition && badPosition < position + length;
    }
  }
}
