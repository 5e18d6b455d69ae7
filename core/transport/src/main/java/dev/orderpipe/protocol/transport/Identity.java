package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import org.jspecify.annotations.Nullable;

/**
 * The local endpoint and its credentials.
 *
 * @param key the node key on a node, otherwise the client's own key
 */
record Identity(
    TransportSettings settings, NodeDirectory directory, int endpoint, long bootId, Key key) {
  static final short FORMAT_VERSION = 3;

  boolean isNode() {
    return Endpoints.isNode(endpoint);
  }

  /** Returns the size of a table that is indexed by the endpoints of peers. */
  int getPeerCount() {
    return isNode() ? Endpoints.COUNT : Endpoints.FIRST_CLIENT;
  }

  void writeEnvelope(EnvelopeEncoder envelope, int destination, long counter) {
    envelope
        .formatVersion(FORMAT_VERSION)
        .clusterId(settings.clusterId())
        .partition(settings.partition())
        .source(endpoint)
        .destination(destination)
        .slotTableVersion(directory.getVersion())
        .bootId(bootId)
        .counter(counter);
  }

  /** Checks everything but the tag of a datagram or bulk message of {@code length} bytes. */
  @Nullable Rejection checkEnvelope(EnvelopeDecoder envelope, int length) {
    if (length < EnvelopeDecoder.BLOCK_LENGTH + Authenticator.TAG_BYTES) {
      return Rejection.MALFORMED;
    }
    if (envelope.formatVersion() != FORMAT_VERSION) {
      return Rejection.UNKNOWN_VERSION;
    }
    return isRecipientOf(envelope) ? null : Rejection.MISDIRECTED;
  }

  /** Returns whether {@code envelope} names this endpoint, and a source that may send to it. */
  private boolean isRecipientOf(EnvelopeDecoder envelope) {
    if (envelope.clusterId() != settings.clusterId()
        || envelope.partition() != settings.partition()) {
      return false;
    }
    int source = envelope.source();
    int destination = envelope.destination();
    if (!isNode()) {
      return Endpoints.isNode(source) && destination == endpoint;
    }
    int group = Endpoints.ofGroup(NodeId.ALL.get(endpoint).role());
    return (Endpoints.isNode(source) || Endpoints.isClient(source))
        && (destination == endpoint || destination == group);
  }
}
