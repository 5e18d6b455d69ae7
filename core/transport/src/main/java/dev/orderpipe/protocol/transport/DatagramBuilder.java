package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.protocol.transport.codec.FrameEncoder;
import java.util.Arrays;

/** Packs messages into packets, leaving space for the envelope and the tag. */
final class DatagramBuilder implements Outbox {
  /** Takes each completed packet, whose messages end at {@code end}. */
  interface Sink {
    void sendMessages(Buffer packet, int end);
  }

  static final int OVERHEAD_BYTES =
      EnvelopeEncoder.BLOCK_LENGTH + FrameEncoder.BLOCK_LENGTH + SivCipher.TAG_BYTES;

  /** A frame of this type ends the messages of a packet. */
  static final byte PADDING_TYPE = 0;

  private final FrameEncoder frame = new FrameEncoder();
  private final Buffer buffer;
  private final boolean padsBursts;
  private final int datagramBytes;
  private final Sink sink;
  private int position = EnvelopeEncoder.BLOCK_LENGTH;
  private int bodyOffset;

  DatagramBuilder(int packetBytes, int datagramBytes, boolean padsBursts, Sink sink) {
    this.padsBursts = padsBursts;
    this.datagramBytes = datagramBytes;
    buffer = new Buffer(packetBytes);
    this.sink = sink;
  }

  @Override
  public int claim(MessageType type, int length) {
    if (length > getRemainingLength()) {
      finishPacket(true);
      Invariants.check(
          length <= getRemainingLength(), "a message fits a packet", length, buffer.capacity());
    }
    frame.wrap(buffer, position).messageType(type.getCode()).bodyLength(length);
    bodyOffset = position + FrameEncoder.BLOCK_LENGTH;
    position = bodyOffset + length;
    return bodyOffset;
  }

  @Override
  public void truncate(int length) {
    int claimedLength = position - bodyOffset;
    Invariants.check(length <= claimedLength, "truncate shortens a claim", length, claimedLength);
    frame.bodyLength(length);
    position = bodyOffset + length;
  }

  @Override
  public int getRemainingLength() {
    return buffer.capacity() - SivCipher.TAG_BYTES - FrameEncoder.BLOCK_LENGTH - position;
  }

  @Override
  public Buffer getBuffer() {
    return buffer;
  }

  @Override
  public void avoidFragmentation(int length) {
    flushUnlessFits(length, datagramBytes);
  }

  /**
   * Ends the current packet if a message of {@code length} would take it above {@code maxBytes}.
   */
  void flushUnlessFits(int length, int maxBytes) {
    if (position + FrameEncoder.BLOCK_LENGTH + length + SivCipher.TAG_BYTES > maxBytes) {
      flush();
    }
  }

  @Override
  public void flush() {
    finishPacket(false);
  }

  private void finishPacket(boolean hasSuccessor) {
    if (position == EnvelopeEncoder.BLOCK_LENGTH) {
      return;
    }

    // The kernel sends consecutive datagrams for the cost of one if their lengths are equal.
    if (hasSuccessor && padsBursts) {
      Arrays.fill(buffer.byteArray(), position, getMaxTagOffset(), PADDING_TYPE);
      position = getMaxTagOffset();
    }
    sink.sendMessages(buffer, position);
    position = EnvelopeEncoder.BLOCK_LENGTH;
  }

  private int getMaxTagOffset() {
    return buffer.capacity() - SivCipher.TAG_BYTES;
  }
}
