package dev.orderpipe.simulatedio;

import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bound addresses of one protocol. */
final class PortTable<T> {
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private final Map<InetSocketAddress, T> owners = new HashMap<>();
  private long changeCount;
  private int nextEphemeralPort = FIRST_EPHEMERAL_PORT;

  /** Replaces port 0 by an unused port, and the wildcard address by the loopback address. */
  InetSocketAddress resolveLocalAddress(InetSocketAddress address) {
    InetAddress host = address.getAddress();
    return new InetSocketAddress(
        host.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : host,
        address.getPort() == 0 ? nextEphemeralPort++ : address.getPort());
  }

  void bind(InetSocketAddress address, T owner) throws BindException {
    if (owners.putIfAbsent(address, owner) != null) {
      throw new BindException("Address already in use: " + address);
    }
    changeCount++;
  }

  void unbind(InetSocketAddress address, T owner) {
    owners.remove(address, owner);
    changeCount++;
  }

  /** A result of {@link #find} stays valid as long as this is unchanged. */
  long getChangeCount() {
    return changeCount;
  }

  @Nullable T find(InetSocketAddress address) {
    return owners.get(address);
  }
}
