package dev.orderpipe.io;

import java.net.InetSocketAddress;
import java.util.List;

/** A non-blocking UDP socket, used by the polling thread only. */
public interface DatagramSocket extends AutoCloseable {
  /** Consumes one datagram, whose bytes are valid only during the call. It may overwrite them. */
  interface Receiver {
    void onDatagram(InetSocketAddress source, byte[] data, int offset, int length);
  }

  InetSocketAddress getLocalAddress();

  /**
   * Passes about {@code limit} waiting datagrams at most to {@code receiver}; returns the count.
   */
  int receive(Receiver receiver, int limit);

  /** Copies and sends a datagram, at the latest in {@link #flush}. A failed send is a loss. */
  void send(InetSocketAddress target, byte[] data, int offset, int length);

  void flush();

  /**
   * Lets only datagrams from {@code sources} wake up the polling thread, or all if it is empty. The
   * others are received at its next wake-up. This is a hint, which a socket may ignore. Passing the
   * same instance as the last non-empty one is cheap.
   */
  default void setWakeUpSources(List<InetSocketAddress> sources) {}

  /** Returns the wrapping total of drops at the full receive buffer, or 0 if that is unknown. */
  default int getOverflowCount() {
    return 0;
  }

  @Override
  void close();
}
