package dev.orderpipe.simulatedio;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Invariants;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** A UDP socket with a bounded receive buffer. */
final class SimulatedSocket implements DatagramSocket {
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Datagram(InetSocketAddress source, byte[] data) {}

  private static final int MAX_DATAGRAM_BYTES = 65_507;
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final InetSocketAddress address;
  private final Queue<Datagram> received = new ArrayDeque<>();
  private List<InetSocketAddress> wakeUpSources = List.of();
  private int bufferedBytes;
  private boolean closed;

  SimulatedSocket(SimulatedProcess process, SimulatedNetwork network, InetSocketAddress address) {
    this.process = process;
    this.network = network;
    this.address = address;
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return address;
  }

  @Override
  public int receive(Receiver receiver, int limit) {
    int count = 0;
    for (; count < limit && !received.isEmpty(); count++) {
      Datagram datagram = received.remove();
      bufferedBytes -= datagram.data.length;
      process.chargeDatagram();
      receiver.onDatagram(datagram.source, datagram.data.clone(), 0, datagram.data.length);
    }
    if (!received.isEmpty()) {
      process.wakeUp();
    }
    return count;
  }

  @Override
  public void send(InetSocketAddress target, byte[] data, int offset, int length) {
    Invariants.check(
        length <= MAX_DATAGRAM_BYTES, "a datagram fits UDP", length, MAX_DATAGRAM_BYTES);
    if (!closed) {
      process.chargeDatagram();
      network.sendDatagram(this, target, Arrays.copyOfRange(data, offset, offset + length));
    }
  }

  @Override
  public void flush() {
    // send() does not buffer.
  }

  @Override
  public void setWakeUpSources(List<InetSocketAddress> sources) {
    wakeUpSources = sources;
  }

  @Override
  public void close() {
    closed = true;
    received.clear();
    network.getSockets().unbind(address, this);
  }

  String getProcessName() {
    return process.getName();
  }

  void enqueueDatagram(InetSocketAddress source, byte[] data) {
    if (bufferedBytes + data.length <= RECEIVE_BUFFER_BYTES) {
      bufferedBytes += data.length;
      received.add(new Datagram(source, data));
      if (wakeUpSources.isEmpty() || wakeUpSources.contains(source)) {
        process.wakeUp();
      }
    }
  }
}
