package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.auth.KeyHandover;
import dev.orderpipe.protocol.auth.KeyTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * A message about keys. Like a {@link SiteMessage}, it can cross between sites, and may be lost,
 * delayed or repeated.
 */
public sealed interface KeyMessage extends SlotMessage {
  /**
   * Makes the receiver fetch {@code generation} if it lacks that. A node or supervisor also adopts
   * {@code table}, and answers with a {@link Status}. An operator's offer only asks for that.
   */
  record Offer(long nonce, int generation, KeyTable table, boolean listsSupervisors)
      implements KeyMessage {}

  /**
   * Answers the offer with {@code nonce}.
   *
   * @param fingerprint that of the offered generation, or 0 if the sender lacks it
   * @param isStored whether the sender's key file has its keys and its table
   * @param outdatedPrincipal a client that has just used an old generation, or {@code NODES}
   */
  record Status(
      long nonce,
      int newestGeneration,
      long fingerprint,
      boolean isStored,
      int outdatedPrincipal,
      KeyTable table,
      Peers peers)
      implements KeyMessage {}

  /**
   * The other holders of the node key that a process knows.
   *
   * @param nodes those of the sender's partition, as of {@code slotTableVersion}
   * @param otherSiteId 0 without a second site
   */
  record Peers(
      long siteId,
      int slotTableVersion,
      List<InetSocketAddress> nodes,
      List<InetSocketAddress> supervisors,
      long otherSiteId,
      List<InetSocketAddress> otherNodes) {
    public static Peers createEmpty(long siteId) {
      return new Peers(siteId, 0, List.of(), List.of(), 0, List.of());
    }

    public Peers withoutSupervisors() {
      return new Peers(siteId, slotTableVersion, nodes, List.of(), otherSiteId, otherNodes);
    }

    public boolean hasHost(InetAddress host) {
      return Stream.of(nodes, supervisors, otherNodes)
          .flatMap(List::stream)
          .anyMatch(address -> address.getAddress().equals(host));
    }
  }

  record HandoverRequest(KeyHandover.Request request) implements KeyMessage {}

  record HandoverGrant(KeyHandover.Grant grant) implements KeyMessage {}

  /** Node to client: the key of this very datagram is revoked. */
  record Revoked() implements KeyMessage {}
}
