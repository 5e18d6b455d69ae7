package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.codec.RecoveryRequestEncoder;
import dev.orderpipe.consensus.codec.RecoveryResponseEncoder;
import dev.orderpipe.consensus.codec.RepairEndEncoder;
import dev.orderpipe.consensus.codec.RepairRequestEncoder;
import dev.orderpipe.consensus.codec.ReplicateEncoder;
import dev.orderpipe.consensus.codec.StatusEncoder;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.witness.WitnessRequestEncoder;

/** Encodes the datagram messages to the other members. */
public final class Messenger {
  private final ReplicateEncoder replicate = new ReplicateEncoder();
  private final RepairRequestEncoder repairRequest = new RepairRequestEncoder();
  private final RepairEndEncoder repairEnd = new RepairEndEncoder();
  private final Transport transport;
  private final Outbox groupOutbox;

  Messenger(Transport transport) {
    this.transport = transport;
    groupOutbox = transport.getGroupOutbox(Role.SEQUENCER);
  }

  void appendStatus(Outbox outbox, Buffer status) {
    outbox.append(MessageType.LOG_STATUS, status, 0, StatusEncoder.BLOCK_LENGTH);
  }

  void appendEntry(Outbox outbox, long view, Entry entry, boolean avoidsFragmentation) {
    int length = ReplicateEncoder.BLOCK_LENGTH + entry.getLength();
    if (avoidsFragmentation) {
      outbox.avoidFragmentation(length);
    }
    int offset = outbox.claim(MessageType.LOG_REPLICATE, length);
    replicate.wrap(outbox.getBuffer(), offset).view(view);
    entry.copyTo(outbox.getBuffer(), offset + ReplicateEncoder.BLOCK_LENGTH);
  }

  public void sendEntry(int replicaIndex, long view, Entry entry) {
    appendEntry(getOutbox(replicaIndex), view, entry, /* avoidsFragmentation= */ true);
  }

  public void sendRepairRequest(int replicaIndex, long view, long firstIndex, long lastIndex) {
    Outbox outbox = getOutbox(replicaIndex);
    int offset = outbox.claim(MessageType.LOG_REPAIR_REQUEST, RepairRequestEncoder.BLOCK_LENGTH);
    repairRequest
        .wrap(outbox.getBuffer(), offset)
        .view(view)
        .firstIndex(firstIndex)
        .lastIndex(lastIndex);
  }

  public void sendRepairEnd(int replicaIndex, long view, long firstIndex, int entryCount) {
    Outbox outbox = getOutbox(replicaIndex);
    int offset = outbox.claim(MessageType.LOG_REPAIR_END, RepairEndEncoder.BLOCK_LENGTH);
    repairEnd
        .wrap(outbox.getBuffer(), offset)
        .view(view)
        .firstIndex(firstIndex)
        .entryCount(entryCount);
  }

  public void broadcastRecoveryRequest(long nonce) {
    int offset =
        groupOutbox.claim(MessageType.LOG_RECOVERY_REQUEST, RecoveryRequestEncoder.BLOCK_LENGTH);
    new RecoveryRequestEncoder().wrap(groupOutbox.getBuffer(), offset).nonce(nonce);
  }

  public void broadcastWitnessRequest(long nonce) {
    for (Role stage : Role.STAGES) {
      claimWitnessRequest(transport.getGroupOutbox(stage), nonce)
          .staleToken(0)
          .commitIndex(0)
          .commitDigest(0);
    }
  }

  public void sendWitnessConfirmation(
      NodeId replica, long staleToken, long commitIndex, long commitDigest) {
    claimWitnessRequest(transport.getOutbox(replica), /* nonce= */ 0)
        .staleToken(staleToken)
        .commitIndex(commitIndex)
        .commitDigest(commitDigest);
  }

  public void sendRecoveryResponse(int replicaIndex, long nonce, long knownIncarnation) {
    Outbox outbox = getOutbox(replicaIndex);
    int offset =
        outbox.claim(MessageType.LOG_RECOVERY_RESPONSE, RecoveryResponseEncoder.BLOCK_LENGTH);
    new RecoveryResponseEncoder()
        .wrap(outbox.getBuffer(), offset)
        .nonce(nonce)
        .knownIncarnation(knownIncarnation);
  }

  private static WitnessRequestEncoder claimWitnessRequest(Outbox outbox, long nonce) {
    int offset = outbox.claim(MessageType.WITNESS_REQUEST, WitnessRequestEncoder.BLOCK_LENGTH);
    return new WitnessRequestEncoder().wrap(outbox.getBuffer(), offset).nonce(nonce);
  }

  private Outbox getOutbox(int replicaIndex) {
    return transport.getOutbox(NodeId.of(Role.SEQUENCER, replicaIndex));
  }
}
