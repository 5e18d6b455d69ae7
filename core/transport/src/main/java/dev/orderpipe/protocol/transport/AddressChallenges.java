package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.codec.ChallengeDecoder;
import dev.orderpipe.protocol.transport.codec.ChallengeEncoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.FrameDecoder;
import java.net.InetSocketAddress;

/**
 * The exchange by which a client proves that it receives at its source address, which no tag
 * covers. A node answers a datagram from an unproven address only with a challenge, and the client
 * returns that as a proof. Both carry the datagram's messages if they fit, so the exchange costs
 * one round trip and no retransmission.
 */
final class AddressChallenges {
  /** The offset of the carried messages from the start of a proof's frame. */
  static final int PROOF_HEADER_BYTES = FrameDecoder.BLOCK_LENGTH + ChallengeDecoder.BLOCK_LENGTH;

  /** The serial of a datagram that has no valid proof. */
  static final long NO_PROOF = 0;

  private final FrameDecoder frame = new FrameDecoder();
  private final ChallengeEncoder encoder = new ChallengeEncoder();
  private final ChallengeDecoder decoder = new ChallengeDecoder();
  private final Identity identity;
  private final Outboxes outboxes;
  private long lastSerial;

  AddressChallenges(Identity identity, Outboxes outboxes) {
    this.identity = identity;
    this.outboxes = outboxes;
  }

  /** Challenges the sender of the authentic datagram whose messages end at {@code end}. */
  void sendChallenge(Buffer packet, EnvelopeDecoder envelope, int end, InetSocketAddress source) {
    int length = end - envelope.limit();
    int maxLength =
        identity.settings().datagramBytes()
            - DatagramBuilder.OVERHEAD_BYTES
            - SelectingOutbox.OVERHEAD_BYTES
            - ChallengeEncoder.BLOCK_LENGTH;
    int carriedLength = length <= maxLength ? length : 0;
    Outbox outbox = outboxes.getSenderOutbox(envelope, source);
    int offset =
        outbox.claim(MessageType.ADDRESS_CHALLENGE, ChallengeEncoder.BLOCK_LENGTH + carriedLength);
    encoder
        .wrap(outbox.getBuffer(), offset)
        .clientBootId(envelope.bootId())
        .nodeBootId(identity.bootId())
        .serial(++lastSerial)
        .putAddress(Addresses.encode(source), 0, Addresses.LENGTH)
        .port(source.getPort());
    outbox.getBuffer().putBytes(encoder.limit(), packet, envelope.limit(), carriedLength);
  }

  /** Returns a challenge to the node at {@code endpoint}, unless it is for another process. */
  void sendProof(int endpoint, Buffer challenge, int offset, int length) {
    if (!identity.isNode()
        && length >= ChallengeDecoder.BLOCK_LENGTH
        && length <= identity.settings().datagramBytes() - DatagramBuilder.OVERHEAD_BYTES
        && wrapChallenge(challenge, offset).clientBootId() == identity.bootId()) {
      outboxes.sendAlone(endpoint, MessageType.ADDRESS_PROOF, challenge, offset, length);
    }
  }

  /** Returns whether the messages from {@code start} to {@code end} are exactly one proof. */
  boolean isProof(Buffer packet, int start, int end) {
    frame.wrap(packet, start, FrameDecoder.BLOCK_LENGTH, FrameDecoder.SCHEMA_VERSION);
    return end - start >= PROOF_HEADER_BYTES
        && frame.messageType() == MessageType.ADDRESS_PROOF.getCode()
        && frame.limit() + frame.bodyLength() == end;
  }

  /**
   * Returns a proof's serial, or {@link #NO_PROOF} unless this process sent it to {@code source}.
   */
  long readSerial(Buffer packet, int start, InetSocketAddress source) {
    int offset = start + FrameDecoder.BLOCK_LENGTH;
    ChallengeDecoder proof = wrapChallenge(packet, offset);
    InetSocketAddress address =
        Addresses.decode(packet, offset + ChallengeDecoder.addressEncodingOffset(), proof.port());
    return proof.nodeBootId() == identity.bootId()
            && proof.serial() <= lastSerial
            && address.equals(source)
        ? proof.serial()
        : NO_PROOF;
  }

  private ChallengeDecoder wrapChallenge(Buffer buffer, int offset) {
    return decoder.wrap(
        buffer, offset, ChallengeDecoder.BLOCK_LENGTH, ChallengeDecoder.SCHEMA_VERSION);
  }
}
