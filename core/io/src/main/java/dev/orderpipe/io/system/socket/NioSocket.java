package dev.orderpipe.io.system.socket;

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
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket that makes one system call per datagram. */
final class NioSocket implements Poller.Socket {
  private static final Logger LOG = LoggerFactory.getLogger(NioSocket.class);

  private final SpareSockets<DatagramChannel> spares = new SpareSockets<>(this::openSpare);
  private final ArrayDeque<DatagramChannel> readableChannels = new ArrayDeque<>();
  private final DatagramChannel channel;
  private final Selector selector;
  private final ByteBuffer transferBuffer;
  private final byte[] receivedBytes;
  private final AtomicLong failedSends;
  private final InetSocketAddress localAddress;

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
    markReadable(channel);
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
    while (!readableChannels.isEmpty() && count < limit) {
      InetSocketAddress source = receiveDatagram(readableChannels.removeFirst());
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
    readableChannels.clear();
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
    try {
      return spares.selectSocket(spare -> trySend(spare, target)) != null;
    } catch (UncheckedIOException e) {
      throw new IOException("cannot send through a spare socket", e);
    }
  }

  private boolean trySend(DatagramChannel spare, InetSocketAddress target) {
    try {
      return spare.send(transferBuffer, target) > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DatagramChannel openSpare() throws IOException {
    if (!channel.supportedOptions().contains(StandardSocketOptions.SO_REUSEPORT)) {
      throw new IOException("SO_REUSEPORT is not supported");
    }
    DatagramChannel spare = openChannel(localAddress);
    try {
      spare.setOption(StandardSocketOptions.SO_REUSEPORT, true).configureBlocking(false);
      channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
      spare.setOption(StandardSocketOptions.SO_RCVBUF, Poller.SOCKET_BUFFER_BYTES);
      spare.setOption(StandardSocketOptions.SO_SNDBUF, Poller.SOCKET_BUFFER_BYTES);
      spare.bind(localAddress);
      spare.register(selector, SelectionKey.OP_READ, (Runnable) () -> markReadable(spare));
      return spare;
    } catch (IOException e) {
      spare.close();
      throw e;
    } finally {
      channel.setOption(StandardSocketOptions.SO_REUSEPORT, false);
    }
  }

  private void markReadable(DatagramChannel readable) {
    if (!readableChannels.contains(readable)) {
      readableChannels.addLast(readable);
    }
  }

  private @Nullable InetSocketAddress receiveDatagram(DatagramChannel readable) {
    try {
      InetSocketAddress source = (InetSocketAddress) readable.receive(transferBuffer.clear());
      if (source != null) {
        readableChannels.addLast(readable);
      }
      return source;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot receive on UDP socket " + localAddress, e);
    }
  }
}
