package dev.orderpipe.warmup;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Scratch files on the heap, whose syncs would otherwise delay those of a transfer. */
final class MemoryDisk implements Disk {
  private final Map<String, DiskFile> files = new ConcurrentSkipListMap<>();

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    DiskFile file =
        mode.isWritable() ? files.computeIfAbsent(name, _ -> new MemoryFile()) : files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    files.put(targetName, open(sourceName, Mode.READ));
    delete(sourceName);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public long getFreeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public long getTotalBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void pause(long durationNs) {}

  private static final class MemoryFile implements DiskFile {
    private byte[] bytes = new byte[0];

    @Override
    public synchronized long getLength() {
      return bytes.length;
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
      if (!readIfCached(position, target, offset, length)) {
        throw new EOFException(
            "a scratch file has no " + length + " bytes at position " + position);
      }
    }

    @Override
    public synchronized boolean readIfCached(long position, byte[] target, int offset, int length) {
      if (position + length > bytes.length) {
        return false;
      }
      System.arraycopy(bytes, (int) position, target, offset, length);
      return true;
    }

    @Override
    public synchronized void write(long position, byte[] source, int offset, int length) {
      truncate(Math.max(bytes.length, position + length));
      System.arraycopy(source, offset, bytes, (int) position, length);
    }

    @Override
    public synchronized void truncate(long length) {
      bytes = Arrays.copyOf(bytes, Math.toIntExact(length));
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
