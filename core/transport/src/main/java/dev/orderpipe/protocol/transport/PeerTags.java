package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Sha256;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import org.jspecify.annotations.Nullable;

/** One {@link DatagramTags} per key, which all streams in both directions share. */
final class PeerTags {
  private final Identity identity;
  private final Sha256 sha256;
  private final GatewayRanges ranges;
  private final DatagramTags ownKeyTags;

  /** By endpoint. */
  private final @Nullable DatagramTags[] clientTags;

  PeerTags(Environment environment, Identity identity) {
    this.identity = identity;
    sha256 = environment.createSha256();
    ranges = new GatewayRanges(identity, sha256);
    Key key = identity.key();
    ownKeyTags =
        new DatagramTags(
            sha256, key, identity.isNode() ? new DatagramGmac(environment, key) : null);
    clientTags =
        new DatagramTags
            [identity.extraKeys().isEmpty() ? identity.getPeerCount() : Endpoints.COUNT];
  }

  GatewayRanges getRanges() {
    return ranges;
  }

  /** Returns the tags for a received envelope that {@link Identity#checkEnvelope} accepted. */
  DatagramTags selectTags(EnvelopeDecoder envelope) {
    int endpoint = identity.extraKeys().isEmpty() ? envelope.source() : envelope.destination();
    return envelope.extraGatewayCount() == 0
        ? getTags(endpoint)
        : ranges.getRange(endpoint, envelope.extraGatewayCount()).tags();
  }

  /** Both directions between a node and a client use the client's key. */
  DatagramTags getTags(int peer) {
    if (!Endpoints.isClient(peer)) {
      return ownKeyTags;
    }
    DatagramTags tags = clientTags[peer];
    if (tags == null) {
      tags = new DatagramTags(sha256, identity.getClientKey(peer), null);
      clientTags[peer] = tags;
    }
    return tags;
  }
}
