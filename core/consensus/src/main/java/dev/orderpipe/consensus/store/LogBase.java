package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.BaseDecoder;
import dev.orderpipe.consensus.store.codec.BaseEncoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * The content of the base file: the snapshot with which the log begins, and a position at or before
 * the entry that follows it.
 */
record LogBase(Snapshot snapshot, LogPosition start) {
  static final String FILE_NAME = "log-base";

  private static final String TEMPORARY_NAME = "log-base.tmp";
  private static final int SNAPSHOT_OFFSET = RecordFormat.BODY_OFFSET + BaseEncoder.BLOCK_LENGTH;

  /** Returns an empty log that begins after all segments on {@code disk}. */
  static LogBase createInitial(Disk disk) throws IOException {
    NavigableSet<Long> numbers = SegmentNames.listNumbers(disk);
    long segmentNumber = numbers.isEmpty() ? 1 : numbers.last() + 1;
    return new LogBase(Snapshot.createInitial(), LogPosition.createInitial(segmentNumber));
  }

  /** Returns null if the file is missing or corrupt. */
  static @Nullable LogBase read(Disk disk) throws IOException {
    Buffer buffer =
        RecordFormat.readFile(disk, FILE_NAME, Snapshot.MAX_STATE_BYTES + Disk.BLOCK_SIZE);
    if (!RecordFormat.isIntact(buffer, 0, buffer.capacity(), BaseDecoder.TEMPLATE_ID)) {
      return null;
    }
    BaseDecoder base =
        new BaseDecoder()
            .wrap(
                buffer,
                RecordFormat.BODY_OFFSET,
                BaseDecoder.BLOCK_LENGTH,
                BaseDecoder.SCHEMA_VERSION);
    int limit = RecordFormat.BODY_OFFSET + RecordFormat.getBodyLength(buffer, 0);
    return new LogBase(
        Snapshot.decode(Arrays.copyOfRange(buffer.byteArray(), SNAPSHOT_OFFSET, limit)),
        new LogPosition(
            base.segmentNumber(),
            base.segmentOffset(),
            base.frameNumber(),
            base.checksum(),
            base.index(),
            base.digest()));
  }

  /** Replaces the file atomically and durably. */
  void write(Disk disk) throws IOException {
    disk.replaceFile(FILE_NAME, TEMPORARY_NAME, encode());
  }

  private byte[] encode() {
    byte[] snapshotBytes = snapshot.encode();
    Buffer buffer = new Buffer(SNAPSHOT_OFFSET + snapshotBytes.length);
    new BaseEncoder()
        .wrap(buffer, RecordFormat.BODY_OFFSET)
        .segmentNumber(start.segmentNumber())
        .segmentOffset(start.segmentOffset())
        .frameNumber(start.frameNumber())
        .checksum(start.checksum())
        .index(start.index())
        .digest(start.digest());
    buffer.putBytes(SNAPSHOT_OFFSET, snapshotBytes, 0, snapshotBytes.length);
    RecordFormat.sealRecord(
        buffer, BaseEncoder.TEMPLATE_ID, buffer.capacity() - RecordFormat.BODY_OFFSET);
    return buffer.byteArray();
  }
}
