package dev.orderpipe.consensus;

import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.store.LogRank;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;

/** The newest status that one member has published. Before the first, its phase is HANDSHAKE. */
final class MemberStatus {
  private final Buffer buffer = new Buffer(StatusDecoder.BLOCK_LENGTH);
  private final StatusDecoder fields =
      new StatusDecoder().wrap(buffer, 0, StatusDecoder.BLOCK_LENGTH, StatusDecoder.SCHEMA_VERSION);
  private final int slot;

  MemberStatus(int slot) {
    this.slot = slot;
  }

  int getSlot() {
    return slot;
  }

  Buffer getBuffer() {
    return buffer;
  }

  StatusDecoder getFields() {
    return fields;
  }

  boolean isPublished() {
    return fields.statusNumber() > 0;
  }

  long getIncarnation() {
    return fields.incarnations(slot);
  }

  long getView() {
    return fields.view();
  }

  long getLastIndex() {
    return fields.lastIndex();
  }

  boolean isProven() {
    return fields.flags().proven();
  }

  boolean isRestarted() {
    return fields.flags().restarted();
  }

  /** Returns whether the member has been stopped, paused or cut off since it was last active. */
  boolean wasAbsent() {
    return isRestarted() || fields.flags().isolated();
  }

  boolean isTrusted() {
    return fields.flags().trusted();
  }

  boolean isWarmingUp() {
    return fields.flags().warmingUp();
  }

  boolean isSlow() {
    return fields.flags().slow();
  }

  boolean hasCompletedHandshake() {
    return fields.phase() != Phase.HANDSHAKE;
  }

  boolean isVotingIn(long view) {
    return fields.view() == view && fields.phase() == Phase.VIEW_CHANGE;
  }

  boolean isActiveIn(long view) {
    return fields.view() == view && fields.phase() == Phase.ACTIVE;
  }

  boolean isSuspecting(long view) {
    return fields.view() == view && fields.flags().suspecting();
  }

  boolean isReceivingFrom(int senderSlot) {
    return isReceivingFrom(fields, senderSlot);
  }

  static boolean isReceivingFrom(StatusDecoder status, int senderSlot) {
    return (status.responsiveSlots() & (1 << senderSlot)) != 0;
  }

  LogRank getRank() {
    return new LogRank(fields.logView(), fields.lastIndex());
  }

  /** Returns an upper bound of the log that the member has lost, or {@link LogRank#NONE}. */
  LogRank getLostRank() {
    return new LogRank(fields.lostLogView(), fields.lostIndex());
  }

  @Override
  public String toString() {
    return NodeId.of(Role.SEQUENCER, slot).toString();
  }
}
