package dev.orderpipe.gateway.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Echoes on three threads, between which the connections move, with full queues in both directions.
 * A lost wake-up hangs it.
 */
@Timeout(120)
class TcpServerTest {
  private static final int CLIENT_COUNT = 8;
  private static final int BYTES_PER_CLIENT = 6 << 20;
  private static final String PASSWORD = "password";
  private static final int KEY_COUNT = 3;

  private final Map<Integer, Set<Thread>> threadsByKey = new ConcurrentHashMap<>();
  private final AtomicInteger moveCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(strings = {"", "TLSv1.2", "TLSv1.3"})
  void passesEveryByteInOrder(String tlsVersion, @TempDir Path directory) throws Exception {
    Path keyStore = directory.resolve("test.p12");
    TlsIdentity tls = tlsVersion.isEmpty() ? null : createIdentity(keyStore);
    SocketFactory sockets =
        tls == null ? SocketFactory.getDefault() : createFactory(tlsVersion, keyStore);
    Endpoint endpoint =
        new Endpoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls);
    ConnectionLimit limit = new ConnectionLimit(CLIENT_COUNT, new SystemClock());
    Selector selector = Selector.open();
    Selector secondSelector = Selector.open();
    Selector thirdSelector = Selector.open();
    try (ExecutorService clients = Executors.newCachedThreadPool();
        SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE, selector);
        SystemEnvironment second = new SystemEnvironment(PollingSettings.PORTABLE, secondSelector);
        SystemEnvironment third = new SystemEnvironment(PollingSettings.PORTABLE, thirdSelector)) {
      IoLoop ownLoop = new IoLoop(selector, environment::wakeUp, 1, Echo::new);
      IoLoop secondLoop = new IoLoop(secondSelector, second::wakeUp, 1, Echo::new);
      IoLoop thirdLoop = new IoLoop(thirdSelector, third::wakeUp, 1, Echo::new);
      List<Future<?>> threads =
          List.of(
              clients.submit(() -> second.run(secondLoop)),
              clients.submit(() -> third.run(thirdLoop)));
      try (TcpServer server =
          new TcpServer(
              endpoint, endpoint.openListener(), List.of(ownLoop, secondLoop, thirdLoop), limit)) {
        List<Future<?>> results = new ArrayList<>();
        for (int seed = 0; seed < CLIENT_COUNT; seed++) {
          SplittableRandom random = new SplittableRandom(seed);
          results.add(
              clients.submit(() -> exchangeBytes(sockets, server.getPort(), random, clients)));
        }
        while ((limit.getCount() > 0 || !results.stream().allMatch(Future::isDone))
            && !Thread.currentThread().isInterrupted()) {
          environment.runCycle(ownLoop);
        }
        for (Future<?> result : results) {
          result.get();
        }
      } finally {
        second.stop();
        third.stop();
        for (Future<?> thread : threads) {
          thread.get();
        }
      }
    }
    assertThat(threadsByKey.values()).allMatch(names -> names.size() == 1);
    assertThat(moveCount.get()).isPositive();
  }

  private static Void exchangeBytes(
      SocketFactory sockets, int port, SplittableRandom random, ExecutorService executor)
      throws Exception {
    byte[] bytes = new byte[BYTES_PER_CLIENT];
    random.nextBytes(bytes);
    try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
      Future<?> writing =
          executor.submit(
              () -> {
                for (int start = 0, length; start < bytes.length; start += length) {
                  length =
                      Math.min(bytes.length - start, 1 + random.nextInt(1 << random.nextInt(17)));
                  socket.getOutputStream().write(bytes, start, length);
                }
                return null;
              });
      assertThat(ByteBuffer.wrap(socket.getInputStream().readNBytes(bytes.length)))
          .isEqualTo(ByteBuffer.wrap(bytes));
      writing.get();
    }
    return null;
  }

  private static TlsIdentity createIdentity(Path keyStore)
      throws IOException, InterruptedException {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=test",
                "-keystore",
                keyStore.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(process.waitFor()).isZero();
    return new TlsIdentity(
        keyStore, Files.writeString(keyStore.resolveSibling("password"), PASSWORD));
  }

  private static SocketFactory createFactory(String tlsVersion, Path keyStore) throws Exception {
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(KeyStore.getInstance(keyStore.toFile(), PASSWORD.toCharArray()));
    SSLContext context = SSLContext.getInstance(tlsVersion);
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }

  /**
   * Its timer does nothing, so only the queues' signals make it progress. The first byte is its
   * key.
   */
  private final class Echo implements Protocol {
    private final Peer peer;
    private boolean hasKey;

    Echo(Peer peer) {
      this.peer = peer;
    }

    @Override
    public void processInput(ByteBuffer input) {
      if (!hasKey && input.hasRemaining()) {
        int key = Math.floorMod(input.get(input.position()), KEY_COUNT);
        if (peer.tryMoveConnection(key)) {
          moveCount.incrementAndGet();
          return;
        }
        hasKey = true;
        threadsByKey
            .computeIfAbsent(key, _ -> ConcurrentHashMap.newKeySet())
            .add(Thread.currentThread());
      }
      if (peer.isWritable()) {
        peer.sendBytes(input);
      }
    }

    @Override
    public boolean writeOutput() {
      return true;
    }

    @Override
    public boolean isReading() {
      return peer.isWritable();
    }

    @Override
    public boolean isAuthenticated() {
      return true;
    }

    @Override
    public void checkTimers() {}

    @Override
    public boolean isFinished() {
      return false;
    }

    @Override
    public boolean isDraining() {
      return false;
    }

    @Override
    public boolean tryEndInput() {
      return false;
    }

    @Override
    public void onDisconnect(String cause) {}

    @Override
    public void onShutdown(String cause) {}
  }
}
