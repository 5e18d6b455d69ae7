package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.auth.Key;
import org.jspecify.annotations.Nullable;

/** One {@link DatagramTags} per key, which all streams in both directions share. */
final class PeerTags {
  private final Key key;
  private final DatagramTags ownKeyTags;

  /** By endpoint. */
  private final @Nullable DatagramTags[] clientTags;

  PeerTags(Environment environment, Identity identity) {
    key = identity.key();
    ownKeyTags =
        new DatagramTags(key, identity.isNode() ? new DatagramGmac(environment, key) : null);
    clientTags = new DatagramTags[identity.getPeerCount()];
  }

  /** Both directions between a node and a client use the client's key. */
  DatagramTags getTags(int peer) {
    if (!Endpoints.isClient(peer)) {
      return ownKeyTags;
    }
    DatagramTags tags = clientTags[peer];
    if (tags == null) {
      tags = new DatagramTags(key.deriveClientKey(Endpoints.toPrincipal(peer)), null);
      clientTags[peer] = tags;
    }
    return tags;
  }
}
