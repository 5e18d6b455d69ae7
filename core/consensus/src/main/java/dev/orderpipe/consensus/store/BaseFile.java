package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.ExtentIndex.Extent;
import dev.orderpipe.consensus.store.codec.ExtentDecoder;
import dev.orderpipe.consensus.store.codec.ExtentEncoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of the file that states where the log begins, and where a restart begins to read it.
 *
 * @param resumePoint at or after {@code base}
 * @param skippedExtents those between the two, which a restart does not read
 */
record BaseFile(LogBase base, LogBase resumePoint, List<Extent> skippedExtents) {
  static final String FILE_NAME = "log-base";

  /** With more extents, the file is read as if it had no resume point. */
  private static final int MAX_READ_BYTES = 4 * Snapshot.MAX_STATE_BYTES;

  private static final String TEMPORARY_NAME = "log-base.tmp";
  private static final int EXTENT_BYTES = ExtentEncoder.BLOCK_LENGTH + LogPosition.ENCODED_BYTES;

  BaseFile(LogBase base) {
    this(base, base, List.of());
  }

  /** Returns null if the base is missing or corrupt. A corrupt resume point is ignored. */
  static @Nullable BaseFile read(Disk disk) throws IOException {
    Buffer buffer = DiskEnvelope.readFile(disk, FILE_NAME, MAX_READ_BYTES);
    LogBase base = LogBase.decode(buffer, 0);
    if (base == null) {
      return null;
    }
    int resumeOffset = getRecordEnd(buffer, 0);
    LogBase resumePoint = LogBase.decode(buffer, resumeOffset);
    if (resumePoint == null) {
      return new BaseFile(base);
    }
    int offset = getRecordEnd(buffer, resumeOffset);
    return DiskEnvelope.isIntact(buffer, offset, buffer.capacity(), ExtentDecoder.TEMPLATE_ID)
        ? new BaseFile(base, resumePoint, decodeExtents(buffer, offset))
        : new BaseFile(base);
  }

  /** Replaces the file atomically and durably. */
  void write(Disk disk) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    content.writeBytes(base.encode());
    if (resumePoint.snapshot().getIndex() > base.snapshot().getIndex()) {
      content.writeBytes(resumePoint.encode());
      content.writeBytes(encodeExtents());
    }
    disk.replaceFile(FILE_NAME, TEMPORARY_NAME, content.toByteArray());
  }

  private byte[] encodeExtents() {
    int bodyLength = skippedExtents.size() * EXTENT_BYTES;
    Buffer buffer = new Buffer(DiskEnvelope.BODY_OFFSET + bodyLength);
    ExtentEncoder encoder = new ExtentEncoder();
    int offset = DiskEnvelope.BODY_OFFSET;
    for (Extent extent : skippedExtents) {
      encoder.wrap(buffer, offset).endOffset(extent.endOffset()).lastIndex(extent.lastIndex());
      extent.start().encode(buffer, encoder.limit());
      offset += EXTENT_BYTES;
    }
    DiskEnvelope.sealRecord(buffer, ExtentEncoder.TEMPLATE_ID, bodyLength);
    return buffer.byteArray();
  }

  private static List<Extent> decodeExtents(Buffer buffer, int recordOffset) {
    List<Extent> extents = new ArrayList<>();
    ExtentDecoder decoder = new ExtentDecoder();
    int limit = getRecordEnd(buffer, recordOffset);
    for (int offset = recordOffset + DiskEnvelope.BODY_OFFSET;
        offset < limit;
        offset += EXTENT_BYTES) {
      decoder.wrap(buffer, offset, ExtentDecoder.BLOCK_LENGTH, ExtentDecoder.SCHEMA_VERSION);
      LogPosition start = LogPosition.decode(buffer, decoder.limit());
      extents.add(new Extent(start, decoder.endOffset(), decoder.lastIndex()));
    }
    return extents;
  }

  private static int getRecordEnd(Buffer buffer, int offset) {
    return offset + DiskEnvelope.BODY_OFFSET + DiskEnvelope.getBodyLength(buffer, offset);
  }
}
