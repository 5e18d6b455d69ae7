package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.transport.codec.FrameEncoder;

/** Precedes each message in a datagram of several gateways by the ID of the one it concerns. */
final class SelectingOutbox implements Outbox {
  static final int SELECTOR_BYTES = Character.BYTES;
  static final int OVERHEAD_BYTES = FrameEncoder.BLOCK_LENGTH + SELECTOR_BYTES;

  private final DatagramBuilder target;
  private int gatewayId;

  SelectingOutbox(DatagramBuilder target) {
    this.target = target;
  }

  SelectingOutbox selectGateway(int id) {
    gatewayId = id;
    return this;
  }

  /** Appends a selector to a datagram that has space for {@code followingLength} further bytes. */
  void appendSelector(int followingLength) {
    int offset = target.claim(MessageType.GATEWAY_SELECTOR, SELECTOR_BYTES + followingLength);
    target.getBuffer().putShort(offset, (short) gatewayId);
    target.truncate(SELECTOR_BYTES);
  }

  @Override
  public int claim(MessageType type, int length) {
    if (type == MessageType.SESSION_PROBE
        || type == MessageType.SESSION_STATUS
        || type == MessageType.OPEN_SESSION
        || type == MessageType.REPLY_NAK) {
      // The fallbacks for a small MTU depend on these, so many sessions must not fill a datagram.
      target.flushUnlessFits(OVERHEAD_BYTES + length, Limits.MIN_DATAGRAM_BYTES);
    }
    appendSelector(FrameEncoder.BLOCK_LENGTH + length);
    return target.claim(type, length);
  }

  @Override
  public void truncate(int length) {
    target.truncate(length);
  }

  @Override
  public void avoidFragmentation(int length) {
    target.avoidFragmentation(length);
  }

  @Override
  public void flush() {
    target.flush();
  }

  @Override
  public int getRemainingLength() {
    return target.getRemainingLength() - OVERHEAD_BYTES;
  }

  @Override
  public Buffer getBuffer() {
    return target.getBuffer();
  }
}
