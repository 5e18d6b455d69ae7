package dev.orderpipe.supervisor;

import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Selects loopback ports for temporary clusters. A port is unbound before its node starts and while
 * that node is down, so a free port may still belong to another cluster. Each block of ports
 * therefore has a lock port, which the owner of the block keeps bound until it exits.
 */
public final class PortReservations {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_SEARCH_END = 32_768;
  private static final int MIN_SEARCH_END = 4096;
  private static final int MAX_SEARCH_ATTEMPTS = 100;
  private static final int PORTS_PER_BLOCK = 32;

  /** Keeps the sockets reachable, because the garbage collector would close them. */
  private static final List<DatagramSocket> LOCKS = new ArrayList<>();

  private PortReservations() {}

  /** Returns the first of {@code count} consecutive free ports. */
  public static synchronized int reservePorts(int count) {
    int searchEnd = findSearchEnd();
    int searchStart = searchEnd / 8 * 5;
    int startBlockCount = Math.max(1, (searchEnd - count - searchStart) / PORTS_PER_BLOCK);
    for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
      int firstBlock = ThreadLocalRandom.current().nextInt(startBlockCount);
      int basePort = searchStart + firstBlock * PORTS_PER_BLOCK;
      int previousLockCount = LOCKS.size();
      if (IntStream.range(firstBlock, firstBlock + Math.ceilDiv(count, PORTS_PER_BLOCK))
              .allMatch(block -> tryBindLockPort(searchStart - 1 - block))
          && IntStream.range(basePort, basePort + count)
              .allMatch(port -> Ports.canBind(createAddress(port)))) {
        return basePort;
      }
      while (LOCKS.size() > previousLockCount) {
        LOCKS.removeLast().close();
      }
    }
    throw CommandException.forFailure(
        "found no " + count + " consecutive free ports from " + searchStart + " to " + searchEnd);
  }

  private static boolean tryBindLockPort(int port) {
    try {
      LOCKS.add(new DatagramSocket(createAddress(port)));
      return true;
    } catch (SocketException _) {
      return false;
    }
  }

  private static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  /** Avoids the ephemeral range, where a client socket could take the port of a stopped node. */
  private static int findSearchEnd() {
    try {
      int firstPort =
          Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", 2)[0]);
      return firstPort < MIN_SEARCH_END ? DEFAULT_SEARCH_END : firstPort;
    } catch (IOException _) {
      return DEFAULT_SEARCH_END;
    }
  }
}
