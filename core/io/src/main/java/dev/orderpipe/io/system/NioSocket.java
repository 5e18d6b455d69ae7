package dev.orderpipe.io.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Selector;
import java.nio.channels.UnresolvedAddressException;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket that makes one system call per datagram. */
final class NioSocket implements Poller.Socket {
  private static final Logger LOG = LoggerFactory.getLogger(NioSocket.class);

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
    while (isReadable && count < limit) {
      InetSocketAddress source = receiveDatagram();
      if (source == null) {
        isReadable = false;
      } else {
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
      if (channel.send(transferBuffer.clear().put(data, offset, length).flip(), target) < length) {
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

  private @Nullable InetSocketAddress receiveDatagram() {
    try {
      return (InetSocketAddress) channel.receive(transferBuffer.clear());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot receive on UDP socket " + localAddress, e);
    }
  }
}
