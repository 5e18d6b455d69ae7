package dev.orderpipe.io.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnresolvedAddressException;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket that makes one system call per datagram. */
final class NioSocket implements Poller.Socket {
  private static final Logger LOG = LoggerFactory.getLogger(NioSocket.class);

  private final SpareSockets<DatagramChannel> spares = new SpareSockets<>(this::openSpare);
  private final SequencedSet<DatagramChannel> readableSpares = new LinkedHashSet<>();
  private final DatagramChannel channel;
  private final Selector selector;
  private final ByteBuffer transferBuffer;
  private final byte[] receivedBytes;
  private final AtomicLong failedSends;
  private final InetSocketAddress localAddress;
  private boolean isReadable;

  NioSocket(
      DatagramChannel channel,
      Selector selector,
      ByteBuffer transferBuffer,
      byte[] receivedBytes,
      AtomicLong failedSends)
      throws IOException {
    this.failedSends = failedSends;
    this.channel = channel;
    this.selector = selector;
    this.transferBuffer = transferBuffer;
    this.receivedBytes = receivedBytes;
    localAddress = (InetSocketAddress) channel.getLocalAddress();
  }

  void markReadable() {
    isReadable = true;
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  public int getReceiveBufferBytes() throws IOException {
    return channel.getOption(StandardSocketOptions.SO_RCVBUF);
  }

  @Override
  public int receive(Receiver receiver, int limit) {
    int count = 0;
    while ((isReadable || !readableSpares.isEmpty()) && count < limit) {
      InetSocketAddress source =
          readableSpares.isEmpty()
              ? receiveDatagram()
              : receiveFromSpare(readableSpares.removeFirst());
      if (source != null) {
        int length = transferBuffer.position();
        transferBuffer.get(0, receivedBytes, 0, length);
        receiver.onDatagram(source, receivedBytes, 0, length);
        count++;
      }
    }
    return count;
  }

  @Override
  public void send(InetSocketAddress target, byte[] data, int offset, int length) {
    try {
      if (channel.send(transferBuffer.clear().put(data, offset, length).flip(), target) < length
          && !trySendThroughSpare(target)) {
        failedSends.incrementAndGet();
      }
    } catch (IOException | UnresolvedAddressException | UnsupportedAddressTypeException e) {
      failedSends.incrementAndGet();
      LOG.debug("Lost a datagram to {}", target, e);
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {
    isReadable = false;
    readableSpares.clear();
    spares.closeSockets();
    try {
      channel.close();
      if (selector.isOpen()) {
        // A registered channel keeps its port until the next selection.
        selector.selectNow(_ -> {});
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close UDP socket " + localAddress, e);
    }
  }

  static DatagramChannel openChannel(InetSocketAddress address) throws IOException {
    return address.getAddress() instanceof Inet4Address host && !host.isAnyLocalAddress()
        ? DatagramChannel.open(StandardProtocolFamily.INET)
        : DatagramChannel.open();
  }

  private boolean trySendThroughSpare(InetSocketAddress target) throws IOException {
    DatagramChannel spare = spares.selectSocket(target);
    return spare != null && spare.write(transferBuffer) > 0;
  }

  /** A connected channel sends only to its peer, and takes that peer's datagrams too. */
  private DatagramChannel openSpare(InetSocketAddress target) throws IOException {
    if (!channel.supportedOptions().contains(StandardSocketOptions.SO_REUSEPORT)) {
      throw new IOException("SO_REUSEPORT is not supported");
    }
    DatagramChannel spare = openChannel(localAddress);
    try {
      spare.setOption(StandardSocketOptions.SO_REUSEPORT, true).configureBlocking(false);
      channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
      spare.bind(localAddress).connect(target);
      spare.register(selector, SelectionKey.OP_READ, (Runnable) () -> readableSpares.add(spare));
      return spare;
    } catch (IOException e) {
      spare.close();
      throw e;
    } finally {
      channel.setOption(StandardSocketOptions.SO_REUSEPORT, false);
    }
  }

  private @Nullable InetSocketAddress receiveFromSpare(DatagramChannel spare) {
    try {
      InetSocketAddress source = (InetSocketAddress) spare.receive(transferBuffer.clear());
      if (source != null) {
        readableSpares.add(spare);
      }
      return source;
    } catch (IOException _) {
      return null; // The spare has expired, or reports that its peer is unreachable.
    }
  }

  private @Nullable InetSocketAddress receiveDatagram() {
    try {
      InetSocketAddress source = (InetSocketAddress) channel.receive(transferBuffer.clear());
      isReadable = source != null;
      return source;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot receive on UDP socket " + localAddress, e);
    }
  }
}
