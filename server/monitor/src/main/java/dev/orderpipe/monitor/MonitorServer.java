package dev.orderpipe.monitor;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.orderpipe.node.status.ClusterStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Serves the latest poll over HTTP. No request causes any traffic to the nodes. */
public final class MonitorServer implements AutoCloseable {
  private static final int NO_BODY = -1;

  private record Resource(String mediaType, String body) {}

  private record Poll(Instant time, ObjectNode view, String metrics) {}

  private final Map<String, Resource> pageFilesByPath =
      Map.of(
          "/", readPageFile("index.html", "text/html"),
          "/page.css", readPageFile("page.css", "text/css"),
          "/page.js", readPageFile("page.js", "text/javascript"),
          "/chart.js", readPageFile("chart.js", "text/javascript"));
  private final ObjectMapper json =
      new ObjectMapper().enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING);
  private final ClusterHistory history = new ClusterHistory();
  private final HttpServer server;
  private final InstantSource clock;
  private volatile Poll latestPoll;

  public MonitorServer(
      InetSocketAddress address, InstantSource clock, ClusterStatus status, Instant time)
      throws IOException {
    this.clock = clock;
    latestPoll = createPoll(status, time);
    server = HttpServer.create(address, 0, "/", this::handleRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  public void publishStatus(ClusterStatus status, Instant time) {
    latestPoll = createPoll(status, time);
  }

  private Poll createPoll(ClusterStatus status, Instant time) {
    ClusterHistory.ClusterView view = history.addStatus(status, time);
    return new Poll(
        time, json.valueToTree(view), PrometheusText.formatMetrics(status, view.partitions()));
  }

  /** The age is computed for each request, so it keeps growing if the polling thread is stuck. */
  private @Nullable Resource findResource(String path) {
    Poll poll = latestPoll;
    Duration age = Duration.between(poll.time(), clock.instant());
    return switch (path) {
      case "/status.json" ->
          new Resource(
              "application/json",
              json.createObjectNode().put("ageMs", age.toMillis()).setAll(poll.view()).toString());
      case "/metrics" ->
          new Resource("text/plain; version=0.0.4", poll.metrics() + PrometheusText.formatAge(age));
      default -> pageFilesByPath.get(path);
    };
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Resource resource = findResource(exchange.getRequestURI().getPath());
      if (resource == null) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, NO_BODY);
      } else if (!exchange.getRequestMethod().equals("GET")) {
        exchange.getResponseHeaders().set("Allow", "GET");
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_METHOD, NO_BODY);
      } else {
        exchange.getResponseHeaders().set("Content-Type", resource.mediaType() + "; charset=utf-8");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'");
        byte[] body = resource.body().getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private static Resource readPageFile(String name, String mediaType) throws IOException {
    try (InputStream input = MonitorServer.class.getResourceAsStream("/status-page/" + name)) {
      return new Resource(
          mediaType,
          new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8));
    }
  }
}
