package dev.orderpipe.chaos.fault;

import dev.orderpipe.io.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Holds outbound datagrams until the first duty cycle after their delay. */
final class DelayedDatagrams {
  /** Further datagrams are lost. */
  private static final int MAX_BYTES = 16 << 20;

  private static final class Datagram {
    final long dueNs;
    final InetSocketAddress target;
    final byte[] data;

    Datagram(long dueNs, InetSocketAddress target, byte[] data) {
      this.dueNs = dueNs;
      this.target = target;
      this.data = data;
    }
  }

  private final PriorityQueue<Datagram> queue =
      new PriorityQueue<>(Comparator.comparingLong(datagram -> datagram.dueNs));
  private int queuedBytes;

  void addDatagram(InetSocketAddress target, byte[] data, long delayNs) {
    if (queuedBytes + data.length <= MAX_BYTES) {
      queue.add(new Datagram(System.nanoTime() + delayNs, target, data));
      queuedBytes += data.length;
    }
  }

  void sendDueDatagrams(DatagramSocket socket) {
    while (!queue.isEmpty() && queue.element().dueNs <= System.nanoTime()) {
      Datagram datagram = queue.remove();
      queuedBytes -= datagram.data.length;
      socket.send(datagram.target, datagram.data, 0, datagram.data.length);
      socket.flush();
    }
  }
}
