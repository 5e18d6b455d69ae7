package dev.orderpipe.supervisor.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Disk.Mode;
import dev.orderpipe.io.DiskFile;
import java.io.IOException;
import java.util.List;

/** A directory in shared memory, which may be deleted while it is in use. */
record ProofDisk(Disk disk, DirectoryRestorer restorer) implements Disk {
  interface DirectoryRestorer {
    /** Runs before a file is opened for writing. */
    void restoreDirectory() throws IOException;
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    if (mode.isWritable()) {
      restorer.restoreDirectory();
    }
    return disk.open(name, mode);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    disk.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return disk.getFreeBytes();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return disk.getTotalBytes();
  }

  @Override
  public void pause(long durationNs) {
    disk.pause(durationNs);
  }
}
