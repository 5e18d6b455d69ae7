package dev.orderpipe.consensus.store;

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
  static LogPosition createInitial(long segmentNumber) {
    return new LogPosition(segmentNumber, 0, 0, 0, 0, 0);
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
