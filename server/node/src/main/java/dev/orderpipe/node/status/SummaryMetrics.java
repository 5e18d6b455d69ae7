package dev.orderpipe.node.status;

import dev.orderpipe.io.DiskSpaceMonitor;
import dev.orderpipe.protocol.config.TuningConfig;
import dev.orderpipe.replica.ReplicaService;
import dev.orderpipe.sequencer.site.SiteMetrics;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The gauges that a status report includes even if no metrics were requested. */
public final class SummaryMetrics {
  public static final String FIRM_KILL_SWITCH = "risk_firm_kill_switch";
  public static final String KILL_SWITCHES = "risk_kill_switches";
  public static final String OPEN_ORDERS = "risk_open_orders";
  public static final String MAX_OPEN_ORDERS = "risk_max_open_orders";
  public static final String UNDATED_IDS_FULL_SECONDS = "order_undated_ids_full_seconds";
  public static final String WARMING_UP = "node_warming_up";
  public static final String COLD = "node_cold";
  public static final String RESTART_ANNOUNCED = "node_restart_announced";
  public static final String ACTIVE_VERSION = "node_active_version";
  public static final String MIN_VERSION = "node_min_version";
  public static final String MAX_VERSION = "node_max_version";
  public static final String MAX_GATEWAYS = "node_max_gateways";
  public static final String MACHINE_MEMORY_BYTES = "node_machine_memory_bytes";
  public static final String FREE_DISK_BYTES = "disk_free_bytes";
  public static final String AUDIT_START_SECONDS = "audit_start_timestamp_seconds";
  public static final String AUDIT_COMPLETE = "audit_complete";
  public static final String AUDIT_REQUIRED_BYTES = "audit_required_bytes";
  public static final String AUDIT_MAX_BYTES = "audit_max_bytes";
  public static final String AUDIT_ARCHIVE_FAILING = "audit_archive_failing";
  public static final String AUDIT_AT_LIMIT = "audit_at_limit";

  static final List<String> NAMES =
      Stream.of(
              SiteMetrics.NAMES.stream(),
              Arrays.stream(LimitUsage.Limit.values())
                  .flatMap(limit -> Stream.of(limit.getUsedMetric(), limit.getMaxMetric())),
              Stream.of(
                  WARMING_UP,
                  COLD,
                  RESTART_ANNOUNCED,
                  ACTIVE_VERSION,
                  MIN_VERSION,
                  MAX_VERSION,
                  MAX_GATEWAYS,
                  MACHINE_MEMORY_BYTES,
                  FIRM_KILL_SWITCH,
                  KILL_SWITCHES,
                  UNDATED_IDS_FULL_SECONDS,
                  FREE_DISK_BYTES,
                  DiskSpaceMonitor.SNAPSHOT_FILES_METRIC,
                  DiskSpaceMonitor.MAX_SNAPSHOT_FILES_METRIC,
                  ReplicaService.UNVERIFIED_METRIC,
                  ReplicaService.OUTDATED_METRIC,
                  AUDIT_START_SECONDS,
                  AUDIT_COMPLETE,
                  AUDIT_REQUIRED_BYTES,
                  AUDIT_MAX_BYTES,
                  AUDIT_ARCHIVE_FAILING,
                  AUDIT_AT_LIMIT,
                  getProfileMetric(TuningConfig.ProfileName.DEDICATED),
                  getProfileMetric(TuningConfig.ProfileName.SHARED)))
          .flatMap(Function.identity())
          .toList();

  private SummaryMetrics() {}

  public static String getProfileMetric(TuningConfig.ProfileName name) {
    return "tuning_profile{name=\"" + name + "\"}";
  }
}
