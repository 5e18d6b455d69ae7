package dev.orderpipe.io.system.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Network;
import dev.orderpipe.io.system.SystemEnvironment;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkServerTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 5000})
  void servesAPeerBesideConnectionsWithIncompleteRequests(int sentBytes) throws IOException {
    InetSocketAddress address = findFreeAddress();
    byte[] frame = ByteBuffer.allocate(10_000).putInt(Network.MAX_BULK_MESSAGE_BYTES).array();
    List<Socket> idleSockets = new ArrayList<>();
    try (SystemEnvironment environment = new SystemEnvironment();
        Closeable _ =
            environment.getNetwork().listen(address, (bytes, response) -> response.append(bytes))) {
      for (int i = 0; i < 60; i++) {
        idleSockets.add(new Socket(LOOPBACK, address.getPort()));
        idleSockets.getLast().getOutputStream().write(frame, 0, sentBytes);
      }

      assertThat(environment.getNetwork().exchange(address, new byte[] {7})).containsExactly(7);
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void closesTheConnectionAfterAMarkedResponse() throws IOException {
    InetSocketAddress address = findFreeAddress();
    AtomicInteger requestCount = new AtomicInteger();
    Network.BulkHandler handler =
        (_, response) -> {
          requestCount.incrementAndGet();
          response.markLastOfConnection();
        };
    try (BulkServer _ = new BulkServer(address, handler);
        BulkConnection connection = new BulkConnection(SocketChannel.open(address))) {
      connection.writeMessage(new byte[1], 1);
      connection.readMessage(new BulkMessage());
      connection.writeMessage(new byte[1], 1);

      assertThatIOException().isThrownBy(() -> connection.readMessage(new BulkMessage()));
      assertThat(requestCount).hasValue(1);
    }
  }

  /** The repetition would be rejected as a replay, which would hide the handler's error. */
  @Test
  void clientDoesNotRepeatARequestThatTheHandlerHasFailed() throws IOException {
    InetSocketAddress address = findFreeAddress();
    AtomicInteger requestCount = new AtomicInteger();
    Network.BulkHandler handler =
        (_, _) -> {
          if (requestCount.incrementAndGet() > 1) {
            throw new IOException("request " + requestCount);
          }
        };
    try (SystemEnvironment environment = new SystemEnvironment();
        BulkServer _ = new BulkServer(address, handler)) {
      environment.getNetwork().exchange(address, new byte[1]);

      assertThatIOException()
          .isThrownBy(() -> environment.getNetwork().exchange(address, new byte[1]))
          .withMessageEndingWith("request 2");
    }
  }

  private static InetSocketAddress findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, LOOPBACK)) {
      return new InetSocketAddress(LOOPBACK, socket.getLocalPort());
    }
  }
}
