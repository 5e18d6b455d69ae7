package dev.orderpipe.recorder.store;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.ForwardingDisk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A disk with unreadable bytes and failing deletions, which also counts its writes. */
final class UnreadableDisk implements ForwardingDisk {
  /** By file name. The fault follows a file that is renamed. */
  final Map<String, Long> unreadablePositions = new HashMap<>();

  private final Disk delegate;
  boolean failsDeletions;
  int writeCount;

  UnreadableDisk(Disk delegate) {
    this.delegate = delegate;
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    DiskFile file = delegate.open(name, mode);
    return new DiskFile() {
      @Override
      public long getLength() throws IOException {
        return file.getLength();
      }

      @Override
      public void read(long position, byte[] target, int offset, int length) throws IOException {
        long unreadablePosition = unreadablePositions.getOrDefault(name, -1L);
        if (position <= unreadablePosition && unreadablePosition < position + length) {
          throw new IOException("Input/output error");
        }
        file.read(position, target, offset, length);
      }

      @Override
      public void write(long position, byte[] source, int offset, int length) throws IOException {
        writeCount++;
        file.write(position, source, offset, length);
      }

      @Override
      public void truncate(long length) throws IOException {
        file.truncate(length);
      }

      @Override
      public void sync() throws IOException {
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public Disk getDelegate() {
    return delegate;
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    delegate.rename(sourceName, targetName);
    Long position = unreadablePositions.remove(sourceName);
    if (position != null) {
      unreadablePositions.put(targetName, position);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    if (failsDeletions && AuditFile.isRecordFile(name)) {
      throw new IOException("cannot copy " + name + " to the archive");
    }
    delegate.delete(name);
  }
}
