package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.FrameHeaderDecoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Buffer;

/**
 * A reusable view of one disk write: a header, entries, and padding to a block boundary. The
 * header's checksum covers the last digest, and the hash chain covers the entries.
 */
final class Frame {
  static final int HEADER_BYTES = DiskEnvelope.BODY_OFFSET + FrameHeaderDecoder.BLOCK_LENGTH;

  private final FrameHeaderDecoder header = new FrameHeaderDecoder();
  private int offset;

  static int getLength(int entryBytes) {
    return Math.ceilDiv(HEADER_BYTES + entryBytes, Disk.BLOCK_SIZE) * Disk.BLOCK_SIZE;
  }

  int getLength() {
    return getLength(header.entryBytes());
  }

  Frame wrap(Buffer buffer, int offset) {
    this.offset = offset;
    header.wrap(
        buffer,
        offset + DiskEnvelope.BODY_OFFSET,
        FrameHeaderDecoder.BLOCK_LENGTH,
        FrameHeaderDecoder.SCHEMA_VERSION);
    return this;
  }

  FrameHeaderDecoder getHeader() {
    return header;
  }

  EntryCursor getEntries() {
    int entriesOffset = offset + HEADER_BYTES;
    return new EntryCursor(header.buffer(), entriesOffset, entriesOffset + header.entryBytes());
  }

  boolean hasIntactEntries() {
    long digest = header.previousDigest();
    for (EntryCursor entries = getEntries(); entries.hasEntry(); entries.advance()) {
      if (!entries.getEntry().isSuccessorOf(digest)) {
        return false;
      }
      digest = entries.getEntry().getDigest();
    }
    return digest == header.lastDigest();
  }

  LogPosition getStart() {
    return new LogPosition(
        header.segmentNumber(),
        header.segmentOffset(),
        header.frameNumber() - 1,
        header.previousChecksum(),
        header.previousIndex(),
        header.previousDigest());
  }

  LogPosition getEnd() {
    return new LogPosition(
        header.segmentNumber(),
        header.segmentOffset() + getLength(),
        header.frameNumber(),
        DiskEnvelope.getChecksum(header.buffer(), offset),
        header.lastIndex(),
        header.lastDigest());
  }

  boolean isSuccessorOf(LogPosition position) {
    return header.previousChecksum() == position.checksum()
        && header.frameNumber() > position.frameNumber();
  }
}
