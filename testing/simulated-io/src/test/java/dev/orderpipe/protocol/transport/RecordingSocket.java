package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Keeps the datagrams that are sent, and receives those that a test supplies. */
final class RecordingSocket implements DatagramSocket {
  final List<byte[]> sentDatagrams = new ArrayList<>();
  final List<InetSocketAddress> targets = new ArrayList<>();
  final List<byte[]> waitingDatagrams = new ArrayList<>();

  /** The number of sent datagrams at each flush. */
  final List<Integer> flushedCounts = new ArrayList<>();

  List<InetSocketAddress> wakeUpSources = List.of();
  int overflowCount;
  InetSocketAddress source;
  private final InetSocketAddress address;

  RecordingSocket(InetSocketAddress address) {
    this.address = address;
    source = address;
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return address;
  }

  @Override
  public int receive(Receiver receiver, int limit) {
    int count = waitingDatagrams.size();
    waitingDatagrams.forEach(data -> receiver.onDatagram(source, data.clone(), 0, data.length));
    waitingDatagrams.clear();
    return count;
  }

  @Override
  public void send(InetSocketAddress target, byte[] data, int offset, int length) {
    targets.add(target);
    sentDatagrams.add(Arrays.copyOfRange(data, offset, offset + length));
  }

  @Override
  public void setWakeUpSources(List<InetSocketAddress> sources) {
    wakeUpSources = sources;
  }

  @Override
  public int getOverflowCount() {
    return overflowCount;
  }

  @Override
  public void flush() {
    flushedCounts.add(sentDatagrams.size());
  }

  @Override
  public void close() {}
}
