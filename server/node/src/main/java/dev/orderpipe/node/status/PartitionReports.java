package dev.orderpipe.node.status;

import static java.util.stream.Collectors.joining;

import dev.orderpipe.io.DiskSpaceMonitor;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.ResourceLimits;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.replica.ReplicaService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Interprets the reports of those nodes of one partition that answered. */
final class PartitionReports {
  /** A deposed leader may still claim its view, so only the newest report counts. */
  private static final Comparator<NodeStatus> RECENCY =
      Comparator.comparingLong(NodeStatus::view)
          .thenComparing(NodeStatus::leader)
          .thenComparingLong(NodeStatus::appliedSequence);

  private static final Duration UNDATED_IDS_WARNING_PERIOD = Duration.ofDays(1);

  private final List<NodeConfig> nodes;
  private final Map<NodeConfig, NodeReport> reports;
  private final @Nullable NodeConfig newestSequencer;
  private final NodeStatus.Assessment assessment;
  private final SiteStatus site;

  PartitionReports(List<NodeConfig> nodes, Map<NodeConfig, NodeReport> reports) {
    this.nodes = nodes;
    this.reports = reports;
    newestSequencer =
        streamAnswering(Role.SEQUENCER)
            .max(Comparator.comparing(this::getStatus, RECENCY))
            .orElse(null);
    assessment =
        newestSequencer == null
            ? NodeStatus.Assessment.NONE
            : getStatus(newestSequencer).assessment();
    NodeReport siteReport = newestSequencer == null ? null : getReport(newestSequencer);
    site = SiteStatus.readMetrics(name -> siteReport == null ? 0 : siteReport.getMetric(name));
  }

  List<NodeSummary> summarizeNodes() {
    Map<NodeId, String> ejectionCauses = new HashMap<>();
    if (newestSequencer != null) {
      getStatus(newestSequencer)
          .ejections()
          .forEach(ejection -> ejectionCauses.put(ejection.node(), ejection.cause()));
    }
    List<NodeSummary> summaries = new ArrayList<>();
    for (NodeConfig node : nodes) {
      boolean leader = node.equals(newestSequencer) && getStatus(node).leader();
      summaries.add(
          new NodeSummary(
              node,
              reports.get(node),
              leader,
              ejectionCauses.get(node.id()),
              awaitsVerification(node)));
    }
    return summaries;
  }

  /** Unread files may be corrupt, so they count as a faulty disk unless both peers' are intact. */
  private boolean awaitsVerification(NodeConfig node) {
    NodeReport report = reports.get(node);
    return report != null
        && report.getMetric(ReplicaService.UNVERIFIED_METRIC) != 0
        && streamAnswering(node.id().role()).filter(this::holdsVerifiedCheckpoint).count()
            < NodeId.MAJORITY;
  }

  private boolean holdsVerifiedCheckpoint(NodeConfig replica) {
    NodeReport report = reports.get(replica);
    return report != null
        && report.status().caughtUp()
        && report.getMetric(ReplicaService.UNVERIFIED_METRIC) == 0
        && report.getMetric(ReplicaService.OUTDATED_METRIC) == 0;
  }

  PartitionStatus summarizePartition() {
    ServiceState state = determineState();
    String cause =
        switch (state) {
          case UNKNOWN -> describeMissingAnswers();
          case UNAVAILABLE, STALLED, LOW_DISK -> describeCause();
          case RETIRED, LAG_LIMIT, STANDBY, RECONCILING, HALTED, ORDER_LIMIT, ACCEPTING ->
              site.describeRole();
        };
    return new PartitionStatus(
        nodes.getFirst().partition(),
        state,
        cause,
        assessment.tradingDay(),
        assessment.tradingDaySequence(),
        assessment.endOfDaySequence(),
        findAuditCoverage().orElse(null),
        listLimits(),
        listWarnings(state),
        site);
  }

  private ServiceState determineState() {
    // A lone sequencer may be cut off together with the observer, while its peers serve.
    if (newestSequencer == null || !hasAnsweringMajority(Role.SEQUENCER)) {
      return ServiceState.UNKNOWN;
    } else if (site.role() != SiteRole.PRIMARY && site.role() != SiteRole.STANDBY) {
      return ServiceState.RETIRED;
    } else if (!getStatus(newestSequencer).available()) {
      return ServiceState.UNAVAILABLE;
    } else if (assessment.stalled()) {
      return ServiceState.STALLED;
    } else if (!Role.STAGES.stream().allMatch(this::hasAnsweringMajority)) {
      return ServiceState.UNKNOWN;
    } else if (site.role() == SiteRole.STANDBY) {
      return ServiceState.STANDBY;
    } else if (site.exceedsLagLimit()) {
      return ServiceState.LAG_LIMIT;
    } else if (assessment.lowDisk()) {
      return ServiceState.LOW_DISK;
    } else if (site.admission().blocksOrders()) {
      return ServiceState.RECONCILING;
    } else if (getMetric(Role.RISK, SummaryMetrics.FIRM_KILL_SWITCH) != 0) {
      return ServiceState.HALTED;
    }
    long maxOpenOrders = getMetric(Role.RISK, SummaryMetrics.MAX_OPEN_ORDERS);
    return maxOpenOrders > 0 && getMetric(Role.RISK, SummaryMetrics.OPEN_ORDERS) >= maxOpenOrders
        ? ServiceState.ORDER_LIMIT
        : ServiceState.ACCEPTING;
  }

