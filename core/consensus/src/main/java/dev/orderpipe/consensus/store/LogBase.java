package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.BaseDecoder;
import dev.orderpipe.consensus.store.codec.BaseEncoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Buffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** A snapshot, and a position at or before the entry that follows it. */
record LogBase(Snapshot snapshot, LogPosition start) {
  private static final int SNAPSHOT_OFFSET = DiskEnvelope.BODY_OFFSET + LogPosition.ENCODED_BYTES;

  /** Returns an empty log that begins after all segments on {@code disk}. */
  static LogBase createInitial(Disk disk) throws IOException {
    NavigableSet<Long> numbers = SegmentNames.listNumbers(disk);
    long segmentNumber = numbers.isEmpty() ? 1 : numbers.last() + 1;
    return new LogBase(Snapshot.createInitial(), LogPosition.createInitial(segmentNumber));
  }

  /** Returns null if there is no intact record at {@code offset}. */
  static @Nullable LogBase decode(Buffer buffer, int offset) throws IOException {
    if (!DiskEnvelope.isIntact(buffer, offset, buffer.capacity(), BaseDecoder.TEMPLATE_ID)) {
      return null;
    }
    int bodyOffset = offset + DiskEnvelope.BODY_OFFSET;
    int limit = bodyOffset + DiskEnvelope.getBodyLength(buffer, offset);
    return new LogBase(
        Snapshot.decode(Arrays.copyOfRange(buffer.byteArray(), offset + SNAPSHOT_OFFSET, limit)),
        LogPosition.decode(buffer, bodyOffset));
  }

  byte[] encode() {
    byte[] snapshotBytes = snapshot.encode();
    Buffer buffer = new Buffer(SNAPSHOT_OFFSET + snapshotBytes.length);
    start.encode(buffer, DiskEnvelope.BODY_OFFSET);
    buffer.putBytes(SNAPSHOT_OFFSET, snapshotBytes, 0, snapshotBytes.length);
    DiskEnvelope.sealRecord(
        buffer, BaseEncoder.TEMPLATE_ID, buffer.capacity() - DiskEnvelope.BODY_OFFSET);
    return buffer.byteArray();
  }
}
