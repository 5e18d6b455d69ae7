package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import org.jspecify.annotations.Nullable;

/** Decides whether a datagram is authentic and new. A rejected datagram changes no stream. */
final class DatagramVerifier {
  private final PeerCiphers ciphers;
  private final NodeDirectory directory;
  private final OverflowFilter overflows;

  /** By source endpoint. */
  private final @Nullable InboundStreams[] sources;

  DatagramVerifier(
      Identity identity, PeerCiphers ciphers, NodeDirectory directory, OverflowFilter overflows) {
    this.overflows = overflows;
    this.ciphers = ciphers;
    this.directory = directory;
    sources = new InboundStreams[identity.getPeerCount()];
  }

  OverflowFilter getOverflows() {
    return overflows;
  }

  InboundStreams getStreams(int source) {
    InboundStreams streams = sources[source];
    if (streams == null) {
      streams =
          new InboundStreams(
              Principals.isOperator(Endpoints.toPrincipal(source))
                  ? InboundStreams.OPERATOR_CAPACITY
                  : InboundStreams.CAPACITY,
              overflows);
      sources[source] = streams;
    }
    return streams;
  }

  /** Decrypts the messages behind a checked envelope in place, and authenticates both. */
  @Nullable Rejection authenticateDatagram(EnvelopeDecoder envelope, int end) {
    int source = envelope.source();

    Rejection rejection = ciphers.openPacket(envelope, end);
    if (rejection != null) {
      return rejection;
    }
    if (Endpoints.isNode(source)
        && directory.isFenced(NodeId.ALL.get(source), envelope.slotTableVersion())) {
      return Rejection.FENCED;
    }
    return null;
  }

  /** Records an authentic packet. */
  @Nullable Rejection recordDatagram(EnvelopeDecoder envelope, long nowNs) {
    InboundStreams streams = getStreams(envelope.source());
    int streamId = getStreamId(envelope);
    InboundStream stream = streams.findStream(envelope.bootId(), streamId);
    if (stream == null) {
      stream = new InboundStream(envelope.bootId(), streamId);
    }
    return streams.acceptDatagram(stream, envelope.counter(), nowNs) ? null : Rejection.REPLAY;
  }

  /** Returns whether {@link #recordDatagram} would reject the datagram. */
  boolean isReplay(EnvelopeDecoder envelope) {
    InboundStream stream =
        getStreams(envelope.source()).findStream(envelope.bootId(), getStreamId(envelope));
    return stream != null && !stream.replayWindow.isNew(envelope.counter());
  }

  /** One gateway's key must not advance the replay window of a range. */
  private static int getStreamId(EnvelopeDecoder envelope) {
    return envelope.destination() + envelope.extraGatewayCount() * Endpoints.COUNT;
  }
}
