package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import org.jspecify.annotations.Nullable;

/** Decides whether a datagram is authentic and new. A rejected datagram changes no stream. */
final class DatagramVerifier {
  private final PeerTags tags;
  private final NodeDirectory directory;
  private final OverflowFilter overflows;

  /** By source endpoint. */
  private final @Nullable InboundStreams[] sources;

  DatagramVerifier(
      Identity identity, PeerTags tags, NodeDirectory directory, OverflowFilter overflows) {
    this.overflows = overflows;
    this.tags = tags;
    this.directory = directory;
    sources = new InboundStreams[identity.getPeerCount()];
  }

  InboundStreams getStreams(int source) {
    InboundStreams streams = sources[source];
    if (streams == null) {
      streams = new InboundStreams(overflows);
      sources[source] = streams;
    }
    return streams;
  }

  /** Authenticates a checked envelope and its messages from {@code start} to {@code end}. */
  @Nullable Rejection verifyDatagram(EnvelopeDecoder envelope, int start, int end, long nowNs) {
    int source = envelope.source();

    if (!tags.getTags(source).verify(envelope, start, end)) {
      return Rejection.AUTHENTICATION_FAILURE;
    }
    if (Endpoints.isNode(source)
        && directory.isFenced(NodeId.ALL.get(source), envelope.slotTableVersion())) {
      return Rejection.FENCED;
    }
    InboundStreams streams = getStreams(source);
    InboundStream stream = streams.findStream(envelope.bootId(), envelope.destination());
    if (stream == null) {
      stream = new InboundStream(envelope.bootId(), envelope.destination());
    }
    return streams.acceptDatagram(stream, envelope.counter(), nowNs) ? null : Rejection.REPLAY;
  }
}
