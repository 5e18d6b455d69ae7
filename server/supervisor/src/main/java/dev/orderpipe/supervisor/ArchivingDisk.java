package dev.orderpipe.supervisor;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The disk of {@code directory}, which archives a log segment before it is deleted, or renamed for
 * reuse. If the copy fails, so does the operation, and the segment stays where it is.
 */
record ArchivingDisk(Disk delegate, Path directory, LogArchive archive) implements Disk {
  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    archiveIfSegment(sourceName);
    delegate.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) throws IOException {
    archiveIfSegment(name);
    delegate.delete(name);
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    return delegate.open(name, mode);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public void syncDirectory() throws IOException {
    delegate.syncDirectory();
  }

  @Override public long getTotalBytes() throws IOException { return delegate.getTotalBytes(); }

@Override
  public long getFreeBytes() throws IOException {
    return delegate.getFreeBytes();
  }

  @Override
  public void pause(long durationNs) {
    delegate.pause(durationNs);
  }

  private void archiveIfSegment(String name) throws IOException {
    Path file = directory.resolve(name);
    if (LogArchive.isSegment(file) && Files.exists(file)) {
      archive.addSegment(file);
    }
  }
}
