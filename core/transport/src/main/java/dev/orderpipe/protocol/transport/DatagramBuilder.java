package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.protocol.transport.codec.FrameEncoder;
import java.util.Arrays;

/** Packs messages into datagrams, leaving space for the envelope and the tag. */
final class DatagramBuilder implements Outbox {
  /** Takes each completed datagram, whose messages end at {@code end}. */
  interface Sink {
    void sendMessages(Buffer datagram, int end, boolean hasSuccessor);
  }

  static final int OVERHEAD_BYTES =
      EnvelopeEncoder.BLOCK_LENGTH + FrameEncoder.BLOCK_LENGTH + Authenticator.TAG_BYTES;

  /** A frame of this type ends the messages of a datagram. */
  static final byte PADDING_TYPE = 0;

  /** Below this length, computing the partial tag costs more than the receivers save. */
  private static final int MIN_SKIPPABLE_BYTES = 512;

  private final EnvelopeEncoder envelope = new EnvelopeEncoder();
  private final FrameEncoder frame = new FrameEncoder();
  private final Buffer buffer;
  private final boolean padsBursts;
  private final Sink sink;
  private int position = EnvelopeEncoder.BLOCK_LENGTH;
  private int bodyOffset;
  private int skippableLength;

  DatagramBuilder(int datagramBytes, boolean padsBursts, Sink sink) {
    this.padsBursts = padsBursts;
    buffer = new Buffer(datagramBytes);
    this.sink = sink;
  }

  @Override
  public int claim(MessageType type, int length) {
    if (length > getRemainingLength()) {
      finishDatagram(true);
      Invariants.check(
          length <= getRemainingLength(), "a message fits a datagram", length, buffer.capacity());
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
    return buffer.capacity() - Authenticator.TAG_BYTES - FrameEncoder.BLOCK_LENGTH - position;
  }

  @Override
  public Buffer getBuffer() {
    return buffer;
  }

  @Override
  public void markSkippable() {
    skippableLength = position - EnvelopeEncoder.BLOCK_LENGTH;
  }

  /** Lengthens the last claimed message by at most {@code maxLength}, and returns the increase. */
  int extendMessage(int maxLength) {
    int length = Math.min(maxLength, getRemainingLength() + FrameEncoder.BLOCK_LENGTH);
    position += length;
    frame.bodyLength(position - bodyOffset);
    return length;
  }

  /** Appends framed messages, or returns false if they do not fit the current datagram. */
  boolean tryAppendMessages(Buffer source, int offset, int length) {
    if (length > getRemainingLength() + FrameEncoder.BLOCK_LENGTH) {
      return false;
    }
    buffer.putBytes(position, source, offset, length);
    position += length;
    return true;
  }

  @Override
  public void flush() {
    finishDatagram(false);
  }

  private void finishDatagram(boolean hasSuccessor) {
    if (position == EnvelopeEncoder.BLOCK_LENGTH) {
      return;
    }
    if (skippableLength < MIN_SKIPPABLE_BYTES || position > getMaxTagsOffset()) {
      skippableLength = 0;
    }
    envelope.wrap(buffer, 0).skippableLength(skippableLength);
    // The kernel sends consecutive datagrams for the cost of one if their lengths are equal.
    if (hasSuccessor && padsBursts) {
      Arrays.fill(buffer.byteArray(), position, getMaxTagsOffset(), PADDING_TYPE);
      position = getMaxTagsOffset();
    }
    sink.sendMessages(buffer, position, hasSuccessor);
    position = EnvelopeEncoder.BLOCK_LENGTH;
    skippableLength = 0;
  }

  private int getMaxTagsOffset() {
    return buffer.capacity() - DatagramTags.getLength(skippableLength);
  }
}
