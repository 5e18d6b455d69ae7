package dev.orderpipe.consensus.transfer;

import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.BulkTransport;
import java.io.IOException;

/** Bulk requests to the other members. Thread-safe and blocking. */
public final class TransferClient {
  private final BulkTransport transport;

  public TransferClient(BulkTransport transport) {
    this.transport = transport;
  }

  public void pingMember(int replicaIndex) throws IOException {
    transport.exchange(NodeId.of(Role.SEQUENCER, replicaIndex), new byte[0]);
  }

  /** The result is valid until {@code response} is used again. */
  public Transfer fetchCommitted(int replicaIndex, TransferRequest request, BulkMessage response)
      throws IOException {
    transport.exchange(NodeId.of(Role.SEQUENCER, replicaIndex), request.encode(), response);
    byte tag = response.getArray()[response.getOffset()];
    response.trim(Byte.BYTES, 0);
    return tag == Transfer.ENTRIES_TAG
        ? Transfer.Entries.wrap(response)
        : new Transfer.Base(Snapshot.decode(response.toByteArray()));
  }
}
