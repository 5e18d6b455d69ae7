package dev.orderpipe.protocol.config;

import static java.util.stream.Collectors.joining;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Produces the text of {@code cluster.toml}, with comments for the operator who edits it. */
final class ConfigFormatter {
  private static final String TEST_CLUSTER_LINES =
      "\n# Permits bench. The log records it at the first start, for good.\ntest = true\n";

  private ConfigFormatter() {}

  static String formatConfig(ClusterConfig config) {
    return formatRoot(config)
        + formatSite(config.site())
        + (config.testCluster() ? TEST_CLUSTER_LINES : "")
        + formatReplacement(config.replacement())
        + formatLimits(config.limits())
        + config.tuning().formatTable()
        + formatSchedule(config.endOfDay())
        + formatHosts(config.getHosts())
        + IntStream.range(0, config.getPartitionCount())
            .mapToObj(partition -> formatPartition(config, partition))
            .collect(joining());
  }

  private static String formatRoot(ClusterConfig config) {
    return """
    # Every node and gateway needs the same copy of this file. Nodes read it when they start.
    # cluster_id and datagram_bytes are fixed once the cluster has started, and only
    # `orderpipe split` adds a partition. Change accounts, gateways and max_open_orders with `orderpipe resize`.
    cluster_id = "%016x"
    accounts = %s
    gateways = %s
    # Of all prices and amounts. Gateways reject a FIX order that names another one.
    currency = "%s"
    # The largest UDP payload: the MTU minus 28 bytes for IPv4, or minus 48 for IPv6.
    datagram_bytes = %s
    # Saves half of the bytes between nodes, and costs the sequencers processor time.
    compression = %s
    """
        .formatted(
            config.clusterId(),
            config.accountCount(),
            config.gatewayCount(),
            config.currency(),
            config.datagramBytes(),
            config.compression());
  }

  private static String formatSite(long site) {
    if (site == 0) {
      return "";
    }
    return """

    # Distinguishes this site from the cluster's other one. Never change it.
    site = "%016x"
    """
        .formatted(site);
  }

  private static String formatReplacement(ReplacementConfig replacement) {
    return """

    # Spare machines take over the slots of nodes that stay silent for the delay.
    spares = [%s]
    refill_delay_seconds = %s
    max_nodes_per_spare = %s
    # Moved slots listen above this port: reserve 12 ports per partition on every machine.
    supervisor_port = %s
    """
        .formatted(
            replacement.spares().stream()
                .map(host -> '"' + Host.getName(host) + '"')
                .collect(joining(", ")),
            replacement.delay().toSeconds(),
            replacement.maxNodesPerSpare(),
            replacement.supervisorPort());
  }

  private static String formatLimits(ResourceLimits limits) {
    return """

    [limits]
    max_open_orders = %s
    log_retention_mib = %s
    min_free_disk_mib = %s
    index_memory_mib = %s
    checkpoint_interval_requests = %s
    ring_mib = %s
    audit_record_mib = %s
    """
        .formatted(
            limits.maxOpenOrders(),
            limits.logRetentionMib(),
            limits.minFreeDiskMib(),
            limits.indexMemoryMib(),
            limits.checkpointIntervalRequests(),
            limits.ringMib(),
            limits.auditRecordMib());
  }

  private static String formatSchedule(@Nullable EndOfDaySchedule schedule) {
    if (schedule == null) {
      return """

      # Uncomment to end each trading day at this time, and to expire its orders then.
      # [end_of_day]
      # time = "17:00"
      # zone = "America/New_York"
      """;
    }
    return """

    [end_of_day]
    time = "%s"
    zone = "%s"
    """
        .formatted(schedule.time(), schedule.zone());
  }

  private static String formatHosts(List<Host> hosts) {
    String lines = hosts.stream().map(ConfigFormatter::formatHost).collect(joining());
    return lines.isEmpty()
        ? ""
        : "\n# A host with an ip is never looked up, so its name may stop resolving.\n[hosts]\n"
            + lines;
  }

  private static String formatHost(Host host) {
    StringJoiner line = new StringJoiner(", ", '"' + host.getName() + "\" = { ", " }\n");
    if (!host.getName().equals(host.address().getHostAddress())) {
      line.add("ip = \"" + host.address().getHostAddress() + '"');
    }
    if (host.domain() != null) {
      line.add("domain = \"" + host.domain() + '"');
    }
    return line.setEmptyValue("").toString();
  }

  static String formatPartition(ClusterConfig config, int index) {
    PartitionConfig partition = config.partitions().get(index);
    StringBuilder text = new StringBuilder("\n[[partition]]\n");
    config
        .getPartitionMap()
        .findOrigin(index)
        .ifPresent(
            split ->
                text.append(
                    "split = { parent = %d, first_hash = \"%016x\", fork_sequence = %d }\n"
                        .formatted(split.parent(), split.boundaryHash(), split.forkSequence())));
    for (Role role : Role.ALL) {
      text.append(
          NodeId.getGroup(role).stream()
              .map(node -> '"' + HostAndPort.format(partition.getAddress(node)) + '"')
              .collect(joining(", ", role + " = [", "]\n")));
    }
    return text.toString();
  }
}