  private List<String> listWarnings(ServiceState state) {
    List<String> warnings = new ArrayList<>(site.listWarnings());
    long firmSwitchCount = getMetric(Role.RISK, SummaryMetrics.FIRM_KILL_SWITCH);
    long otherSwitchCount = getMetric(Role.RISK, SummaryMetrics.KILL_SWITCHES) - firmSwitchCount;
    if (firmSwitchCount > 0 && state != ServiceState.HALTED) {
      warnings.add("the firm's kill switch is engaged");
    }
    if (otherSwitchCount > 0) {
      warnings.add("engaged kill switches of accounts, gateways or clients: " + otherSwitchCount);
    }
    if ((state.isAvailable() || state == ServiceState.STANDBY) && !assessment.cause().isEmpty()) {
      warnings.add(assessment.cause());
    }
    if (!assessment.warning().isEmpty()) {
      warnings.add(assessment.warning());
    }
    findAuditCoverage().map(AuditCoverage::warnings).ifPresent(warnings::addAll);
    listLimits().stream()
        .filter(LimitUsage::isNearLimit)
        .forEach(usage -> warnings.add("near a limit: " + usage.describeUsage()));
    long fullSeconds = getMetric(Role.ORDER, SummaryMetrics.UNDATED_IDS_FULL_SECONDS);
    if (fullSeconds > 0 && fullSeconds < UNDATED_IDS_WARNING_PERIOD.toSeconds()) {
      warnings.add(
          "at this rate the undated IDs reach their limit in %d min, and requests then need a trading_day"
              .formatted(Math.ceilDiv(fullSeconds, 60)));
    }
    return warnings;
  }

  private List<LimitUsage> listLimits() {
    List<LimitUsage> usages = new ArrayList<>();
    for (LimitUsage.Limit limit : LimitUsage.Limit.values()) {
      Role stage = limit == LimitUsage.Limit.UNDATED_IDS ? Role.ORDER : Role.RISK;
      long max = getMetric(stage, limit.getMaxMetric());
      if (max > 0) {
        usages.add(new LimitUsage(limit, getMetric(stage, limit.getUsedMetric()), max));
      }
    }
    return usages;
  }

  private Optional<AuditCoverage> findAuditCoverage() {
    return AuditCoverage.combineReports(
        streamAnswering(Role.SEQUENCER).map(this::getReport).toList());
  }

  private String describeCause() {
    StringJoiner cause = new StringJoiner("; ");
    nodes.stream()
        .filter(reports::containsKey)
        .flatMap(node -> describeFileExcess(node).stream())
        .findFirst()
        .ifPresent(cause::add);
    if (assessment.lowDisk() || assessment.stalled()) {
      nodes.stream()
          .filter(reports::containsKey)
          .min(Comparator.comparingLong(this::getFreeDiskMib))
          .filter(
              node ->
                  assessment.lowDisk()
                      || getFreeDiskMib(node) < ResourceLimits.DEFAULT.minFreeDiskMib())
          .ifPresent(
              node ->
                  cause.add(
                      node.name()
                          + " has the fullest disk, with "
                          + getFreeDiskMib(node)
                          + " MiB free"));
    }
    if (!assessment.cause().isEmpty()) {
      cause.add(assessment.cause());
    }
    return cause.toString();
  }

  private Optional<String> describeFileExcess(NodeConfig node) {
    long fileCount = getReport(node).getMetric(DiskSpaceMonitor.SNAPSHOT_FILES_METRIC);
    long maxCount = getReport(node).getMetric(DiskSpaceMonitor.MAX_SNAPSHOT_FILES_METRIC);
    return fileCount <= maxCount
        ? Optional.empty()
        : Optional.of(
            "%s has %d snapshot files, above its limit of %d: raise its limit of open files"
                .formatted(node.name(), fileCount, maxCount));
  }

  private long getFreeDiskMib(NodeConfig node) {
    return getReport(node).getMetric(SummaryMetrics.FREE_DISK_BYTES) >> 20;
  }

  private String describeMissingAnswers() {
    if (nodes.stream().noneMatch(reports::containsKey)) {
      return "no node answers: they are stopped or unreachable from here, or the operator key is"
          + " wrong";
    }
    return Role.ALL.stream()
        .filter(role -> !hasAnsweringMajority(role))
        .map(
            role ->
                streamAnswering(role).count() + " of " + NodeId.GROUP_SIZE + " " + role + " nodes")
        .collect(
            joining(", ", "answers came from ", "; if the others are down, requests are refused"));
  }

  /** Returns the value of the replica that has applied the most. */
  private long getMetric(Role stage, String name) {
    return streamAnswering(stage)
        .max(Comparator.comparingLong(node -> getStatus(node).appliedSequence()))
        .map(node -> getReport(node).getMetric(name))
        .orElse(0L);
  }

  private boolean hasAnsweringMajority(Role role) {
    return streamAnswering(role).count() >= NodeId.MAJORITY;
  }

  private Stream<NodeConfig> streamAnswering(Role role) {
    return nodes.stream().filter(node -> node.id().role() == role && reports.containsKey(node));
  }

  private NodeStatus getStatus(NodeConfig node) {
    return getReport(node).status();
  }

  private NodeReport getReport(NodeConfig node) {
    return Objects.requireNonNull(reports.get(node));
  }
}
