package dev.orderpipe.recorder.store;

import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.feed.format.CorruptBlockException;
import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** A cursor over the blocks of a record file. Blocking; it changes nothing. */
public final class AuditFileReader implements Closeable {
  /** Files are rarely cached, and one read per block is too slow for a subscriber to catch up. */
  private static final int READ_AHEAD_BYTES = 320 << 10;

  private final BulkMessage window;
  private final String name;
  private final DiskFile file;
  private long position;
  private long windowPosition;

  public AuditFileReader(Disk disk, String name) throws IOException {
    this(disk, name, new BulkMessage());
  }

  /** Reads ahead into {@code window}, which the caller may reuse after {@link #close}. */
  public AuditFileReader(Disk disk, String name, BulkMessage window) throws IOException {
    this.name = name;
    this.window = window;
    window.clear();
    try {
      file = disk.open(name, Disk.Mode.READ);
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      throw new UnreadableAuditFileException(name, e);
    }
  }

  /** Returns whether {@code failure} means that a file is corrupt, missing or unreadable. */
  public static boolean indicatesDamage(IOException failure) {
    return failure instanceof CorruptBlockException
        || failure instanceof NoSuchFileException
        || failure instanceof UnreadableAuditFileException;
  }

  /** Returns null if the first block is not intact. Reads every block only without a footer. */
  public @Nullable AuditFile describeFile() throws IOException {
    AuditFile complete = describeCompleteFile();
    return complete != null ? complete : scanBlocks(Long.MAX_VALUE);
  }

  /** Returns null unless the first header and the footer are intact. */
  @Nullable AuditFile describeCompleteFile() throws IOException {
    long footerPosition = file.getLength() - AuditBlocks.HEADER_BYTES;
    try {
      AuditFile start = AuditFile.createEmpty(name, readHeader(0));
      RecordBlockHeaderDecoder footer = readHeader(footerPosition);
      return footer.bodyBytes() == 0 ? start.withEnd(footer, footerPosition) : null;
    } catch (CorruptBlockException _) {
      return null;
    }
  }

  /** Describes the leading intact blocks through entry {@code maxIndex}, or returns null. */
  @Nullable AuditFile scanBlocks(long maxIndex) throws IOException {
    BulkMessage block = new BulkMessage();
    AuditFile result = null;
    position = 0;
    try {
      for (var header = readBlock(block);
          header.lastIndex() <= maxIndex;
          header = readBlock(block)) {
        result =
            (result == null ? AuditFile.createEmpty(name, header) : result)
                .withEnd(header, position);
        block.clear();
      }
      return result;
    } catch (CorruptBlockException _) {
      return result;
    }
  }

  public long getPosition() {
    return position;
  }

  void setPosition(long blockPosition) {
    position = blockPosition;
  }

  /** Removes the blocks before the current position from the page cache. */
  void evictReadBlocks() {
    file.evictFromCache(position);
  }

  /** Returns the header of the next block, without moving. */
  public RecordBlockHeaderDecoder peekHeader() throws IOException {
    return readHeader(position);
  }

  /**
   * Moves to the block with {@code sequence}, searching from the block at {@code startPosition}.
   */
  public void seek(long sequence, long startPosition) throws IOException {
    position = startPosition;
    for (var header = readHeader(position);
        header.lastSequence() < sequence;
        header = readHeader(position)) {
      position += AuditBlocks.HEADER_BYTES + header.bodyBytes();
    }
  }

  /**
   * Appends the next block to {@code target}, and returns its header.
   *
   * @throws CorruptBlockException if it is not intact; {@code target} may then end with a part of
   *     it
   */
  public RecordBlockHeaderDecoder readBlock(BulkMessage target) throws IOException {
    int headerOffset = loadWindow(AuditBlocks.HEADER_BYTES);
    int bodyBytes = AuditBlocks.decodeHeader(window.getArray(), headerOffset).bodyBytes();
    if (bodyBytes == 0) {
      throw new CorruptBlockException(
          name + " has a footer instead of a block at byte " + position);
    }
    int length = AuditBlocks.HEADER_BYTES + bodyBytes;
    int windowOffset = loadWindow(length);
    int offset = target.claim(length);
    System.arraycopy(window.getArray(), windowOffset, target.getArray(), offset, length);
    RecordBlockHeaderDecoder header = AuditBlocks.decodeHeader(target.getArray(), offset);
    AuditBlocks.verifyBody(header);
    position += length;
    return header;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Returns the offset in the window of the {@code length} bytes at the current position. */
  private int loadWindow(int length) throws IOException {
    if (position < windowPosition || position + length > windowPosition + window.getLength()) {
      int windowBytes =
          Math.max(length, Math.clamp(file.getLength() - position, 0, READ_AHEAD_BYTES));
      window.clear();
      window.claim(windowBytes);
      windowPosition = Long.MAX_VALUE;
      try {
        readBytes(position, window.getArray(), 0, windowBytes);
      } catch (UnreadableAuditFileException _) {
        // The unreadable sector may belong to a later block.
        window.trim(0, windowBytes - length);
        readBytes(position, window.getArray(), 0, length);
      }
      windowPosition = position;
    }
    return (int) (position - windowPosition);
  }

  private RecordBlockHeaderDecoder readHeader(long headerPosition) throws IOException {
    byte[] header = new byte[AuditBlocks.HEADER_BYTES];
    readBytes(headerPosition, header, 0, header.length);
    return AuditBlocks.decodeHeader(header, 0);
  }

  private void readBytes(long start, byte[] target, int offset, int length) throws IOException {
    try {
      file.read(start, target, offset, length);
    } catch (EOFException _) {
      throw new CorruptBlockException(name + " ends within the block at byte " + start);
    } catch (IOException e) {
      throw new UnreadableAuditFileException(name, e);
    }
  }
}
