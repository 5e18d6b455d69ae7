package dev.orderpipe.multicast;

import dev.orderpipe.multicast.codec.BatchDecoder;
import dev.orderpipe.multicast.codec.BatchEncoder;

/**
 * The log entry from which a batch was computed, and the last entry up to it that was committed
 * when the sequencer emitted it. Each stage copies this from its input to its output. It is reused.
 */
public final class BatchOrigin {
  private long logDigest;
  private long commitIndex;
  private long commitDigest;

  public BatchOrigin set(long logDigest, long commitIndex, long commitDigest) {
    this.logDigest = logDigest;
    this.commitIndex = commitIndex;
    this.commitDigest = commitDigest;
    return this;
  }

  public long getLogDigest() {
    return logDigest;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  long getCommitDigest() {
    return commitDigest;
  }

  BatchOrigin decode(BatchDecoder header) {
    return set(header.logDigest(), header.commitIndex(), header.commitDigest());
  }

  void encode(BatchEncoder header) {
    header.logDigest(logDigest).commitIndex(commitIndex).commitDigest(commitDigest);
  }
}
