package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.transport.codec.FragmentDecoder;

/** The fragments of one packet that have arrived so far, in any order. */
final class PartialPacket {
  /** Fragments start at least this far apart, so each has its own bit in a word. */
  private static final int BYTES_PER_BIT = 1024;

  private byte[] bytes = {};
  private long packetId;
  private long startNs;
  private int length;
  private int missingBytes;
  private long receivedBits;

  long getStartNs() {
    return startNs;
  }

  void start(FragmentDecoder fragment, long nowNs) {
    startNs = nowNs;
    packetId = fragment.packetId();
    length = fragment.packetLength();
    missingBytes = length;
    receivedBits = 0;
    if (length > bytes.length) {
      bytes = new byte[2 * Integer.highestOneBit(length)];
    }
  }

  boolean isAwaiting(FragmentDecoder fragment) {
    return fragment.packetId() == packetId && fragment.packetLength() == length;
  }

  /** Takes the {@code partLength} bytes behind the header, which lie within the packet. */
  void addFragment(FragmentDecoder fragment, int partLength) {
    long bit = 1L << (fragment.startOffset() / BYTES_PER_BIT);
    if ((receivedBits & bit) == 0) {
      receivedBits |= bit;
      missingBytes -= partLength;
      System.arraycopy(
          fragment.buffer().byteArray(),
          fragment.limit(),
          bytes,
          fragment.startOffset(),
          partLength);
    }
  }

  boolean isComplete() {
    return missingBytes <= 0;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }
}
