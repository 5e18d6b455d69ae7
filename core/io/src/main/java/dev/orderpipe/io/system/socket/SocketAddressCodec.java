package dev.orderpipe.io.system.socket;

import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Converts to and from {@code sockaddr_in} or {@code sockaddr_in6}, caching to avoid garbage. */
final class SocketAddressCodec {
  static final int AF_INET = 2;
  static final int AF_INET6 = 10;
  static final int LENGTH = 28;

  private static final int PORT_OFFSET = 2;
  private static final int IPV4_OFFSET = 4;
  private static final int IPV6_OFFSET = 8;
  private static final int MAPPED_IPV4_OFFSET = 20;
  private static final int SCOPE_OFFSET = 24;

  /** A cache that reaches this size is emptied. */
  private static final int MAX_CACHED_ADDRESSES = 4096;

  private static final int SLOT_MASK = 2 * MAX_CACHED_ADDRESSES - 1;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** An address and its encoding in one object, because each further one costs a cache miss. */
  private record Entry(
      InetSocketAddress address, long first, long second, long third, int scopeId) {
    Entry(InetSocketAddress address, ByteBuffer bytes) {
      this(
          address,
          bytes.getLong(0),
          bytes.getLong(8),
          bytes.getLong(16),
          bytes.getInt(SCOPE_OFFSET));
    }

    boolean matches(ByteBuffer bytes) {
      return first == bytes.getLong(0)
          && second == bytes.getLong(8)
          && third == bytes.getLong(16)
          && scopeId == bytes.getInt(SCOPE_OFFSET);
    }

    void copyTo(ByteBuffer bytes) {
      bytes.putLong(0, first).putLong(8, second).putLong(16, third).putInt(SCOPE_OFFSET, scopeId);
    }
  }

  private final IdentityHashMap<InetSocketAddress, Entry> encoded = new IdentityHashMap<>();

  /** A hash table with linear probing, at most half full. */
  private final @Nullable Entry[] decoded = new Entry[SLOT_MASK + 1];

  private final int family;
  private int decodedCount;

  SocketAddressCodec(int family) {
    this.family = family;
  }

  void writeAddress(InetSocketAddress address, ByteBuffer target) {
    if (encoded.size() == MAX_CACHED_ADDRESSES) {
      encoded.clear();
    }
    Entry entry = encoded.get(address);
    if (entry == null) {
      entry = new Entry(address, encodeAddress(address));
      encoded.put(address, entry);
    }
    entry.copyTo(target);
  }

  InetSocketAddress readAddress(ByteBuffer source) {
    if (decodedCount == MAX_CACHED_ADDRESSES) {
      Arrays.fill(decoded, null);
      decodedCount = 0;
    }
    int slot = hashAddress(source) & SLOT_MASK;
    for (Entry entry = decoded[slot]; entry != null; entry = decoded[slot]) {
      if (entry.matches(source)) {
        return entry.address;
      }
      slot = (slot + 1) & SLOT_MASK;
    }
    InetSocketAddress address =
        new InetSocketAddress(
            decodeHost(source), Character.reverseBytes(source.getChar(PORT_OFFSET)));
    decoded[slot] = new Entry(address, source);
    decodedCount++;
    return address;
  }

  private static int hashAddress(ByteBuffer source) {
    long hash = 0;
    for (int offset = 0; offset < SCOPE_OFFSET; offset += Long.BYTES) {
      hash = (hash + source.getLong(offset)) * HASH_MULTIPLIER;
    }
    return (int) (hash >>> Long.numberOfLeadingZeros(SLOT_MASK));
  }

  /** An address that this family cannot express gets port 0, to which every send fails. */
  private ByteBuffer encodeAddress(InetSocketAddress address) {
    ByteBuffer bytes = ByteBuffer.allocate(LENGTH).order(ByteOrder.nativeOrder());
    bytes.putShort(0, (short) family);
    switch (address.getAddress()) {
      case InetAddress host when host.isAnyLocalAddress() -> {}
      case Inet4Address host when family == AF_INET -> bytes.put(IPV4_OFFSET, host.getAddress());
      case Inet4Address host ->
          bytes
              .putShort(MAPPED_IPV4_OFFSET - 2, (short) -1)
              .put(MAPPED_IPV4_OFFSET, host.getAddress());
      case Inet6Address host when family == AF_INET6 ->
          bytes.put(IPV6_OFFSET, host.getAddress()).putInt(SCOPE_OFFSET, host.getScopeId());
      case null, default -> {
        return bytes;
      }
    }
    return bytes.putChar(PORT_OFFSET, Character.reverseBytes((char) address.getPort()));
  }

  private InetAddress decodeHost(ByteBuffer source) {
    byte[] host = new byte[family == AF_INET ? 4 : 16];
    source.get(family == AF_INET ? IPV4_OFFSET : IPV6_OFFSET, host);
    int scopeId = source.getInt(SCOPE_OFFSET);
    try {
      return scopeId == 0
          ? InetAddress.getByAddress(host)
          : Inet6Address.getByAddress(null, host, scopeId);
    } catch (UnknownHostException e) {
      throw new IllegalStateException("an IP address has 4 or 16 bytes", e);
    }
  }
}
