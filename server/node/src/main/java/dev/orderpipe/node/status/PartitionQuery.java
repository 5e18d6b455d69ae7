package dev.orderpipe.node.status;

import dev.orderpipe.io.LongCycle;
import dev.orderpipe.node.status.codec.DelayDecoder;
import dev.orderpipe.node.status.codec.MetricDecoder;
import dev.orderpipe.node.status.codec.StatusRequestEncoder;
import dev.orderpipe.node.status.codec.StatusResponseDecoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the reports of nodes of one partition. */
final class PartitionQuery implements MessageHandler {
  private static final class Answer {
    final SortedMap<String, Long> metrics = new TreeMap<>();
    final Set<LongCycle> longCycles = new LinkedHashSet<>();
    int expectedMetricCount;
    int expectedLongCycleCount;
    @Nullable NodeReport report;

    boolean isComplete() {
      return report != null
          && metrics.size() >= expectedMetricCount
          && longCycles.size() >= expectedLongCycleCount;
    }
  }

  private final List<Answer> answers = Stream.generate(Answer::new).limit(NodeId.COUNT).toList();
  private final Transport transport;
  private final List<NodeConfig> nodes;
  private final ReportContent content;
  private final long nonce;
  private boolean hasSentRequests;
  private boolean hasNewInstances;

  PartitionQuery(Transport transport, List<NodeConfig> nodes, ReportContent content) {
    this.transport = transport;
    this.nodes = nodes;
    this.content = content;
    nonce = transport.getBootId();
    transport.getSlotChannel().setTableListener(this::adoptTable);
  }

  /** Asks the nodes whose answer is incomplete. */
  void sendRequests(long nowNs) {
    if (hasSentRequests && answers.stream().allMatch(answer -> answer.report == null)) {
      transport.getSlotChannel().searchTable(nowNs);
    }
    hasSentRequests = true;
    hasNewInstances = false;
    for (NodeConfig node : nodes) {
      if (!getAnswer(node.id()).isComplete()) {
        Outbox outbox = transport.getOutbox(node.id());
        int offset = outbox.claim(MessageType.STATUS_REQUEST, StatusRequestEncoder.BLOCK_LENGTH);
        new StatusRequestEncoder()
            .wrap(outbox.getBuffer(), offset)
            .nonce(nonce)
            .includeMetrics(Flags.encode(content.includeMetrics()))
            .restartStep(content.restartStep().getCode())
            .longCyclePeriodMs(content.longCyclePeriod().toMillis());
      }
    }
    transport.flush();
  }

  /** Returns whether a newer slot table has arrived since the last requests. */
  boolean hasNewInstances() {
    return hasNewInstances;
  }

  int receiveAnswers() {
    int datagramCount = transport.poll(this);
    transport.flush();
    return datagramCount;
  }

  /** Returns {@code config} with the replacements that the answers have revealed. */
  ClusterConfig applySlotTable(ClusterConfig config) {
    return config.withSlotTable(
        nodes.getFirst().partition(), transport.getSlotChannel().getTable());
  }

  boolean isKeyRevoked() {
    return transport.isKeyRevoked(Principals.OPERATOR);
  }

  /** A monitor makes only such queries, so they must last until it has followed a rotation. */
  boolean isComplete() {
    return !transport.isFetchingKey()
        && nodes.stream().allMatch(node -> getAnswer(node.id()).isComplete());
  }

  void addReportsTo(Map<NodeConfig, NodeReport> reports, ClusterConfig current) {
    for (NodeConfig node : nodes) {
      NodeReport report = getAnswer(node.id()).report;
      if (report != null) {
        reports.put(current.getNode(node.partition(), node.id()), report);
      }
    }
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    Answer answer = getAnswer(Objects.requireNonNull(sender.getNode()));
    if (type == MessageType.STATUS_RESPONSE) {
      StatusResponseDecoder response = new StatusResponseDecoder();
      response.wrap(buffer, offset, response.sbeBlockLength(), response.sbeSchemaVersion());
      if (response.nonce() == nonce) {
        answer.expectedMetricCount = response.metricCount();
        answer.expectedLongCycleCount = response.delayCount();
        answer.report =
            new NodeReport(
                response.pid(),
                StatusCodec.decodeStatus(response),
                answer.metrics,
                answer.longCycles);
      }
    } else if (type == MessageType.METRIC) {
      MetricDecoder metric = new MetricDecoder();
      metric.wrap(buffer, offset, metric.sbeBlockLength(), metric.sbeSchemaVersion());
      if (metric.nonce() == nonce) {
        answer.metrics.put(metric.name(), metric.value());
      }
    } else if (type == MessageType.LONG_CYCLE) {
      DelayDecoder delay = new DelayDecoder();
      delay.wrap(buffer, offset, delay.sbeBlockLength(), delay.sbeSchemaVersion());
      if (delay.nonce() == nonce) {
        answer.longCycles.add(
            new LongCycle(
                delay.endMicros(),
                LongCycle.Cause.valueOf(delay.cause()),
                delay.durationMicros(),
                delay.occurrences()));
      }
    }
  }

  /** Discards the answers of replaced instances. */
  private void adoptTable(SlotTable table) {
    SlotChannel channel = transport.getSlotChannel();
    for (NodeId node : NodeId.ALL) {
      if (table.getGeneration(node) > channel.getTable().getVersion()) {
        getAnswer(node).report = null;
        getAnswer(node).metrics.clear();
        getAnswer(node).longCycles.clear();
      }
    }
    channel.adoptTable(table);
    hasNewInstances = true;
  }

  private Answer getAnswer(NodeId node) {
    return answers.get(node.index());
  }
}
