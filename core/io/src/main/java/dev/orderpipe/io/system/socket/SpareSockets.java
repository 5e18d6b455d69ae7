package dev.orderpipe.io.system.socket;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * More sockets with the local address of one whose send buffer is full. Datagrams that wait for the
 * ARP response of dead machines occupy that buffer for seconds.
 *
 * <p>The kernel distributes the senders over all these sockets, so the owner receives from each.
 * None is connected, or closed before the owner, because either would lose datagrams.
 */
final class SpareSockets<T extends Closeable> {
  interface Opener<T> {
    T openSocket() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(SpareSockets.class);
  static final int MAX_SOCKETS = 256;

  private final List<T> sockets = new ArrayList<>();
  private final Opener<T> opener;
  private int currentIndex;

  SpareSockets(Opener<T> opener) {
    this.opener = opener;
  }

  /** Returns the first socket that {@code acceptsSend}, which may be a new one, or else null. */
  @Nullable T selectSocket(Predicate<T> acceptsSend) {
    for (int i = 0; i < sockets.size(); i++) {
      if (acceptsSend.test(sockets.get(currentIndex))) {
        return sockets.get(currentIndex);
      }
      currentIndex = (currentIndex + 1) % sockets.size();
    }
    if (sockets.size() == MAX_SOCKETS) {
      return null;
    }
    try {
      sockets.add(opener.openSocket());
    } catch (IOException e) {
      LOG.debug("Cannot open a spare socket", e);
      return null;
    }
    currentIndex = sockets.size() - 1;
    return acceptsSend.test(sockets.getLast()) ? sockets.getLast() : null;
  }

  void closeSockets() {
    for (T socket : sockets) {
      try {
        socket.close();
      } catch (IOException e) {
        LOG.debug("Cannot close a spare socket", e);
      }
    }
    sockets.clear();
  }
}
