package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import java.net.InetSocketAddress;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive gateways of one process share datagrams, under a key that is derived from all of
 * their keys. A node learns from such a datagram that it may answer in the same way.
 */
final class GatewayRanges {
  record Range(int firstEndpoint, int extraCount) {
    boolean matches(int otherEndpoint, int otherCount) {
      return firstEndpoint == otherEndpoint && extraCount == otherCount;
    }
  }

  private final Identity identity;

  // By endpoint.
  private final @Nullable Range[] ranges;
  private final @Nullable InetSocketAddress[] addresses;

  GatewayRanges(Identity identity) {
    this.identity = identity;
    int endpointCount = identity.isNode() ? Endpoints.COUNT : 0;
    ranges = new Range[endpointCount];
    addresses = new InetSocketAddress[endpointCount];
  }

  /** Returns the range of an authentic datagram from a client, or null if it has one key. */
  @Nullable Range findRange(EnvelopeDecoder envelope) {
    int extraCount = envelope.extraGatewayCount();
    if (extraCount == 0) {
      return null;
    }
    Range known = ranges[envelope.source()];
    return known != null && known.matches(envelope.source(), extraCount)
        ? known
        : new Range(envelope.source(), extraCount);
  }

  /** Returns the range of a client, or null if it has one key. */
  @Nullable Range findOwnRange() {
    int extraCount = identity.getExtraGatewayCount();
    return extraCount == 0 ? null : new Range(identity.endpoint(), extraCount);
  }

  /**
   * Returns the range in which the client at {@code address} last sent as {@code endpoint}. A range
   * with the revoked predecessor of a gateway's key must not read that gateway's messages.
   */
  @Nullable Range findRange(int endpoint, InetSocketAddress address) {
    return address.equals(addresses[endpoint])
            && identity.keys().selectIssue(Endpoints.toPrincipal(endpoint)) == 0
        ? ranges[endpoint]
        : null;
  }

  /** Takes an authentic datagram from a client. */
  void recordDatagram(EnvelopeDecoder envelope, InetSocketAddress address) {
    int end = envelope.source() + envelope.extraGatewayCount() + 1;
    Arrays.fill(ranges, envelope.source(), end, findRange(envelope));
    Arrays.fill(addresses, envelope.source(), end, address);
  }
}
