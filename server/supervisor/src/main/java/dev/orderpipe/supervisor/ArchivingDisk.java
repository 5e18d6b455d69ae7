package dev.orderpipe.supervisor;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.recorder.store.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The disk of {@code directory}, which archives an audit file before it is deleted. If the copy
 * fails, so does the deletion.
 */
record ArchivingDisk(Disk delegate, Path directory, AuditArchive archive) implements Disk {
  @Override
  public void rename(String sourceName, String targetName) throws IOException {

    delegate.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = directory.resolve(name);
    if (RecordFile.isRecordFile(name) && Files.exists(file)) {
      archive.addFile(file);
    }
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

  @Override
  public long getTotalBytes() throws IOException {
    return delegate.getTotalBytes();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return delegate.getFreeBytes();
  }

  @Override
  public void pause(long durationNs) {
    delegate.pause(durationNs);
  }
}
