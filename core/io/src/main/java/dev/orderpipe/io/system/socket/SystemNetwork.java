package dev.orderpipe.io.system.socket;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.MessageSource;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's UDP and TCP. */
public final class SystemNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(SystemNetwork.class);

  private final BulkClient bulkClient = new BulkClient();
  private final Poller poller;
  private final Metrics metrics;

  public SystemNetwork(Poller poller, Metrics metrics) {
    this.poller = poller;
    this.metrics = metrics;
  }

  @Override
  public DatagramSocket openDatagramSocket(InetSocketAddress address) throws IOException {
    try {
      Poller.Socket socket = poller.openSocket(requireResolved(address));
      reportReceiveBuffer(address, socket.getReceiveBufferBytes());
      return socket;
    } catch (BindException e) {
      throw describeBindFailure("UDP", address, e);
    }
  }

  /** Unlike {@link #openDatagramSocket}, allocates no buffers and does not warn of their size. */
  @Override
  public boolean canBindDatagramSocket(InetSocketAddress address) {
    try (DatagramChannel channel = DatagramChannel.open()) {
      channel.bind(address);
      return true;
    } catch (IOException | UnsupportedAddressTypeException _) {
      return false;
    }
  }

  @Override
  public Closeable listen(InetSocketAddress address, BulkHandler handler) throws IOException {
    try {
      return new BulkServer(requireResolved(address), handler);
    } catch (BindException e) {
      throw describeBindFailure("TCP", address, e);
    }
  }

  @Override
  public void exchange(InetSocketAddress target, byte[] request, BulkMessage response)
      throws IOException {
    try (MessageSource messages = startExchange(target, request, BULK_TIMEOUT_MS)) {
      messages.readMessage(response);
    }
  }

  @Override
  public MessageSource startExchange(InetSocketAddress target, byte[] request, int timeoutMs) {
    return bulkClient.startExchange(target, request, timeoutMs);
  }

  /** Warns only for fixed ports: a client's socket, on a free port, receives far less. */
  private void reportReceiveBuffer(InetSocketAddress address, int bufferBytes) {
    metrics.register("socket_receive_buffer_bytes").set(bufferBytes);
    if (address.getPort() != 0 && bufferBytes < Poller.SOCKET_BUFFER_BYTES) {
      LOG.warn(
          "UDP port {} has a receive buffer of {} bytes, so bursts can be lost."
              + " Set net.core.rmem_max to at least {}.",
          address.getPort(),
          bufferBytes,
          Poller.SOCKET_BUFFER_BYTES);
    }
  }

  private static InetSocketAddress requireResolved(InetSocketAddress address)
      throws UnknownHostException {
    if (address.isUnresolved()) {
      throw new UnknownHostException("cannot resolve host " + address.getHostString());
    }
    return address;
  }

  private static BindException describeBindFailure(
      String protocol, InetSocketAddress address, BindException cause) {
    return new BindException(
        "cannot bind %s port %d on %s: %s"
            .formatted(protocol, address.getPort(), address.getHostString(), cause.getMessage()));
  }
}
