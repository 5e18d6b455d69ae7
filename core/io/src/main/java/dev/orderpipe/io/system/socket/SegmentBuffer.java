package dev.orderpipe.io.system.socket;

import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive datagrams to one target, which pass through the network stack as one packet (UDP
 * generic segmentation offload). All but the last must have the same length.
 */
final class SegmentBuffer {
  private static final int MAX_SEGMENTS = 64;
  private static final int MAX_BYTES = 65_507;

  private final SocketMessage message = new SocketMessage();
  private final int descriptor;
  private final IntSupplier spareDescriptors;
  private final SocketAddressCodec addressCodec;
  private final OffloadRoutes offloadRoutes;
  private final AtomicLong failedSends;
  private @Nullable InetSocketAddress target;
  private boolean usesOffload;
  private int segmentLength;
  private int totalLength;

  /** {@code spareDescriptors} returns the descriptor for repeating a failed send, or -1. */
  SegmentBuffer(
      int descriptor,
      IntSupplier spareDescriptors,
      SocketAddressCodec addressCodec,
      OffloadRoutes offloadRoutes,
      AtomicLong failedSends) {
    this.failedSends = failedSends;
    this.descriptor = descriptor;
    this.spareDescriptors = spareDescriptors;
    this.addressCodec = addressCodec;
    this.offloadRoutes = offloadRoutes;
  }

  boolean hasTarget(InetSocketAddress address) {
    return address.equals(target);
  }

  int getLength() {
    return totalLength;
  }

  boolean isEmpty() {
    return target == null;
  }

  /** Returns whether a datagram of {@code length} can join those in this buffer. */
  boolean canAppend(InetSocketAddress address, int length) {
    return hasTarget(address)
        && usesOffload
        && length > 0
        && length <= segmentLength
        && totalLength % segmentLength == 0
        && totalLength + length <= Math.min(MAX_BYTES, MAX_SEGMENTS * segmentLength);
  }

  /** Requires {@link #isEmpty} or {@link #canAppend}. */
  void append(InetSocketAddress address, byte[] data, int offset, int length) {
    if (isEmpty()) {
      target = address;
      addressCodec.writeAddress(address, message.getAddress());
      usesOffload = offloadRoutes.allowsOffload(address);
      segmentLength = length;
    }
    message.getData().put(totalLength, data, offset, length);
    totalLength += length;
  }

  /** Sends the datagrams, of which there must be one, and empties this buffer. */
  void flush() {
    finishSend(trySend());
  }

  /**
   * The first half of {@link #flush}. It uses no state of the socket, so any thread may call it.
   */
  boolean trySend() {
    return sendTogether(descriptor);
  }

  /** The second half, which repeats a failed send. {@code isSent} is the result of the first. */
  void finishSend(boolean isSent) {
    if (!isSent) {
      int spareDescriptor = spareDescriptors.getAsInt();
      if (spareDescriptor < 0) {
        if (sendSeparately(descriptor)) {
          offloadRoutes.recordFailure(Objects.requireNonNull(target));
        }
      } else if (!sendTogether(spareDescriptor)) {
        sendSeparately(spareDescriptor);
      }
    }
    target = null;
    totalLength = 0;
  }

  private boolean sendTogether(int socketDescriptor) {
    return totalLength == segmentLength
        ? message.sendDatagram(socketDescriptor, 0, totalLength)
        : message.sendSegments(socketDescriptor, totalLength, segmentLength);
  }

  /** Returns whether all datagrams were sent. A single one has failed already. */
  private boolean sendSeparately(int socketDescriptor) {
    boolean isComplete = true;
    int offset = 0;
    do {
      if (totalLength == segmentLength
          || !message.sendDatagram(
              socketDescriptor, offset, Math.min(segmentLength, totalLength - offset))) {
        failedSends.incrementAndGet();
        isComplete = false;
      }
      offset += segmentLength;
    } while (offset < totalLength);
    return isComplete;
  }
}
