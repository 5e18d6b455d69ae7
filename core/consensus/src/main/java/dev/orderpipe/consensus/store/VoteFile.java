package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.VoteEncoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Buffer;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Two copies of the {@link Vote}, one block each. They are written one after the other, so neither
 * a torn write nor the corruption of one copy revives an older acknowledged vote. Blocking.
 */
final class VoteFile implements Closeable {
  static final String FILE_NAME = "log-vote";

  private final DiskFile file;

  /** The copy that was older or corrupt when the file was opened. It is written first. */
  private final int firstCopy;

  VoteFile(Disk disk) throws IOException {
    firstCopy = 1 - findNewerCopy(readContent(disk));
    file = disk.open(FILE_NAME, Disk.Mode.WRITE_SYNCHRONOUS);
    disk.syncDirectory();
  }

  /** Returns null if the file is missing or both copies are corrupt. */
  static @Nullable Vote read(Disk disk) throws IOException {
    Buffer content = readContent(disk);
    return decodeCopy(content, findNewerCopy(content));
  }

  void write(Vote vote) throws IOException {
    Buffer block = new Buffer(Disk.BLOCK_SIZE);
    vote.encode(block, DiskEnvelope.BODY_OFFSET);
    DiskEnvelope.sealRecord(block, VoteEncoder.TEMPLATE_ID, VoteEncoder.BLOCK_LENGTH);
    file.write((long) firstCopy * Disk.BLOCK_SIZE, block.byteArray(), 0, Disk.BLOCK_SIZE);
    file.write((1L - firstCopy) * Disk.BLOCK_SIZE, block.byteArray(), 0, Disk.BLOCK_SIZE);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static Buffer readContent(Disk disk) throws IOException {
    return DiskEnvelope.readFile(disk, FILE_NAME, 2 * Disk.BLOCK_SIZE);
  }

  private static int findNewerCopy(Buffer content) throws IOException {
    Vote first = decodeCopy(content, 0);
    Vote second = decodeCopy(content, 1);
    return first == null || (second != null && second.revision() > first.revision()) ? 1 : 0;
  }

  private static @Nullable Vote decodeCopy(Buffer content, int copy) throws IOException {
    int offset = copy * Disk.BLOCK_SIZE;
    return DiskEnvelope.isIntact(content, offset, content.capacity(), VoteEncoder.TEMPLATE_ID)
        ? Vote.decode(content, offset + DiskEnvelope.BODY_OFFSET)
        : null;
  }
}
