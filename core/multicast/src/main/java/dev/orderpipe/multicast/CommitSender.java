package dev.orderpipe.multicast;

import dev.orderpipe.io.Agent;
import dev.orderpipe.multicast.codec.CommitEncoder;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Arrays;

/**
 * Tells the reply replicas that entries which a sequencer emitted speculatively are committed. The
 * replica whose source this sequencer is gets each commit at once, and the others deferred.
 * Heartbeats repeat the last one.
 */
public final class CommitSender implements Agent {
  /** One write commits several entries in a burst, and the first must not wait for the last. */
  private static final int MAX_DIGESTS = 8;

  private final CommitEncoder encoder = new CommitEncoder();
  private final CopySchedule[] schedules = new CopySchedule[NodeId.GROUP_SIZE];
  private final Transport transport;
  private long commitIndex;

  /** By index modulo the length. The newest {@code digestCount} are of consecutive entries. */
  private final long[] digests = new long[MAX_DIGESTS];

  private int digestCount;
  private boolean hasChanged;

  public CommitSender(Transport transport) {
    this.transport = transport;
    Arrays.setAll(schedules, _ -> new CopySchedule());
  }

  public void recordCommit(long index, long digest) {
    digestCount =
        hasChanged && index == commitIndex + 1 ? Math.min(digestCount + 1, MAX_DIGESTS) : 1;
    commitIndex = index;
    digests[Math.floorMod(index, MAX_DIGESTS)] = digest;
    hasChanged = true;
  }

  @Override
  public int doWork(long nowNs) {
    int sendCount = 0;
    for (int replicaIndex = 0;
        commitIndex > 0 && replicaIndex < NodeId.GROUP_SIZE;
        replicaIndex++) {
      NodeId receiver = NodeId.of(Role.REPLY, replicaIndex);
      if (hasChanged) {
        boolean isSource =
            CopyMode.select(transport, transport.getNode(), receiver) == CopyMode.IMMEDIATE;
        schedules[replicaIndex].recordChange(isSource ? 0 : LinkSender.MAX_DEFERRAL_NS, nowNs);
      }
      if (nowNs >= schedules[replicaIndex].getDeadlineNs()) {
        sendCommit(transport.getOutbox(receiver));
        schedules[replicaIndex].recordSend(nowNs);
        sendCount++;
      }
    }
    hasChanged = false;
    return sendCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int replicaIndex = 0;
        commitIndex > 0 && replicaIndex < NodeId.GROUP_SIZE;
        replicaIndex++) {
      deadlineNs = Math.min(deadlineNs, schedules[replicaIndex].getDeadlineNs());
    }
    return deadlineNs;
  }

  private void sendCommit(Outbox outbox) {
    int length = CommitEncoder.BLOCK_LENGTH + (digestCount - 1) * Long.BYTES;
    encoder
        .wrap(outbox.getBuffer(), outbox.claim(MessageType.COMMIT, length))
        .commitIndex(commitIndex)
        .commitDigest(digests[Math.floorMod(commitIndex, MAX_DIGESTS)]);
    for (int age = 1; age < digestCount; age++) {
      outbox
          .getBuffer()
          .putLong(
              encoder.limit() + (age - 1) * Long.BYTES,
              digests[Math.floorMod(commitIndex - age, MAX_DIGESTS)]);
    }
  }
}
