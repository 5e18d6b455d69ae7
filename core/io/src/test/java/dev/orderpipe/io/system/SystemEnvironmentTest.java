package dev.orderpipe.io.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.io.system.scheduling.Threads;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SystemEnvironmentTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** Has no deadline, so a lost wake-up blocks it forever. */
  private record EchoAgent(Semaphore requests, Semaphore responses) implements Agent {
    @Override
    public int doWork(long nowNs) {
      int count = requests.drainPermits();
      responses.release(count);
      return count;
    }

    @Override
    public long getNextDeadlineNs() {
      return Long.MAX_VALUE;
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 20000"})
  void losesNoWakeUpAndStops(boolean usesNativeCalls, long spinNs) throws Exception {
    EchoAgent agent = new EchoAgent(new Semaphore(0), new Semaphore(0));
    try (var environment =
        new SystemEnvironment(new PollingSettings(usesNativeCalls, spinNs, true))) {
      Thread thread = Threads.startDaemon("polling", () -> environment.run(agent));
      for (int i = 0; i < 2000; i++) {
        agent.requests().release();
        environment.wakeUp();
        agent.responses().acquire();
      }
      environment.stop();
      assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
    }
  }

  @Test
  void exchangeTimesOutIfServerNeverAnswers() throws IOException {
    try (var environment = new SystemEnvironment();
        var server = new ServerSocket(0, 1, LOOPBACK)) {
      var address = new InetSocketAddress(LOOPBACK, server.getLocalPort());
      assertThatThrownBy(() -> environment.getNetwork().exchange(address, new byte[1]))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void bulkServerClosesOversizedRequestsAndKeepsServing() throws IOException {
    InetSocketAddress address;
    try (var placeholder = new ServerSocket(0, 1, LOOPBACK)) {
      address = new InetSocketAddress(LOOPBACK, placeholder.getLocalPort());
    }
    try (var environment = new SystemEnvironment();
        Closeable _ =
            environment.getNetwork().listen(address, (bytes, response) -> response.append(bytes))) {
      for (int i = 0; i < 20; i++) {
        try (var socket = new Socket(LOOPBACK, address.getPort())) {
          new DataOutputStream(socket.getOutputStream())
              .writeInt(i % 2 == 0 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
          assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
      }
      assertThat(environment.getNetwork().exchange(address, new byte[] {7})).containsExactly(7);
    }
  }
}
