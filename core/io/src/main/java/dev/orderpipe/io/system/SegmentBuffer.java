package dev.orderpipe.io.system;

import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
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
  private final SocketAddressCodec addressCodec;
  private final boolean isOffloadSupported;
  private final AtomicLong failedSends;
  private @Nullable InetSocketAddress target;
  private int segmentLength;
  private int totalLength;

  SegmentBuffer(
      int descriptor,
      SocketAddressCodec addressCodec,
      boolean isOffloadSupported,
      AtomicLong failedSends) {
    this.failedSends = failedSends;
    this.descriptor = descriptor;
    this.addressCodec = addressCodec;
    this.isOffloadSupported = isOffloadSupported;
  }

  boolean hasTarget(InetSocketAddress address) {
    return address.equals(target);
  }

  /** Sends the earlier datagrams first if this one cannot join them. */
  void append(InetSocketAddress address, byte[] data, int offset, int length) {
    if (!hasTarget(address) || !canAppend(length)) {
      flush();
      target = address;
      segmentLength = length;
    }
    message.getData().put(totalLength, data, offset, length);
    totalLength += length;
  }

  void flush() {
    if (target == null) {
      return;
    }
    addressCodec.writeAddress(target, message.getAddress());
    // Offload fails if the device lacks checksum offload, or if the segments exceed the path's MTU.
    if (totalLength == segmentLength
        || !message.sendSegments(descriptor, totalLength, segmentLength)) {
      sendSeparately();
    }
    target = null;
    totalLength = 0;
  }

  private void sendSeparately() {
    int offset = 0;
    do {
      if (!message.sendDatagram(
          descriptor, offset, Math.min(segmentLength, totalLength - offset))) {
        failedSends.incrementAndGet();
      }
      offset += segmentLength;
    } while (offset < totalLength);
  }

  private boolean canAppend(int length) {
    return isOffloadSupported
        && length > 0
        && length <= segmentLength
        && totalLength % segmentLength == 0
        && totalLength + length <= Math.min(MAX_BYTES, MAX_SEGMENTS * segmentLength);
  }
}
