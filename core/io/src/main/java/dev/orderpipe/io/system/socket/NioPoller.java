package dev.orderpipe.io.system.socket;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.atomic.AtomicLong;

/** The portable poller, which needs no JVM flag. */
public final class NioPoller implements Poller {
  private static final long NS_PER_MS = 1_000_000;

  private final Selector selector;
  private final WakeUpTimer timer = new WakeUpTimer(this::wakeUp);

  /** Shared by all sockets: its contents never outlive one system call. */
  private final ByteBuffer transferBuffer = ByteBuffer.allocateDirect(MAX_DATAGRAM_BYTES);

  private final byte[] receivedBytes = new byte[MAX_DATAGRAM_BYTES];

  private final AtomicLong failedSends;

  public NioPoller(Selector selector, AtomicLong failedSends) {
    this.selector = selector;
    this.failedSends = failedSends;
  }

  @Override
  public Socket openSocket(InetSocketAddress address) throws IOException {
    DatagramChannel channel = NioSocket.openChannel(address);
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      channel.bind(address).configureBlocking(false);
      NioSocket socket =
          new NioSocket(channel, selector, transferBuffer, receivedBytes, failedSends);
      channel.register(selector, SelectionKey.OP_READ, (Runnable) socket::markReadable);
      return socket;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public boolean poll(long timeoutNs) throws IOException {
    if (timeoutNs == 0) {
      return selector.selectNow(NioPoller::runAttachment) > 0;
    }
    if (timeoutNs < NS_PER_MS) {
      timer.schedule(timeoutNs);
    }
    return selector.select(NioPoller::runAttachment, Math.max(1, timeoutNs / NS_PER_MS)) > 0;
  }

  @Override
  public void wakeUp() {
    selector.wakeup();
  }

  @Override
  public void close() throws IOException {
    timer.close();
    if (selector.isOpen()) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
      selector.close();
    }
  }

  private static void runAttachment(SelectionKey key) {
    ((Runnable) key.attachment()).run();
  }
}
