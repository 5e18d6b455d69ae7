package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.Linux;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open file. The two channels differ only if writes bypass the page cache. */
class ChannelFile implements DiskFile {
  private final Path path;
  private final FileChannel readChannel;
  private final FileChannel writeChannel;

  /** Negative until the first write-back, and after {@link #close}. */
  private int writeBackDescriptor = NO_DESCRIPTOR;

  ChannelFile(Path path, FileChannel channel) {
    this(path, channel, channel);
  }

  ChannelFile(Path path, FileChannel readChannel, FileChannel writeChannel) {
    this.path = path;
    this.readChannel = readChannel;
    this.writeChannel = writeChannel;
  }

  @Override
  public long getLength() throws IOException {
    return readChannel.size();
  }

  @Override
  public void read(long position, byte[] target, int offset, int length) throws IOException {
    ByteBuffer buffer = TransferBuffers.acquireBuffer();
    try {
      for (int readBytes = 0; readBytes < length; ) {
        resetBuffer(buffer, length - readBytes);
        int count = readChannel.read(buffer, position + readBytes);
        if (count < 0 || (buffer.hasRemaining() && position + length > getLength())) {
          throw new EOFException(path + " has no " + length + " bytes at position " + position);
        }
        buffer.get(0, target, offset + readBytes, count);
        readBytes += count;
      }
    } finally {
      TransferBuffers.releaseBuffer(buffer);
    }
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) throws IOException {
    ByteBuffer buffer = TransferBuffers.acquireBuffer();
    try {
      for (int writtenBytes = 0; writtenBytes < length; ) {
        resetBuffer(buffer, length - writtenBytes);
        buffer.put(0, source, offset + writtenBytes, buffer.limit());
        writtenBytes += writeChannel.write(buffer, position + writtenBytes);
      }
    } finally {
      TransferBuffers.releaseBuffer(buffer);
    }
  }

  @Override
  public void writeBack(long position, int length) {
    writeBackRange(position, length, /* waits= */ true);
  }

  @Override
  public void startWriteBack(long position, int length) {
    writeBackRange(position, length, /* waits= */ false);
  }

  @Override
  public void evictFromCache(long length) {
    if (Linux.isAvailable()) {
      Libc.evictFromCache(path, length);
    }
  }

  @Override
  public void allocate(long length) throws IOException {
    if (!Linux.isAvailable() || !Libc.allocateBlocks(path, length)) {
      DiskFile.super.allocate(length);
    }
  }

  @Override
  public void truncate(long length) throws IOException {
    writeChannel.truncate(length);
  }

  @Override
  public void sync() throws IOException {
    writeChannel.force(false);
  }

  @Override
  public void close() throws IOException {
    try (readChannel) {
      writeChannel.close();
    } finally {
      closeWriteBackDescriptor();
    }
  }

  private synchronized void writeBackRange(long position, int length, boolean waits) {
    if (writeBackDescriptor < 0 && Linux.isAvailable() && writeChannel.isOpen()) {
      writeBackDescriptor = Libc.openDescriptor(path, Libc.O_RDONLY);
    }
    if (writeBackDescriptor >= 0) {
      Libc.writeBackRange(writeBackDescriptor, position, length, waits);
    }
  }

  private synchronized void closeWriteBackDescriptor() {
    if (writeBackDescriptor >= 0) {
      Libc.closeDescriptor(writeBackDescriptor);
      writeBackDescriptor = NO_DESCRIPTOR;
    }
  }

  private static void resetBuffer(ByteBuffer buffer, int remainingBytes) {
    buffer.clear().limit(Math.min(remainingBytes, TransferBuffers.CAPACITY_BYTES));
  }
}
