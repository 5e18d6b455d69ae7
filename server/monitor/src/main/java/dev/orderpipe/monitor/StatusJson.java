package dev.orderpipe.monitor;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.orderpipe.node.status.AuditCoverage;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.LimitUsage;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.PartitionStatus;
import dev.orderpipe.node.status.SiteStatus;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.PidFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Prints a cluster's status as JSON. */
public final class StatusJson {
  private final Cluster cluster;
  private final JsonGenerator json;
  private final boolean includeMetrics;

  private StatusJson(Cluster cluster, JsonGenerator json, boolean includeMetrics) {
    this.includeMetrics = includeMetrics;
    this.cluster = cluster;
    this.json = json;
  }

  /** {@code time} is the start of the query. */
  public static void printStatus(
      Cluster cluster,
      ClusterStatus status,
      Instant time,
      boolean includeMetrics,
      PrintWriter output)
      throws IOException {
    try (JsonGenerator json = new JsonFactory().createGenerator(output)) {
      json.useDefaultPrettyPrinter().disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
      new StatusJson(cluster, json, includeMetrics).writeCluster(status, time);
    }
    output.println();
  }

  private void writeCluster(ClusterStatus status, Instant time) throws IOException {
    json.writeStartObject();
    json.writeBooleanField("available", status.isAvailable());
    json.writeStringField("state", status.getState().toString());
    json.writeStringField("summary", status.describeState());
    json.writeStringField("time", time.toString());
    json.writeArrayFieldStart("partitions");
    for (PartitionStatus partition : status.partitions()) {
      writePartition(partition);
    }
    json.writeEndArray();
    json.writeArrayFieldStart("nodes");
    for (NodeSummary node : status.nodes()) {
      writeNode(node);
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void writePartition(PartitionStatus partition) throws IOException {
    json.writeStartObject();
    json.writeNumberField("partition", partition.partition());
    json.writeStringField("state", partition.state().toString());
    json.writeStringField("cause", partition.cause());
    PartitionMap map = cluster.config().getPartitionMap();
    json.writeStringField("hash_range", map.getRange(partition.partition()).toString());
    Optional<Split> origin = map.findOrigin(partition.partition());
    json.writeObjectField("parent", origin.map(Split::parent).orElse(null));
    json.writeObjectField("fork_sequence", origin.map(Split::forkSequence).orElse(null));
    json.writeObjectField(
        "trading_day", partition.tradingDay() == 0 ? null : partition.tradingDay());
    json.writeNumberField("trading_day_sequence", partition.tradingDaySequence());
    json.writeNumberField("end_of_day_sequence", partition.endOfDaySequence());
    json.writeStringField("trading_date", Objects.toString(partition.getTradingDate(), null));
    AuditCoverage audit = partition.audit();
    json.writeStringField("audit_start", audit == null ? null : audit.start().toString());
    SiteStatus site = partition.site();
    json.writeStringField("site_role", site.role().toString());
    json.writeStringField("timeline", Timeline.formatId(site.timelineId()));
    json.writeObjectField("standby_lag_ms", site.hasStandby() ? site.lagMillis() : null);
    json.writeObjectFieldStart("limits");
    for (LimitUsage usage : partition.limits()) {
      json.writeObjectFieldStart(usage.limit().getKey());
      json.writeNumberField("used", usage.used());
      json.writeNumberField("max", usage.max());
      json.writeEndObject();
    }
    json.writeEndObject();
    json.writeArrayFieldStart("warnings");
    for (String warning : partition.warnings()) {
      json.writeString(warning);
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void writeNode(NodeSummary summary) throws IOException {
    NodeConfig node = summary.node();
    json.writeStartObject();
    json.writeStringField("name", node.name());
    json.writeNumberField("partition", node.partition());
    json.writeStringField("role", node.id().role().toString());
    json.writeStringField("state", summary.getState().toString());
    json.writeBooleanField("leader", summary.leader());
    json.writeStringField("ejection_cause", summary.ejectionCause());
    json.writeStringField("host", node.getHost());
    json.writeArrayFieldStart("udp_ports");
    json.writeNumber(node.address().getPort());
    json.writeEndArray();
    json.writeStringField("data_directory", cluster.directory().getDataDirectory(node).toString());
    if (summary.report() == null) {
      writeMissingReport(node);
    } else {
      writeReport(summary.report());
    }
    json.writeEndObject();
  }

  /** A local process that does not answer, such as a paused one, still has a known ID. */
  private void writeMissingReport(NodeConfig node) throws IOException {
    json.writeObjectField(
        "pid", cluster.getPidFile(node).findOwner().map(PidFile.Owner::pid).orElse(null));
    json.writeNumberField("applied", 0);
    writeDigests(Map.of());
  }

  private void writeReport(NodeReport report) throws IOException {
    NodeStatus status = report.status();
    json.writeNumberField("pid", report.pid());
    json.writeNumberField("applied", status.appliedSequence());
    writeDigests(status.digests());
    json.writeStringField("profile", report.getProfileName());
    json.writeNumberField("active_version", report.getActiveVersion());
    json.writeNumberField("min_version", report.getMetric(SummaryMetrics.MIN_VERSION));
    json.writeNumberField("max_version", report.getMaxVersion());
    json.writeNumberField("view", status.view());
    json.writeNumberField("epoch", status.epoch());
    json.writeStringField("detail", status.detail());
    if (includeMetrics) {
      json.writeObjectFieldStart("metrics");
      for (var metric : report.metrics().entrySet()) {
        json.writeNumberField(metric.getKey(), metric.getValue());
      }
      json.writeEndObject();
    }
  }

  private void writeDigests(Map<Long, Long> digests) throws IOException {
    json.writeObjectFieldStart("digests");
    for (var entry : digests.entrySet()) {
      json.writeStringField(
          entry.getKey().toString(), HexFormat.of().toHexDigits(entry.getValue()));
    }
    json.writeEndObject();
  }
}
