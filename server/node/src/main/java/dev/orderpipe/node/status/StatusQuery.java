package dev.orderpipe.node.status;

import static java.util.stream.Collectors.groupingBy;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.OperatorTransports;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Asks nodes for their reports, until all have answered or a timeout has passed. */
public final class StatusQuery implements Agent {
  // Answers from thousands of nodes queue up, and each new peer needs an address resolution.
  private static final long MIN_RETRY_INTERVAL_NS = 100_000_000;
  private static final long MAX_RETRY_INTERVAL_NS = 400_000_000;
  private static final long RETRY_INTERVAL_PER_NODE_NS = 500_000;

  /** The timeout counts attempts, so a stall of the asking process reports no node as down. */
  private static final int MAX_ATTEMPTS = 5;

  private final List<PartitionQuery> partitions = new ArrayList<>();
  private final long retryIntervalNs;
  private final ClusterConfig config;
  private int attemptCount;
  private long nextAttemptNs;
  private boolean finished;

  /** Opens one socket per partition. The sockets close with {@code environment}. */
  public StatusQuery(
      Environment environment,
      ClusterConfig config,
      KeySource operatorKey,
      List<NodeConfig> nodes,
      ReportContent content)
      throws IOException {
    retryIntervalNs =
        Math.clamp(
            nodes.size() * RETRY_INTERVAL_PER_NODE_NS,
            MIN_RETRY_INTERVAL_NS,
            MAX_RETRY_INTERVAL_NS);
    this.config = config;
    for (var partition : nodes.stream().collect(groupingBy(NodeConfig::partition)).entrySet()) {
      Transport transport =
          OperatorTransports.openTransport(environment, config, partition.getKey(), operatorKey);
      partitions.add(new PartitionQuery(transport, partition.getValue(), content));
    }
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = partitions.stream().mapToInt(PartitionQuery::receiveAnswers).sum();
    if (finished) {
      return workCount;
    }
    queryNewInstances(nowNs);
    boolean attemptExpired = workCount == 0 && nowNs >= nextAttemptNs;
    if (partitions.stream().allMatch(PartitionQuery::isComplete)
        || (attemptExpired && attemptCount == MAX_ATTEMPTS)) {
      finished = true;
      workCount++;
    } else if (attemptExpired) {
      partitions.forEach(partition -> partition.sendRequests(nowNs));
      attemptCount++;
      nextAttemptNs = nowNs + retryIntervalNs;
      workCount++;
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return finished ? Long.MAX_VALUE : nextAttemptNs;
  }

  public boolean isKeyRevoked() {
    return partitions.stream().anyMatch(PartitionQuery::isKeyRevoked);
  }

  public boolean isFinished() {
    return finished;
  }

  /** Lists each slot's newest instance. The nodes that were not asked are down. */
  public ClusterStatus getStatus() {
    ClusterConfig current = config;
    Map<NodeConfig, NodeReport> reports = new LinkedHashMap<>();
    for (PartitionQuery partition : partitions) {
      current = partition.applySlotTable(current);
      partition.addReportsTo(reports, current);
    }
    return ClusterStatus.combineReports(current.getNodes(), reports);
  }

  /** The attempts that went to a slot's old address do not count against its new instance. */
  private void queryNewInstances(long nowNs) {
    for (PartitionQuery partition : partitions) {
      if (partition.hasNewInstances()) {
        partition.sendRequests(nowNs);
        attemptCount = 0;
      }
    }
  }
}
