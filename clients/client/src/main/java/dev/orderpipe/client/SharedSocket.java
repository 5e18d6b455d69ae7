package dev.orderpipe.client;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import java.net.InetSocketAddress;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;

/**
 * A connection's one socket, with a view for the transport of each partition. Hundreds of
 * partitions thus share one descriptor and one set of buffers.
 */
final class SharedSocket implements AutoCloseable {
  /** Bounds one poll, so that a flood of datagrams cannot starve the timers. */
  private static final int MAX_DATAGRAMS_PER_POLL = 64;

  private final EnvelopeDecoder envelope = new EnvelopeDecoder();
  private final Buffer datagram = new Buffer(0);
  private final DatagramSocket.Receiver dispatcher = this::dispatchDatagram;
  private final DatagramSocket socket;
  private final IntSupplier partitionCount;
  private final IntConsumer listener;
  private InetSocketAddress source;
  private int datagramOffset;
  private int datagramLength;
  private boolean hasDatagram;

  /** {@code listener} gets the partition of each datagram, and reads it through a view. */
  SharedSocket(DatagramSocket socket, IntSupplier partitionCount, IntConsumer listener) {
    this.socket = socket;
    this.partitionCount = partitionCount;
    this.listener = listener;
    source = socket.getLocalAddress();
  }

  DatagramSocket createView() {
    return new View();
  }

  /** Returns the number of datagrams received. */
  int poll() {
    return socket.receive(dispatcher, MAX_DATAGRAMS_PER_POLL);
  }

  @Override
  public void close() {
    socket.close();
  }

  private void dispatchDatagram(InetSocketAddress sender, byte[] data, int offset, int length) {
    source = sender;
    datagram.wrap(data);
    datagramOffset = offset;
    datagramLength = length;
    hasDatagram = true;
    listener.accept(selectPartition());
  }

  /** The datagram is not authenticated yet. Partition 0 gets, and rejects, an invalid one. */
  private int selectPartition() {
    int partition =
        SlotDatagram.findPartition(datagram.byteArray(), datagramOffset, datagramLength);
    if (partition < 0 && datagramLength >= EnvelopeDecoder.BLOCK_LENGTH) {
      envelope.wrap(
          datagram, datagramOffset, EnvelopeDecoder.BLOCK_LENGTH, EnvelopeDecoder.SCHEMA_VERSION);
      partition = envelope.partition();
    }
    return partition >= 0 && partition < partitionCount.getAsInt() ? partition : 0;
  }

  /** Receives only the datagram that is being dispatched. */
  private final class View implements DatagramSocket {
    @Override
    public InetSocketAddress getLocalAddress() {
      return socket.getLocalAddress();
    }

    @Override
    public int receive(Receiver receiver, int limit) {
      if (!hasDatagram) {
        return 0;
      }
      hasDatagram = false;
      receiver.onDatagram(source, datagram.byteArray(), datagramOffset, datagramLength);
      return 1;
    }

    @Override
    public void send(InetSocketAddress target, byte[] data, int offset, int length) {
      socket.send(target, data, offset, length);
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
