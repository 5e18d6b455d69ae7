package dev.orderpipe.chaos.fault;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Network;
import dev.orderpipe.io.Network.BulkHandler;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Drops and delays datagrams. TCP hides partial loss, so bulk transfers fail only at total loss.
 */
final class LossyNetwork implements Network {
  private final Network delegate;
  private final FaultSwitches switches;

  LossyNetwork(Network delegate, FaultSwitches switches) {
    this.delegate = delegate;
    this.switches = switches;
  }

  @Override
  public DatagramSocket openDatagramSocket(InetSocketAddress address) throws IOException {
    return new LossySocket(delegate.openDatagramSocket(address));
  }

  @Override
  public Closeable listen(InetSocketAddress address, BulkHandler handler) throws IOException {
    return delegate.listen(
        address,
        (request, response) -> {
          checkConnected();
          handler.handle(request, response);
        });
  }

  @Override
  public void exchange(InetSocketAddress target, byte[] request, BulkMessage response)
      throws IOException {
    checkConnected();
    delegate.exchange(target, request, response);
  }

  private void checkConnected() throws IOException {
    if (switches.getInboundLoss() >= 1 || switches.getOutboundLoss() >= 1) {
      throw new IOException("the node is isolated by fault injection");
    }
  }

  private static boolean isDelivered(double lossProbability) {
    return ThreadLocalRandom.current().nextDouble() >= lossProbability;
  }

  private final class LossySocket implements DatagramSocket, DatagramSocket.Receiver {
    private final DelayedDatagrams delayed = new DelayedDatagrams();
    private final DatagramSocket socket;
    private Receiver receiver = (_, _, _, _) -> {};

    LossySocket(DatagramSocket socket) {
      this.socket = socket;
    }

    @Override
    public int receive(Receiver receiver, int limit) {
      this.receiver = receiver;
      switches.sleepFor(FaultSwitches.Timing.CYCLE_DELAY);
      delayed.sendDueDatagrams(socket);
      return socket.receive(this, limit);
    }

    @Override
    public void onDatagram(InetSocketAddress source, byte[] data, int offset, int length) {
      if (isDelivered(switches.getInboundLoss())) {
        receiver.onDatagram(source, data, offset, length);
      }
    }

    @Override
    public void send(InetSocketAddress target, byte[] data, int offset, int length) {
      if (!isDelivered(switches.getOutboundLoss())) {
        return;
      }
      long delayNs =
          switches.getTimingNs(FaultSwitches.Timing.SEND_DELAY)
              + ThreadLocalRandom.current()
                  .nextLong(switches.getTimingNs(FaultSwitches.Timing.SEND_JITTER) + 1);
      if (delayNs == 0) {
        socket.send(target, data, offset, length);
      } else {
        delayed.addDatagram(target, Arrays.copyOfRange(data, offset, offset + length), delayNs);
      }
    }

    @Override
    public InetSocketAddress getLocalAddress() {
      return socket.getLocalAddress();
    }

    @Override
    public void setWakeUpSources(List<InetSocketAddress> sources) {
      socket.setWakeUpSources(sources);
    }

    @Override
    public int getOverflowCount() {
      return socket.getOverflowCount();
    }

    @Override
    public void flush() {
      socket.flush();
    }

    @Override
    public void close() {
      socket.close();
    }
  }
}
