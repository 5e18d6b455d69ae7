package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import org.jspecify.annotations.Nullable;

/** The local endpoint and its keys. */
record Identity(
    TransportSettings settings,
    NodeDirectory directory,
    int endpoint,
    long bootId,
    PeerKeys keys,
    ActiveVersion activeVersion) {
  static final short FORMAT_VERSION = 5;

  boolean isNode() {
    return Endpoints.isNode(endpoint);
  }

  /** Returns the number of gateways with the next IDs that share this client's datagrams. */
  int getExtraGatewayCount() {
    return keys.getKeyrings().size() - 1;
  }

  /** Returns the size of a table that is indexed by the endpoints of peers. */
  int getPeerCount() {
    return isNode() ? Endpoints.COUNT : Endpoints.FIRST_CLIENT;
  }

  void writeEnvelope(EnvelopeEncoder envelope, int destination, long counter) {
    envelope
        .formatVersion(FORMAT_VERSION)
        .version((short) activeVersion.getVersion())
        .keyId((short) 0)
        .keyIssue((short) 0)
        .clusterId(directory.getSiteId())
        .partition(settings.partition())
        .source(endpoint)
        .destination(destination)
        .slotTableVersion(directory.getVersion())
        .bootId(bootId)
        .counter(counter)
        .extraGatewayCount((short) 0);
  }

  /** Checks everything but the tag of a datagram or bulk message of {@code length} bytes. */
  @Nullable Rejection checkEnvelope(EnvelopeDecoder envelope, int length) {
    if (length < EnvelopeDecoder.BLOCK_LENGTH + SivCipher.TAG_BYTES) {
      return Rejection.MALFORMED;
    }
    if (envelope.formatVersion() != FORMAT_VERSION) {
      return Rejection.UNKNOWN_VERSION;
    }
    return isRecipientOf(envelope) ? null : Rejection.MISDIRECTED;
  }

  /** Checks the version of an authentic datagram, and adopts that of a node. */
  @Nullable Rejection acceptVersion(EnvelopeDecoder envelope) {
    boolean isFromNode = Endpoints.isNode(envelope.source());
    if (isNode() && envelope.version() > activeVersion.getSupported().max()) {
      if (isFromNode) {
        activeVersion.recordNewerNode(envelope.source(), envelope.version());
      }
      return Rejection.UNKNOWN_VERSION;
    }
    if (isFromNode) {
      activeVersion.followNode(envelope.version());
    }
    return null;
  }

  /** Returns whether {@code envelope} names this endpoint, and a source that may send to it. */
  private boolean isRecipientOf(EnvelopeDecoder envelope) {
    if (envelope.clusterId() != directory.getSiteId()
        || envelope.partition() != settings.partition()) {
      return false;
    }
    int source = envelope.source();
    int destination = envelope.destination();
    int extraCount = envelope.extraGatewayCount();
    if (!isNode()) {
      boolean isOwnRange =
          destination >= endpoint && destination + extraCount <= endpoint + getExtraGatewayCount();
      return Endpoints.isNode(source)
          && isOwnRange
          && (extraCount == 0 || extraCount == getExtraGatewayCount());
    }
    if (extraCount > 0
        && (source <= Endpoints.FIRST_CLIENT
            || Endpoints.toPrincipal(source + extraCount) > Limits.MAX_GATEWAY_ID)) {
      return false;
    }
    int group = Endpoints.ofGroup(NodeId.ALL.get(endpoint).role());
    return (Endpoints.isNode(source) || Endpoints.isClient(source))
        && (destination == endpoint || destination == group);
  }
}
