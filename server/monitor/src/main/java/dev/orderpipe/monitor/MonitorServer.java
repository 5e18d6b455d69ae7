package dev.orderpipe.monitor;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.orderpipe.node.status.ClusterStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Serves the latest poll over HTTP. No request causes any traffic to the nodes. */
public final class MonitorServer implements AutoCloseable {
  private static final int NO_BODY = -1;

  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never modified.
  private record Resource(String mediaType, byte[] body) {}

  private final Map<String, Resource> resourcesByPath = new ConcurrentHashMap<>();
  private final ObjectMapper json =
      new ObjectMapper().enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING);
  private final ClusterHistory history = new ClusterHistory();
  private final HttpServer server;

  public MonitorServer(InetSocketAddress address, ClusterStatus status, Instant time)
      throws IOException {
    resourcesByPath.put("/", readPageFile("index.html", "text/html"));
    resourcesByPath.put("/page.css", readPageFile("page.css", "text/css"));
    resourcesByPath.put("/page.js", readPageFile("page.js", "text/javascript"));
    publishStatus(status, time);
    server = HttpServer.create(address, 0, "/", this::handleRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  public void publishStatus(ClusterStatus status, Instant time) throws IOException {
    ClusterHistory.ClusterView view = history.addStatus(status, time);
    String metrics = PrometheusText.formatMetrics(status, view.partitions());
    resourcesByPath.put(
        "/status.json", new Resource("application/json", json.writeValueAsBytes(view)));
    resourcesByPath.put(
        "/metrics",
        new Resource("text/plain; version=0.0.4", metrics.getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Resource resource = resourcesByPath.get(exchange.getRequestURI().getPath());
      if (resource == null) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, NO_BODY);
      } else if (!exchange.getRequestMethod().equals("GET")) {
        exchange.getResponseHeaders().set("Allow", "GET");
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_METHOD, NO_BODY);
      } else {
        exchange.getResponseHeaders().set("Content-Type", resource.mediaType() + "; charset=utf-8");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'");
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, resource.body().length);
        exchange.getResponseBody().write(resource.body());
      }
    }
  }

  private static Resource readPageFile(String name, String mediaType) throws IOException {
    try (InputStream input = MonitorServer.class.getResourceAsStream("/status-page/" + name)) {
      return new Resource(mediaType, Objects.requireNonNull(input).readAllBytes());
    }
  }
}
