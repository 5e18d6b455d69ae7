package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.store.LogRank;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;

/** The newest status that one member has published. Before the first, its phase is HANDSHAKE. */
public final class MemberStatus {
  private final Buffer buffer = new Buffer(StatusDecoder.BLOCK_LENGTH);
  private final StatusDecoder fields =
      new StatusDecoder().wrap(buffer, 0, StatusDecoder.BLOCK_LENGTH, StatusDecoder.SCHEMA_VERSION);
  private final int replicaIndex;

  MemberStatus(int replicaIndex) {
    this.replicaIndex = replicaIndex;
  }

  public int getReplicaIndex() {
    return replicaIndex;
  }

  public Buffer getBuffer() {
    return buffer;
  }

  public StatusDecoder getFields() {
    return fields;
  }

  public boolean isPublished() {
    return fields.statusNumber() > 0;
  }

  public long getIncarnation() {
    return fields.incarnations(replicaIndex);
  }

  public long getView() {
    return fields.view();
  }

  public long getLastIndex() {
    return fields.lastIndex();
  }

  public boolean isProven() {
    return fields.flags().proven();
  }

  public boolean isRestarted() {
    return fields.flags().restarted();
  }

  /** Returns whether the member has been stopped, paused or cut off since it was last active. */
  public boolean wasAbsent() {
    return isRestarted() || fields.flags().isolated();
  }

  public boolean isTrusted() {
    return fields.flags().trusted();
  }

  public boolean isWarmingUp() {
    return fields.flags().warmingUp();
  }

  public boolean isSlow() {
    return fields.flags().slow();
  }

  public boolean hasCompletedHandshake() {
    return fields.phase() != Phase.HANDSHAKE;
  }

  public boolean isVotingIn(long view) {
    return fields.view() == view && fields.phase() == Phase.VIEW_CHANGE;
  }

  public boolean isActiveIn(long view) {
    return fields.view() == view && fields.phase() == Phase.ACTIVE;
  }

  public boolean isSuspecting(long view) {
    return fields.view() == view && fields.flags().suspecting();
  }

  public boolean isReceivingFrom(int senderReplicaIndex) {
    return isReceivingFrom(fields, senderReplicaIndex);
  }

  static boolean isReceivingFrom(StatusDecoder status, int senderReplicaIndex) {
    return (status.responsiveReplicas() & (1 << senderReplicaIndex)) != 0;
  }

  public LogRank getRank() {
    return new LogRank(fields.logView(), fields.lastIndex());
  }

  /** Returns an upper bound of the log that the member has lost, or {@link LogRank#NONE}. */
  public LogRank getLostRank() {
    return new LogRank(fields.lostLogView(), fields.lostIndex());
  }

  @Override
  public String toString() {
    return NodeId.of(Role.SEQUENCER, replicaIndex).toString();
  }
}
