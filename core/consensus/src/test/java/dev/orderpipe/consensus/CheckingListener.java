package dev.orderpipe.consensus;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import java.util.Arrays;

/** A state machine that verifies the log's contract, and saves snapshots and trims regularly. */
final class CheckingListener implements LogListener {
  private final ReplicatedLog log;
  private final CommitHistory history;
  private final int snapshotInterval;
  private long lastIndex;
  private long lastDigest;

  CheckingListener(ReplicatedLog log, CommitHistory history, int snapshotInterval) {
    this.log = log;
    this.history = history;
    this.snapshotInterval = snapshotInterval;
  }

  @Override
  public void onEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    check(index == lastIndex + 1, "entries are delivered in order", index, lastIndex);
    lastIndex = index;
    lastDigest = BatchDigest.chain(lastDigest, index, 0, view, payload, offset, length);
    check(digest == lastDigest, "the payload matches the digest");
    history.recordDelivery(index, digest);
    if (index % snapshotInterval == 0) {
      log.saveSnapshot(encodeState());
      log.trim(index - snapshotInterval);
    }
  }

  @Override
  public void restoreSnapshot(long index, long digest, byte[] state) {
    check(index > lastIndex, "a snapshot advances the state", index, lastIndex);
    lastIndex = index;
    lastDigest = history.getDigest(index);
    check(digest == lastDigest && Arrays.equals(state, encodeState()), "the snapshot is intact");
  }

  @Override
  public void onLeadershipGained(long view) {
    check(lastIndex == log.getLastIndex(), "a new leader has delivered its whole log");
    history.recordLeadership(view);
  }

  @Override
  public void onLeadershipLost() {
    check(!log.canAppend(), "a former leader cannot append");
  }

  private byte[] encodeState() {
    Buffer state = new Buffer(Long.BYTES);
    state.putLong(0, ~lastDigest);
    return state.byteArray();
  }
}
