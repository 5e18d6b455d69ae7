package dev.orderpipe.warmup;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Network;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Real UDP sockets on free loopback ports, so that the compiler sees the production classes. Bulk
 * exchanges are method calls.
 */
final class PrivateNetwork implements Network {
  private final Map<InetSocketAddress, DatagramSocket> reservedSockets = new HashMap<>();
  private final Map<InetSocketAddress, BulkHandler> handlers = new ConcurrentHashMap<>();
  private final Network system;

  PrivateNetwork(Network system) {
    this.system = system;
  }

  /** Binds a free port, whose socket {@link #openDatagramSocket} later returns. */
  InetSocketAddress reserveAddress(InetAddress host) throws IOException {
    DatagramSocket socket = system.openDatagramSocket(new InetSocketAddress(host, 0));
    reservedSockets.put(socket.getLocalAddress(), socket);
    return socket.getLocalAddress();
  }

  @Override
  public DatagramSocket openDatagramSocket(InetSocketAddress address) throws IOException {
    DatagramSocket reserved = reservedSockets.remove(address);
    return reserved == null ? system.openDatagramSocket(address) : reserved;
  }

  @Override
  public Closeable listen(InetSocketAddress address, BulkHandler handler) {
    handlers.put(address, handler);
    return () -> handlers.remove(address);
  }

  @Override
  public void exchange(InetSocketAddress target, byte[] request, BulkMessage response)
      throws IOException {
    BulkHandler handler = handlers.get(target);
    if (handler == null) {
      throw new ConnectException("no private node listens on " + target);
    }
    response.clear();
    handler.handle(request, response);
  }
}
