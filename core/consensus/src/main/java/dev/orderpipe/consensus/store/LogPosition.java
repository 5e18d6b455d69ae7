package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.BaseDecoder;
import dev.orderpipe.consensus.store.codec.BaseEncoder;
import dev.orderpipe.protocol.Buffer;

/**
 * A boundary between two frames. The next frame starts at {@code segmentOffset}, or at the start of
 * the next segment. The other fields describe the preceding frame and its last entry.
 */
record LogPosition(
    long segmentNumber,
    int segmentOffset,
    long frameNumber,
    long checksum,
    long index,
    long digest) {
  static final int ENCODED_BYTES = BaseEncoder.BLOCK_LENGTH;

  static LogPosition createInitial(long segmentNumber) {
    return new LogPosition(segmentNumber, 0, 0, 0, 0, 0);
  }

  static LogPosition decode(Buffer buffer, int offset) {
    BaseDecoder fields =
        new BaseDecoder().wrap(buffer, offset, ENCODED_BYTES, BaseDecoder.SCHEMA_VERSION);
    return new LogPosition(
        fields.segmentNumber(),
        fields.segmentOffset(),
        fields.frameNumber(),
        fields.checksum(),
        fields.index(),
        fields.digest());
  }

  void encode(Buffer buffer, int offset) {
    new BaseEncoder()
        .wrap(buffer, offset)
        .segmentNumber(segmentNumber)
        .segmentOffset(segmentOffset)
        .frameNumber(frameNumber)
        .checksum(checksum)
        .index(index)
        .digest(digest);
  }

  /**
   * Returns this position as the start of a log that continues {@code snapshot}. The change takes a
   * frame number, so that the proof record distinguishes it from the disk's previous state.
   */
  LogPosition restartAfter(Snapshot snapshot, long newFrameNumber) {
    return new LogPosition(
        segmentNumber,
        segmentOffset,
        newFrameNumber,
        checksum,
        snapshot.getIndex(),
        snapshot.getDigest());
  }
}
