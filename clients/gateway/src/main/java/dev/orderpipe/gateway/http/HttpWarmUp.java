package dev.orderpipe.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.protocol.Reason;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JVM compile the HTTP path, on a private server whose requests reach no cluster. See
 * journal/http-server.md.
 */
public final class HttpWarmUp implements SharedPipeline {
  private static final String CLIENT_NAME = "http-warm-up";
  private static final int REQUESTS_PER_CONNECTION = 200;
  private static final int TRADING_DAY = 20270108;

  /** Only the server's one event loop changes it. */
  private volatile long acceptedCount;

  private HttpWarmUp() {}

  /**
   * Runs for {@code duration}, and returns the number of requests. Fills {@code scratchDirectory}.
   */
  public static long sendTraffic(Duration duration, Path scratchDirectory) throws IOException {
    ClientRegistry clients = new ClientRegistry(scratchDirectory);
    String password =
        clients.addClient(CLIENT_NAME, new Permissions(AccountSet.parse("1"), Set.of()));
    String credentials =
        Base64.getEncoder().encodeToString((CLIENT_NAME + ":" + password).getBytes(UTF_8));
    Clock clock = new SystemClock();
    HttpWarmUp pipeline = new HttpWarmUp();
    Endpoint endpoint =
        new Endpoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
    ConnectionLimit limit = new ConnectionLimit(ConnectionLimit.MAX_CONNECTIONS, clock);
    try (ServerSocketChannel listener = endpoint.openListener();
        ApiServer server = new ApiServer(1, limit, new GatewayMetrics())) {
      server.serveApi(
          endpoint,
          listener,
          new ApiHandler(
              new ClientReloader(clients, clock),
              Runnable::run,
              pipeline,
              OrderEvents.createUnconnected(clock)));
      long endNs = clock.getMonotonicNs() + duration.toNanos();
      do {
        try (SocketChannel channel = SocketChannel.open(listener.getLocalAddress())) {
          sendRequests(channel, credentials);
        }
      } while (clock.getMonotonicNs() < endNs);
    }
    return pipeline.acceptedCount;
  }

  @Override
  public void submitCall(Request request, Consumer<DispatchResult> listener) {
    long sequence = acceptedCount + 1;
    acceptedCount = sequence;
    listener.accept(
        DispatchResult.fromResult(
            Result.create(Reason.OK, 0, TRADING_DAY, sequence, /* duplicate= */ false)));
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    throw new IllegalStateException("a warm-up order was rejected: " + rejection.cause());
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
    return 0;
  }

  @Override
  public int getPartitionCount() {
    return 1;
  }

  @Override
  public int getTradingDay(long account) {
    return TRADING_DAY;
  }

  @Override
  public @Nullable Reason findRefusalReason() {
    return null;
  }

  private static void sendRequests(SocketChannel channel, String credentials) throws IOException {
    ByteBuffer response = ByteBuffer.allocate(Endpoint.MAX_MESSAGE_BYTES);
    for (int number = 0; number < REQUESTS_PER_CONNECTION; number++) {
      channel.write(ByteBuffer.wrap(formatRequest(number, credentials).getBytes(UTF_8)));
      response.clear();
      do {
        if (channel.read(response) < 0) {
          throw new EOFException("the warm-up connection has ended");
        }
      } while (response.get(Math.max(0, response.position() - 2)) != '}');
    }
  }

  private static String formatRequest(int number, String credentials) {
    boolean isCancel = number % 3 == 0;
    String body =
        "{\"account\":1,\"id\":\"R-"
            + number
            + "\",\"trading_day\":"
            + TRADING_DAY
            + (isCancel
                ? ",\"order_id\":\"R-1\"}"
                : ",\"symbol\":\"BRK.B\",\"side\":\"buy\",\"quantity\":10,\"price\":\"412.50\"}");
    return "POST /v1/"
        + (isCancel ? "cancels" : "orders")
        + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic "
        + credentials
        + "\r\nContent-Type: application/json\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }
}
