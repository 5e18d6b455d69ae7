package dev.orderpipe.supervisor;

import dev.orderpipe.protocol.config.HostAndPort;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.util.Optional;

/** Tests the addresses of this machine by binding them. */
public final class Ports {
  private Ports() {}

  public static boolean isLocal(InetAddress host) {
    return canBind(new InetSocketAddress(host, 0));
  }

  public static boolean canBind(InetSocketAddress address) {
    return findBindFailure(address).isEmpty();
  }

  public static void checkBindable(String processName, InetSocketAddress address) {
    Optional<IOException> failure = findBindFailure(address);
    if (failure.isPresent()) {
      throw CommandException.forFailure(
          "%s cannot listen on %s: %s. Its address is set in cluster.toml."
              .formatted(processName, HostAndPort.format(address), failure.get().getMessage()));
    }
  }

  private static Optional<IOException> findBindFailure(InetSocketAddress address) {
    try (DatagramChannel udp = DatagramChannel.open();
        ServerSocketChannel tcp = ServerSocketChannel.open()) {
      udp.bind(address);
      tcp.bind(address);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }
}
