package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Invariants;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;

/** An open file of a {@link SimulatedDisk}. */
final class SimulatedFile implements DiskFile {
  private final SimulatedDisk disk;
  private final String name;
  private final FileContent content;
  private final Disk.Mode mode;
  private boolean closed;

  SimulatedFile(SimulatedDisk disk, String name, FileContent content, Disk.Mode mode) {
    this.disk = disk;
    this.name = name;
    this.content = content;
    this.mode = mode;
    disk.addToOpenFileCount(1);
  }

  @Override
  public long getLength() throws IOException {
    checkOpen();
    return content.getLength();
  }

  @Override
  public void read(long position, byte[] target, int offset, int length) throws IOException {
    if (position + length > getLength()) {
      throw new EOFException(
          length + " bytes at position " + position + " exceed the file length " + getLength());
    }
    disk.recordUse();
    content.read(position, target, offset, length);
  }

  @Override
  public boolean readIfCached(long position, byte[] target, int offset, int length) {
    if (closed || position + length > content.getLength() || !disk.sampleCacheHit()) {
      return false;
    }
    content.read(position, target, offset, length);
    return true;
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) throws IOException {
    beginMutation();
    disk.checkWritable(name);
    long growthBytes = position + length - content.getLength();
    if (growthBytes > 0 && growthBytes > disk.getFreeBytes()) {
      throw new IOException("No space left on device");
    }
    content.write(position, source, offset, length);
    if (mode == Disk.Mode.WRITE_SYNCHRONOUS) {
      Invariants.check(
          position % Disk.BLOCK_SIZE == 0 && length % Disk.BLOCK_SIZE == 0,
          "a synchronous write is block-aligned",
          position,
          length);
      disk.beginSync();
      content.syncRange(position, length);
    }
  }

  @Override
  public void allocate(long length) throws IOException {
    if (length > getLength()) {
      write(length - 1, new byte[1], 0, 1);
    }
  }

  @Override
  public void truncate(long length) throws IOException {
    beginMutation();
    content.truncate(length);
  }

  @Override
  public void sync() throws IOException {
    checkOpen();
    disk.beginSync();
    content.sync();
  }

  @Override
  public void close() {
    disk.addToOpenFileCount(closed ? 0 : -1);
    closed = true;
  }

  private void beginMutation() throws IOException {
    checkOpen();
    Invariants.check(mode.isWritable(), "a file opened for reading is not modified");
    disk.beginMutation();
  }

  private void checkOpen() throws ClosedChannelException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }
}
