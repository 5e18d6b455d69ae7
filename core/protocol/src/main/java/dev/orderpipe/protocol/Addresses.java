package dev.orderpipe.protocol;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** The encoding of the schemas' {@code IpAddress} type: IPv6, or IPv4-mapped. */
public final class Addresses {
  public static final int LENGTH = 16;

  private Addresses() {}

  public static byte[] encode(InetSocketAddress address) {
    byte[] encoded = new byte[LENGTH];
    encoded[10] = (byte) 0xff;
    encoded[11] = (byte) 0xff;
    byte[] raw = address.getAddress().getAddress();
    System.arraycopy(raw, 0, encoded, LENGTH - raw.length, raw.length);
    return encoded;
  }

  /** Decodes the address at {@code offset}. */
  public static InetSocketAddress decode(Buffer buffer, int offset, int port) {
    byte[] encoded = new byte[LENGTH];
    buffer.getBytes(offset, encoded, 0, LENGTH);
    try {
      return new InetSocketAddress(InetAddress.getByAddress(encoded), port);
    } catch (UnknownHostException e) {
      throw new IllegalStateException("every 16-byte array is an IP address", e);
    }
  }
}
