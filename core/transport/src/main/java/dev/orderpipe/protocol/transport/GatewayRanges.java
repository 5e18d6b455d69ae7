package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive gateways of one process share datagrams, under a key that is derived from all of
 * their keys. A node learns from such a datagram that it may answer in the same way.
 */
final class GatewayRanges {
  record Range(int firstEndpoint, int extraCount, PacketCipher cipher) {}

  private final Identity identity;
  private final Primitives primitives;

  // By endpoint.
  private final @Nullable Key[] keyShares;
  private final @Nullable Range[] ranges;
  private final @Nullable InetSocketAddress[] addresses;

  /** The latest derived range, which no authentic datagram may have used. */
  private @Nullable Range candidate;

  /** At a client: one bit for each node that has addressed a single gateway of the range. */
  private int uninformedNodes;

  GatewayRanges(Identity identity, Primitives primitives) {
    this.primitives = primitives;
    this.identity = identity;
    int endpointCount = identity.isNode() ? Endpoints.COUNT : 0;
    keyShares = new Key[endpointCount];
    ranges = new Range[endpointCount];
    addresses = new InetSocketAddress[endpointCount];
  }

  Range getRange(int firstEndpoint, int extraCount) {
    Range known = identity.isNode() ? ranges[firstEndpoint] : null;
    if (known != null && known.firstEndpoint == firstEndpoint && known.extraCount == extraCount) {
      return known;
    }
    if (candidate == null
        || candidate.firstEndpoint != firstEndpoint
        || candidate.extraCount != extraCount) {
      List<Key> shares =
          IntStream.rangeClosed(firstEndpoint, firstEndpoint + extraCount)
              .mapToObj(this::getKeyShare)
              .toList();
      candidate =
          new Range(
              firstEndpoint, extraCount, new PacketCipher(primitives, Key.combine(shares), null));
    }
    return candidate;
  }

  /** Returns the range of a client, or null if it has one key. */
  @Nullable Range findOwnRange() {
    int extraCount = identity.extraKeys().size();
    return extraCount == 0 ? null : getRange(identity.endpoint(), extraCount);
  }

  /** Returns the range in which the client at {@code address} last sent as {@code endpoint}. */
  @Nullable Range findRange(int endpoint, InetSocketAddress address) {
    return address.equals(addresses[endpoint]) ? ranges[endpoint] : null;
  }

  /** Takes an authentic datagram. */
  void recordDatagram(EnvelopeDecoder envelope, InetSocketAddress address) {
    int source = envelope.source();
    int extraCount = envelope.extraGatewayCount();
    if (Endpoints.isClient(source)) {
      Range range = extraCount == 0 ? null : getRange(source, extraCount);
      Arrays.fill(ranges, source, source + extraCount + 1, range);
      Arrays.fill(addresses, source, source + extraCount + 1, address);
    } else if (extraCount < identity.extraKeys().size()) {
      uninformedNodes |= 1 << source;
    }
  }

  /** Removes and returns the endpoint of a node that does not know this client's range, or -1. */
  int pollUninformedNode() {
    int node = uninformedNodes == 0 ? -1 : Integer.numberOfTrailingZeros(uninformedNodes);
    uninformedNodes &= uninformedNodes - 1;
    return node;
  }

  private Key getKeyShare(int endpoint) {
    Key share = identity.isNode() ? keyShares[endpoint] : null;
    if (share == null) {
      share = identity.getClientKey(endpoint).deriveKey("range share");
      if (identity.isNode()) {
        keyShares[endpoint] = share;
      }
    }
    return share;
  }
}
