package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.HttpFixture.DEPOSIT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.net.Endpoint;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiServerTest {
  private HttpFixture fixture;
  private final List<Socket> sockets = new ArrayList<>();
  private ApiServer server;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new HttpFixture(directory);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Endpoint endpoint = new Endpoint(address, null);
    server = ApiServer.start(endpoint, endpoint.openListener(), fixture.clients, fixture);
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
    for (int index = 0; index < Endpoint.MAX_CONNECTIONS + 100; index++) {
      openSocket("127.0.0.2");
    }

    assertThat(postDeposit(openSocket("127.0.0.2"))).contains("accepted");
    assertThat(postDeposit(slow)).contains("accepted");
    assertThat(postDeposit(authenticated)).contains("accepted");
    assertThat(sockets.get(2).getInputStream().read())
        .as("the oldest idle connection")
        .isEqualTo(-1);
  }

  @Test
  void answersAClientThatHasClosedItsOutput() throws IOException {
    Socket socket = openSocket("127.0.0.1");
    socket.getOutputStream().write(fixture.formatPost(DEPOSIT).repeat(2).getBytes(ISO_8859_1));
    socket.shutdownOutput();

    assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
        .containsSubsequence("accepted", "accepted");
  }

  private Socket openSocket(String sourceAddress) throws IOException {
    sockets.add(
        new Socket(
            InetAddress.getLoopbackAddress(),
            server.getPort(),
            InetAddress.ofLiteral(sourceAddress),
            0));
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
