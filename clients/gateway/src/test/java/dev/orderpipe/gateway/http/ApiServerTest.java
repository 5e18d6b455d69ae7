package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.HttpFixture.DEPOSIT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.io.system.SystemClock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiServerTest {
  private static final int MAX_CONNECTIONS = 1024;

  private HttpFixture fixture;
  private final List<Socket> sockets = new ArrayList<>();
  private ApiServer server;
  private int port;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new HttpFixture(directory);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Endpoint endpoint = new Endpoint(address, null);
    ServerSocketChannel listener = endpoint.openListener();
    port = listener.socket().getLocalPort();
    server =
        new ApiServer(1, new ConnectionLimit(MAX_CONNECTIONS, new SystemClock()), fixture.metrics);
    server.serveApi(endpoint, listener, HttpFixture.createHandler(fixture.clients, fixture));
  }

  @AfterEach
  void closeSockets() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void idleConnectionsWithoutAPasswordLockNoClientOut() throws IOException {
    Socket authenticated = openSocket("127.0.0.2");
    assertThat(postDeposit(authenticated)).contains("accepted");
    Socket slow = openSocket("127.0.0.1");
    for (int index = 0; index < MAX_CONNECTIONS + 100; index++) {
      openSocket("127.0.0.2");
    }

    assertThat(postDeposit(openSocket("127.0.0.2"))).contains("accepted");
    assertThat(postDeposit(slow)).contains("accepted");
    assertThat(postDeposit(authenticated)).contains("accepted");
    assertThat(new String(sockets.get(2).getInputStream().readAllBytes(), ISO_8859_1))
        .as("the oldest idle connection")
        .contains(" 503 ", "limit of 1024 connections");
  }

  @Test
  void answersAClientThatHasClosedItsOutput() throws IOException {
    Socket socket = openSocket("127.0.0.1");
    socket.getOutputStream().write(fixture.formatPost(DEPOSIT).repeat(2).getBytes(ISO_8859_1));
    socket.shutdownOutput();

    assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
        .containsSubsequence("accepted", "accepted");
  }

  @Test
  void stopsReadingFromAClientThatNeverReads() throws Exception {
    Socket socket = openSocket("127.0.0.1");
    byte[] requests =
        "GET /openapi.yaml HTTP/1.1\r\nHost: a\r\n\r\n".repeat(1000).getBytes(ISO_8859_1);

    // Far more than the sockets' buffers hold, so the write blocks until the gateway closes.
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 2000; count++) {
                socket.getOutputStream().write(requests);
              }
            })
        .isInstanceOf(SocketException.class);
  }

  private Socket openSocket(String sourceAddress) throws IOException {
    sockets.add(
        new Socket(
            InetAddress.getLoopbackAddress(), port, InetAddress.ofLiteral(sourceAddress), 0));
    sockets.getLast().setSoTimeout(60_000);
    return sockets.getLast();
  }

  /** Returns the body of the response, or an empty string if there is none. */
  private String postDeposit(Socket socket) throws IOException {
    socket.getOutputStream().write(fixture.formatPost(DEPOSIT).getBytes(ISO_8859_1));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
        .lines()
        .filter(line -> line.startsWith("{"))
        .findFirst()
        .orElse("");
  }
}
