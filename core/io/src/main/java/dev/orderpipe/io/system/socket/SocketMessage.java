package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.nio.ByteBuffer;

/** A {@code struct msghdr} with its address, one data buffer and one control message. */
final class SocketMessage {
  static final int SOL_UDP = 17;
  static final int UDP_SEGMENT = 103;

  private static final int MSG_NAME = 0;
  private static final int MSG_NAMELEN = 8;
  private static final int MSG_IOV = 16;
  private static final int MSG_IOVLEN = 24;
  private static final int MSG_CONTROL = 32;
  private static final int MSG_CONTROLLEN = 40;

  // A struct iovec and a struct cmsghdr follow the header in the same memory.
  private static final int IOV_BASE = 56;
  private static final int IOV_LEN = 64;
  private static final int CMSG_LEN = 72;
  private static final int CMSG_LEVEL = 80;
  private static final int CMSG_TYPE = 84;
  private static final int CMSG_DATA = 88;
  private static final int CONTROL_BYTES = 24;

  private final NativeStruct header = new NativeStruct(CMSG_LEN + CONTROL_BYTES);
  private final NativeStruct address = new NativeStruct(SocketAddressCodec.LENGTH);
  private final NativeStruct data = new NativeStruct(Poller.MAX_DATAGRAM_BYTES);

  SocketMessage() {
    header
        .bytes
        .putLong(MSG_NAME, address.address)
        .putLong(MSG_IOV, header.address + IOV_BASE)
        .putLong(MSG_IOVLEN, 1)
        .putLong(MSG_CONTROL, header.address + CMSG_LEN);
  }

  ByteBuffer getAddress() {
    return address.bytes;
  }

  ByteBuffer getData() {
    return data.bytes;
  }

  /** Returns the length received, or a negative number if nothing was. */
  int receive(int descriptor) {
    prepareHeader(0, data.bytes.capacity(), CONTROL_BYTES);
    return Libc.RECVMSG.call(descriptor, header.address, 0);
  }

  /**
   * After {@link #receive}: the length of each datagram but the last, if the kernel joined some.
   */
  int getSegmentLength() {
    // UDP_GRO is the only control message that is enabled.
    return header.bytes.getLong(MSG_CONTROLLEN) == 0
        ? data.bytes.capacity()
        : header.bytes.getInt(CMSG_DATA);
  }

  /** Returns false on failure. */
  boolean sendDatagram(int descriptor, int offset, int length) {
    prepareHeader(offset, length, 0);
    return Libc.SENDMSG.call(descriptor, header.address, 0) >= 0;
  }

  /** Has the kernel split the data into datagrams of {@code segmentLength}; false on failure. */
  boolean sendSegments(int descriptor, int length, int segmentLength) {
    prepareHeader(0, length, CONTROL_BYTES);
    header
        .bytes
        .putLong(CMSG_LEN, CMSG_DATA + Short.BYTES - CMSG_LEN)
        .putInt(CMSG_LEVEL, SOL_UDP)
        .putInt(CMSG_TYPE, UDP_SEGMENT)
        .putShort(CMSG_DATA, (short) segmentLength);
    return Libc.SENDMSG.call(descriptor, header.address, 0) >= 0;
  }

  private void prepareHeader(int offset, int length, int controlLength) {
    header
        .bytes
        .putInt(MSG_NAMELEN, SocketAddressCodec.LENGTH)
        .putLong(MSG_CONTROLLEN, controlLength)
        .putLong(IOV_BASE, data.address + offset)
        .putLong(IOV_LEN, length);
  }
}
