package dev.orderpipe.gateway.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.IoLoop;
import dev.orderpipe.gateway.net.Protocol;
import dev.orderpipe.gateway.net.TcpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client on a real socket that reads nothing until the gateway has ended the session. */
@Timeout(120)
class FixLogoutTest {
  enum Ending {
    LOGOUT,
    LOGOUT_AND_HEARTBEATS,
    LOGOUT_AND_HALF_CLOSE,
    SEQUENCE_ERROR
  }

  /** 50,000 reports of it exceed the sockets' buffers, but not the gateway's limit of 16 MiB. */
  private static final String LONG_ORDER = FixFixture.ORDER.replace("=A", "=" + "A".repeat(64));

  private FixFixture fixture;
  private Selector selector;
  private IoLoop loop;
  private TcpServer server;
  private SocketChannel client;
  private Protocol protocol;
  private int acceptedCount;
  private int nextNumber = 2;

  @BeforeEach
  void logOn(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    selector = Selector.open();
    InetAddress host = InetAddress.getLoopbackAddress();
    Endpoint endpoint = new Endpoint(new InetSocketAddress(host, 0), null);
    loop = new IoLoop(selector, () -> {}, 1, peer -> protocol = fixture.createProtocol(peer));
    server =
        new TcpServer(
            endpoint, endpoint.openListener(), List.of(loop), new ConnectionLimit(10, fixture));
    client = SocketChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 128 << 10);
    client.connect(new InetSocketAddress(host, server.getPort()));
    client.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    sendFields(fixture.formatLogon());
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    server.close();
    loop.shutDown("the test has ended");
    selector.close();
  }

  @ParameterizedTest
  @CsvSource({
    "50000, LOGOUT",
    "3000, LOGOUT_AND_HEARTBEATS",
    "50000, LOGOUT_AND_HALF_CLOSE",
    "50000, SEQUENCE_ERROR"
  })
  void everyReportAndTheLogoutArrive(int orderCount, Ending ending) throws IOException {
    for (int index = 0; index < orderCount; index++) {
      acceptOrders();
      sendMessage('D', LONG_ORDER);
    }
    if (ending == Ending.SEQUENCE_ERROR) {
      pollUntil(() -> acceptedCount == orderCount);
      sendFields(TestConnection.addHeader('0', 1, ""));
    } else {
      sendMessage('5', "");
    }
    if (ending == Ending.LOGOUT_AND_HALF_CLOSE) {
      client.shutdownOutput();
    }
    pollUntil(protocol::isFinished);
    for (int index = 0; ending == Ending.LOGOUT_AND_HEARTBEATS && index < 20; index++) {
      fixture.advanceTime(Duration.ofSeconds(1));
      sendMessage('0', "");
    }

    String[] messages = readToEnd().split("8=FIX.4.4\001", -1);
    assertThat(messages.length - 1).as("Logon, reports and Logout").isEqualTo(orderCount + 2);
    assertThat(messages[messages.length - 1]).contains("\00135=5\001");
  }

  @Test
  void aHalfCloseLosesNoReportOfAnUnansweredOrder() throws IOException {
    sendMessage('D', FixFixture.ORDER);
    sendMessage('5', "");
    client.shutdownOutput();
    pollUntil(() -> protocol != null && protocol.isFinished());

    assertThat(readToEnd()).containsSubsequence("\001150=0\001", "\00135=5\001");
  }

  private void acceptOrders() {
    while (!fixture.pipeline.calls.isEmpty()) {
      fixture.pipeline.acceptCall();
      acceptedCount++;
    }
  }

  private void sendMessage(char type, String fields) throws IOException {
    sendFields(TestConnection.addHeader(type, nextNumber++, fields));
  }

  private void sendFields(String fields) throws IOException {
    ByteBuffer bytes = ISO_8859_1.encode(TestConnection.frameFields(fields).replace('|', '\001'));
    while (bytes.hasRemaining()) {
      client.write(bytes);
      pollServer();
    }
  }

  private String readToEnd() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocateDirect(16 << 20);
    while (client.read(bytes) >= 0) {
      pollServer();
    }
    return ISO_8859_1.decode(bytes.flip()).toString();
  }

  private void pollUntil(BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      selector.select(_ -> {}, 10);
      fixture.advanceTime(Duration.ofMillis(100));
      pollServer();
      acceptOrders();
    }
  }

  private void pollServer() throws IOException {
    assertThat(Thread.interrupted()).as("whether the test has timed out").isFalse();
    selector.selectNow(key -> ((Runnable) key.attachment()).run());
    server.doWork(fixture.getMonotonicNs());
    loop.doWork(fixture.getMonotonicNs());
  }
}
