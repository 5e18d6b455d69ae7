package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import org.jspecify.annotations.Nullable;

/** One {@link PacketCipher} per key, which all streams in both directions share. */
final class PeerCiphers {
  private final Identity identity;
  private final Primitives primitives;
  private final GatewayRanges ranges;
  private final PacketCipher ownCipher;

  /** By endpoint. */
  private final @Nullable PacketCipher[] clientCiphers;

  PeerCiphers(Environment environment, Identity identity) {
    this.identity = identity;
    primitives = Primitives.create(environment);
    ranges = new GatewayRanges(identity, primitives);
    Key key = identity.key();
    ownCipher =
        new PacketCipher(
            primitives, key, identity.isNode() ? new DatagramGmac(environment, key) : null);
    clientCiphers =
        new PacketCipher
            [identity.extraKeys().isEmpty() ? identity.getPeerCount() : Endpoints.COUNT];
  }

  GatewayRanges getRanges() {
    return ranges;
  }

  /** Returns the cipher for a received envelope that {@link Identity#checkEnvelope} accepted. */
  PacketCipher selectCipher(EnvelopeDecoder envelope) {
    int endpoint = identity.extraKeys().isEmpty() ? envelope.source() : envelope.destination();
    return envelope.extraGatewayCount() == 0
        ? getCipher(endpoint)
        : ranges.getRange(endpoint, envelope.extraGatewayCount()).cipher();
  }

  /** Both directions between a node and a client use the client's key. */
  PacketCipher getCipher(int peer) {
    if (!Endpoints.isClient(peer)) {
      return ownCipher;
    }
    PacketCipher cipher = clientCiphers[peer];
    if (cipher == null) {
      cipher = new PacketCipher(primitives, identity.getClientKey(peer), null);
      clientCiphers[peer] = cipher;
    }
    return cipher;
  }
}
