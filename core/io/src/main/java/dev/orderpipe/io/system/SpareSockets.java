package dev.orderpipe.io.system;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One more socket per target, with the local address of a socket whose send buffer is full.
 * Datagrams that wait for the ARP response of dead machines occupy that buffer for seconds.
 */
final class SpareSockets<T extends Closeable> {
  interface Opener<T> {
    T openSocket(InetSocketAddress target) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(SpareSockets.class);
  private static final int MAX_SOCKETS = 256;

  /** A connected socket keeps its source address, even if the machine's address changes. */
  private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(10);

  private final Map<InetSocketAddress, T> socketsByTarget = new HashMap<>();
  private final Opener<T> opener;
  private long oldestOpenNs;

  SpareSockets(Opener<T> opener) {
    this.opener = opener;
  }

  /** Returns null if no socket can be opened. */
  @Nullable T selectSocket(InetSocketAddress target) {
    long nowNs = System.nanoTime();
    if (socketsByTarget.isEmpty()
        || socketsByTarget.size() == MAX_SOCKETS
        || nowNs - oldestOpenNs > MAX_AGE_NS) {
      closeSockets();
      oldestOpenNs = nowNs;
    }
    T socket = socketsByTarget.get(target);
    if (socket == null) {
      try {
        socket = opener.openSocket(target);
        socketsByTarget.put(target, socket);
      } catch (IOException e) {
        LOG.debug("Cannot open a spare socket for {}", target, e);
      }
    }
    return socket;
  }

  void closeSockets() {
    for (T socket : socketsByTarget.values()) {
      try {
        socket.close();
      } catch (IOException e) {
        LOG.debug("Cannot close a spare socket", e);
      }
    }
    socketsByTarget.clear();
  }
}
