package dev.orderpipe.gateway.monitoring;

import dev.orderpipe.gateway.monitoring.ClientMetrics.Metric;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** The gateway's metrics, and their Prometheus text format. Thread-safe. */
public final class GatewayMetrics {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String PREFIX = "orderpipe_gateway_";

  private record Source(String description, LongSupplier value) {}

  /** At most one entry per client's file. */
  private final Map<String, ClientMetrics> metricsByClient = new ConcurrentHashMap<>();

  private final Map<String, Source> sourcesByName = new ConcurrentSkipListMap<>();

  /** {@code clientName} must be authenticated, so it needs no escaping. */
  public ClientMetrics getClientMetrics(String clientName) {
    return metricsByClient.computeIfAbsent(clientName, _ -> new ClientMetrics());
  }

  /** Adds a metric of the whole gateway. Any thread may call {@code value}. */
  public void addMetric(String name, String description, LongSupplier value) {
    sourcesByName.put(name, new Source(description, value));
  }

  public String formatMetrics() {
    StringBuilder text = new StringBuilder();
    sourcesByName.forEach(
        (name, source) -> {
          appendHeader(text, name, source.description);
          text.append(PREFIX).append(name).append(' ').append(source.value.getAsLong());
          text.append('\n');
        });
    for (Metric metric : Metric.values()) {
      String name = metric.name().toLowerCase(Locale.ROOT);
      appendHeader(text, name, metric.description);
      metricsByClient.forEach(
          (client, metrics) -> {
            text.append(PREFIX).append(name).append("{client=\"").append(client).append("\"} ");
            text.append(metrics.getValue(metric)).append('\n');
          });
    }
    return text.toString();
  }

  private static void appendHeader(StringBuilder text, String name, String description) {
    String type = name.endsWith("_total") ? "counter" : "gauge";
    text.append("# HELP %1$s %2$s\n# TYPE %1$s %3$s\n".formatted(PREFIX + name, description, type));
  }
}
