package dev.orderpipe.io.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Network;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkServerTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 5000})
  void servesAPeerBesideConnectionsWithIncompleteRequests(int sentBytes) throws IOException {
    InetSocketAddress address;
    try (ServerSocket socket = new ServerSocket(0, 1, LOOPBACK)) {
      address = new InetSocketAddress(LOOPBACK, socket.getLocalPort());
    }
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
}
