package dev.orderpipe.benchmarks.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;

/**
 * Persistent HTTP/1.1 connections with one request at a time each. It uses plain sockets, so that
 * little of the measured time is spent in the client.
 */
final class HttpDriver implements Driver {
  /** Divides the block length, so a cancel uses the connection of its order. */
  private static final int CONNECTION_COUNT = TestRequest.BLOCK_LENGTH / 4;

  /** The first of {@code requests} has been sent. */
  private record Connection(
      SocketChannel channel, Queue<TestRequest> requests, ByteBuffer response) {}

  private final List<Connection> connections = new ArrayList<>();
  private final Selector selector = Selector.open();
  private final IntConsumer listener;
  private final String headers;

  HttpDriver(int port, String name, String password, IntConsumer listener) throws IOException {
    this.listener = listener;
    headers =
        "Host: localhost\r\nContent-Type: application/json\r\nAuthorization: Basic "
            + Base64.getEncoder().encodeToString((name + ":" + password).getBytes(UTF_8));
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      SocketChannel channel =
          SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      connections.add(new Connection(channel, new ArrayDeque<>(), ByteBuffer.allocate(4096)));
      channel
          .setOption(StandardSocketOptions.TCP_NODELAY, true)
          .configureBlocking(false)
          .register(selector, SelectionKey.OP_READ, connections.getLast());
    }
  }

  @Override
  public void sendRequest(TestRequest request) throws IOException {
    Connection connection = connections.get(request.index() % CONNECTION_COUNT);
    connection.requests.add(request);
    if (connection.requests.size() == 1) {
      writeFirstRequest(connection);
    }
  }

  @Override
  public void pollAnswers() throws IOException {
    selector.selectNow();
    for (SelectionKey key : selector.selectedKeys()) {
      readResponse((Connection) key.attachment());
    }
    selector.selectedKeys().clear();
  }

  @Override
  public void close() throws IOException {
    selector.close();
    for (Connection connection : connections) {
      connection.channel.close();
    }
  }

  private void readResponse(Connection connection) throws IOException {
    if (connection.channel.read(connection.response) < 0) {
      throw new EOFException("the gateway has closed an HTTP connection");
    }
    String text = UTF_8.decode(connection.response.duplicate().flip()).toString();
    if (!text.endsWith("}\n")) {
      return;
    }
    connection.response.clear();
    TestRequest request = connection.requests.remove();
    if (text.contains("\"accepted\"")) {
      listener.accept(request.index());
    }
    if (!connection.requests.isEmpty()) {
      writeFirstRequest(connection);
    }
  }

  private void writeFirstRequest(Connection connection) throws IOException {
    TestRequest request = connection.requests.element();
    String fields =
        request.isCancel()
            ? "\"order_id\":\"" + request.getOrderId() + "\""
            : "\"symbol\":\"ACME\",\"side\":\"buy\",\"quantity\":10,\"price\":\"1.00\"";
    String body =
        "{\"account\":"
            + request.getAccount()
            + ",\"id\":\""
            + request.getId()
            + "\","
            + fields
            + "}";
    String path = request.isCancel() ? "/v1/cancels" : "/v1/orders";
    // The socket's buffer is empty, so it takes the whole request.
    connection.channel.write(
        UTF_8.encode(
            "POST %s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(path, headers, body.length(), body)));
  }
}
