package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;

/** Parses and validates the text of {@code cluster.toml}. */
public final class ConfigParser {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private ConfigParser() {}

  public static ClusterConfig parseConfig(String fileName, String text) throws ConfigException {
    TomlParseResult toml = Toml.parse(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
    if (toml.hasErrors()) {
      TomlParseError error = toml.errors().getFirst();
      throw new ConfigException(fileName + ", " + error.position() + ": " + error.getMessage());
    }
    TomlTableReader root = new TomlTableReader(fileName, toml);
    try {
      ClusterConfig config = parseRoot(root);
      PlacementRules.checkPlacement(config);
      return config;
    } catch (IllegalArgumentException e) {
      throw root.createError(e);
    }
  }

  private static ClusterConfig parseRoot(TomlTableReader root) throws ConfigException {
    root.checkKeys(
        "cluster_id",
        "site",
        "test",
        "currency",
        "accounts",
        "gateways",
        "datagram_bytes",
        "compression",
        "spares",
        "refill_delay_seconds",
        "max_nodes_per_spare",
        "supervisor_port",
        "limits",
        "tuning",
        "hosts",
        "end_of_day",
        "partition");
    long clusterId = root.parseString("cluster_id", HexFormat::fromHexDigitsToLong);
    Map<String, Host> hosts =
        root.hasKey("hosts") ? parseHosts(root.getTable("hosts")) : new HashMap<>();
    List<PartitionConfig> partitions = new ArrayList<>();
    List<TomlTableReader> tables = root.getTables("partition");
    for (TomlTableReader table : tables) {
      partitions.add(parsePartition(table, hosts));
    }
    PartitionMap map = parseMap(tables);
    // A split must not change a default.
    List<PartitionConfig> initialPartitions = partitions.subList(0, map.getInitialCount());
    NetworkDefaults network = NetworkDefaults.of(initialPartitions);
    return new ClusterConfig(
        clusterId,
        root.getLong("accounts", ClusterConfig.DEFAULT_ACCOUNT_COUNT),
        root.getInt("gateways", ClusterConfig.DEFAULT_GATEWAY_COUNT),
        root.getInt("datagram_bytes", network.datagramBytes()),
        root.getBoolean("compression", network.compression()),
        root.hasKey("limits") ? parseLimits(root.getTable("limits")) : ResourceLimits.DEFAULT,
        root.hasKey("tuning")
            ? TuningConfig.parseTable(root.getTable("tuning"))
            : TuningConfig.DEFAULT,
        root.hasKey("end_of_day") ? parseSchedule(root.getTable("end_of_day")) : null,
        partitions,
        parseReplacement(root, ReplacementConfig.createDefault(initialPartitions), hosts),
        root.getBoolean("test", false),
        root.hasKey("currency")
            ? root.parseString("currency", String::strip)
            : ClusterConfig.DEFAULT_CURRENCY,
        root.hasKey("site") ? root.parseString("site", HexFormat::fromHexDigitsToLong) : 0,
        map);
  }

  private static PartitionMap parseMap(List<TomlTableReader> tables) throws ConfigException {
    int initialCount = (int) tables.stream().takeWhile(table -> !table.hasKey("split")).count();
    PartitionMap map = PartitionMap.createUnsplit(initialCount);
    for (TomlTableReader table : tables.subList(initialCount, tables.size())) {
      TomlTableReader split = table.getTable("split");
      split.checkKeys("parent", "first_hash", "fork_sequence");
      try {
        map =
            map.withSplit(
                new Split(
                    split.getInt("parent", -1),
                    map.getPartitionCount(),
                    split.parseString("first_hash", HexFormat::fromHexDigitsToLong),
                    split.getLong("fork_sequence", -1)));
      } catch (IllegalArgumentException e) {
        throw split.createError(e);
      }
    }
    return map;
  }

  private static ReplacementConfig parseReplacement(
      TomlTableReader root, ReplacementConfig defaults, Map<String, Host> hosts)
      throws ConfigException {
    return new ReplacementConfig(
        root.hasKey("spares")
            ? root.parseStrings("spares", name -> getHost(hosts, name).address())
            : List.of(),
        Duration.ofSeconds(root.getLong("refill_delay_seconds", defaults.delay().toSeconds())),
        root.getInt("supervisor_port", defaults.supervisorPort()),
        root.getInt("max_nodes_per_spare", defaults.maxNodesPerSpare()),
        FailureDomains.of(List.copyOf(hosts.values())));
  }

  /** Looks up a host that the file does not list, and adds it to {@code hosts}. */
  private static Host getHost(Map<String, Host> hosts, String name) {
    return hosts.computeIfAbsent(name, _ -> Host.resolve(name, null));
  }

  private static ResourceLimits parseLimits(TomlTableReader table) throws ConfigException {
    table.checkKeys(
        "max_open_orders",
        "log_retention_mib",
        "min_free_disk_mib",
        "index_memory_mib",
        "checkpoint_interval_requests",
        "ring_mib",
        "audit_record_mib");
    ResourceLimits defaults = ResourceLimits.DEFAULT;
    try {
      return new ResourceLimits(
          table.getLong("max_open_orders", defaults.maxOpenOrders()),
          table.getLong("log_retention_mib", defaults.logRetentionMib()),
          table.getLong("min_free_disk_mib", defaults.minFreeDiskMib()),
          table.getLong("index_memory_mib", defaults.indexMemoryMib()),
          table.getLong("checkpoint_interval_requests", defaults.checkpointIntervalRequests()),
          table.getLong("ring_mib", defaults.ringMib()),
          table.getLong("audit_record_mib", defaults.auditRecordMib()));
    } catch (IllegalArgumentException e) {
      throw table.createError(e);
    }
  }

  private static EndOfDaySchedule parseSchedule(TomlTableReader table) throws ConfigException {
    table.checkKeys("time", "zone");
    return new EndOfDaySchedule(
        table.parseString("time", LocalTime::parse), table.parseString("zone", ZoneId::of));
  }

  private static Map<String, Host> parseHosts(TomlTableReader table) throws ConfigException {
    Map<String, Host> hosts = new HashMap<>();
    for (String name : table.getKeys()) {
      hosts.put(name, parseHost(name, table.getTable(name)));
    }
    return hosts;
  }

  private static Host parseHost(String name, TomlTableReader table) throws ConfigException {
    table.checkKeys("ip", "domain");
    String domain = table.hasKey("domain") ? table.parseString("domain", String::strip) : null;
    try {
      return table.hasKey("ip")
          ? Host.ofIpAddress(name, table.parseString("ip", String::strip), domain)
          : Host.resolve(name, domain);
    } catch (IllegalArgumentException e) {
      throw table.createError(e);
    }
  }

  private static PartitionConfig parsePartition(TomlTableReader table, Map<String, Host> hosts)
      throws ConfigException {
    table.checkKeys(
        Stream.concat(Role.ALL.stream().map(Role::toString), Stream.of("split"))
            .toArray(String[]::new));
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (Role role : Role.ALL) {
      List<InetSocketAddress> group =
          table.parseStrings(
              role.toString(), text -> HostAndPort.parse(text, name -> getHost(hosts, name)));
      if (group.size() != NodeId.GROUP_SIZE) {
        throw table.createError(
            role.toString(),
            role + " must list " + NodeId.GROUP_SIZE + " addresses, but lists " + group.size());
      }
      addresses.addAll(group);
    }
    return new PartitionConfig(addresses);
  }
}
