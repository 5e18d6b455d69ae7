package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.DatagramSocket;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;

/** The UDP sockets of one polling thread. Closing it closes them. */
public interface Poller extends Closeable {
  /** Requested for each direction. The kernel caps it at net.core.rmem_max and wmem_max. */
  int SOCKET_BUFFER_BYTES = 4 << 20;

  int MAX_DATAGRAM_BYTES = 1 << 16;

  /** A socket that makes a receiving system call only after {@link #poll} found it readable. */
  interface Socket extends DatagramSocket {
    int getReceiveBufferBytes() throws IOException;
  }

  Socket openSocket(InetSocketAddress address) throws IOException;

  /**
   * Finds the readable sockets, blocking for at most {@code timeoutNs} while there is none. Returns
   * false if it found none.
   */
  boolean poll(long timeoutNs) throws IOException;

  /** Ends the current or next {@link #poll}. Thread-safe, also after {@link #close}. */
  void wakeUp();
}
