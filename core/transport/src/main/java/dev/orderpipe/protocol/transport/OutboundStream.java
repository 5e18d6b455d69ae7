package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;

/** Numbers and seals the datagrams to one destination. */
final class OutboundStream {
  private final EnvelopeEncoder encoder = new EnvelopeEncoder();
  private final EnvelopeDecoder decoder = new EnvelopeDecoder();
  private final Identity identity;
  private final int destination;

  private long counter;

  OutboundStream(Identity identity, int destination) {
    this.identity = identity;
    this.destination = destination;
  }

  /**
   * Completes the envelope encrypts, and writes the tag at {@code length}; returns the total
   * length.
   */
  int sealDatagram(Buffer datagram, int length, PeerCiphers ciphers, int extraGatewayCount) {
    identity.writeEnvelope(encoder.wrap(datagram, 0), destination, ++counter);
    encoder.extraGatewayCount((short) extraGatewayCount);
    decoder.wrap(datagram, 0, EnvelopeDecoder.BLOCK_LENGTH, EnvelopeDecoder.SCHEMA_VERSION);
    return ciphers.sealPacket(encoder, decoder, length);
  }
}
