package dev.orderpipe.monitor;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.protocol.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Derives rates and events from consecutive polls of a cluster. */
final class ClusterHistory {
  record Event(long timeMs, String text) {}

  /** What the status page shows. The newest event is first. */
  record ClusterView(
      long timeMs,
      ServiceState state,
      String summary,
      String tradingDay,
      List<String> warnings,
      List<PartitionView> partitions,
      List<Event> events) {}

  private static final int MAX_EVENT_COUNT = 100;

  private final Deque<Event> events = new ArrayDeque<>();
  private List<NodeSummary> previousNodes = List.of();
  private List<PartitionView> previousPartitions = List.of();
  private Instant time = Instant.EPOCH;

  ClusterView addStatus(ClusterStatus status, Instant now) {
    Duration interval = Duration.between(time, now);
    time = now;

    List<PartitionView> partitions = new ArrayList<>();
    for (int start = 0; start < status.nodes().size(); start += NodeId.COUNT) {
      int end = start + NodeId.COUNT;
      List<NodeSummary> baseline = end <= previousNodes.size() ? previousNodes : status.nodes();
      partitions.add(
          PartitionView.of(
              status.partitions().get(partitions.size()),
              baseline.subList(start, end),
              status.nodes().subList(start, end),
              interval));
    }
    previousPartitions.forEach(
        before -> comparePartition(before, partitions.get(before.partition())));
    for (int partition = previousPartitions.size();
        partition > 0 && partition < partitions.size();
        partition++) {
      addEvent("a split has added partition " + partition);
    }
    previousNodes = status.nodes();
    previousPartitions = partitions;
    return new ClusterView(
        now.toEpochMilli(),
        status.getState(),
        status.describeState(),
        status.describeTradingDays(),
        status.listWarnings(),
        partitions,
        List.copyOf(events));
  }

  private void comparePartition(PartitionView before, PartitionView after) {
    if (before.state() != ServiceState.UNKNOWN && after.state() != ServiceState.UNKNOWN) {
      for (int index = 0; index < NodeId.COUNT; index++) {
        compareNode(before.nodes().get(index), after.nodes().get(index));
      }
    }
    if (before.state() != after.state()) {
      addEvent("partition " + after.partition() + " " + after.description());
    }
  }

  private void compareNode(NodeView before, NodeView after) {
    if (before.state() != after.state()) {
      addEvent(
          after.name()
              + " is "
              + after.state()
              + (after.detail().isEmpty() ? "" : " (" + after.detail() + ")"));
    }
    if (after.leader() && !before.leader()) {
      addEvent(after.name() + " is the leader");
    }
    if (after.digest() == NodeView.Digest.DIFFERS && before.digest() != after.digest()) {
      addEvent("the digest of " + after.name() + " differs from its group's");
    }
  }

  private void addEvent(String text) {
    events.addFirst(new Event(time.toEpochMilli(), text));
    if (events.size() > MAX_EVENT_COUNT) {
      events.removeLast();
    }
  }
}
