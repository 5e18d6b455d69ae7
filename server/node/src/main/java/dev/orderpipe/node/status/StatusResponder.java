package dev.orderpipe.node.status;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.LongCycle;
import dev.orderpipe.io.LongCycleLog;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.node.status.codec.DelayEncoder;
import dev.orderpipe.node.status.codec.MetricEncoder;
import dev.orderpipe.node.status.codec.StatusRequestDecoder;
import dev.orderpipe.node.status.codec.StatusResponseEncoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.ActiveVersion;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.NodeService;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Answers operators' status requests, and passes every other message to the node's service. */
public final class StatusResponder implements MessageHandler {
  /** How long a {@link RestartStep} stays announced. */
  public static final Duration RESTART_LEASE = Duration.ofSeconds(5);

  /** The answers of a partition must fit one socket buffer. */
  private static final int MAX_LONG_CYCLES = 200;

  private final DelayEncoder delay = new DelayEncoder();
  private final StatusRequestDecoder request = new StatusRequestDecoder();
  private final StatusResponseEncoder response = new StatusResponseEncoder();
  private final MetricEncoder metric = new MetricEncoder();
  private final Buffer body = new Buffer(Limits.MIN_DATAGRAM_BYTES);
  private final NodeService service;
  private final Transport transport;
  private final Metrics metrics;
  private final Environment environment;
  private final long pid;
  private long restartLeaseEndNs = Long.MIN_VALUE;

  public StatusResponder(
      NodeService service, Transport transport, Environment environment, long pid) {
    this.environment = environment;
    this.service = service;
    this.transport = transport;
    metrics = environment.getMetrics();
    this.pid = pid;
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (type != MessageType.STATUS_REQUEST) {
      service.onMessage(sender, type, buffer, offset, length);
    } else if (length >= StatusRequestDecoder.BLOCK_LENGTH) {
      request.wrap(buffer, offset, length, StatusRequestDecoder.SCHEMA_VERSION);
      applyRestartStep(request.restartStep());
      updateVersionMetrics();
      sendReport(
          sender,
          request.nonce(),
          request.includeMetrics() != 0,
          listLongCycles(request.longCyclePeriodMs()));
    }
  }

  private void applyRestartStep(byte step) {
    long nowNs = environment.getClock().getMonotonicNs();
    if (step != RestartStep.NONE.getCode()) {
      restartLeaseEndNs = nowNs + RESTART_LEASE.toNanos();
    }
    if (step == RestartStep.HAND_OVER.getCode()) {
      service.handOverLeadership();
    }
    metrics.register(SummaryMetrics.RESTART_ANNOUNCED).set(Flags.encode(nowNs < restartLeaseEndNs));
  }

  private void updateVersionMetrics() {
    ActiveVersion active = transport.getActiveVersion();
    metrics.register(SummaryMetrics.ACTIVE_VERSION).set(active.getVersion());
    metrics.register(SummaryMetrics.MIN_VERSION).set(active.getSupported().min());
    metrics.register(SummaryMetrics.MAX_VERSION).set(active.getSupported().max());
  }

  private Map<String, Long> collectMetrics() {
    metrics
        .register("transport_received_datagrams_total")
        .set(NodeId.ALL.stream().mapToLong(transport::getReceivedCount).sum());
    metrics
        .register("transport_lost_datagrams_total")
        .set(NodeId.ALL.stream().mapToLong(transport::getLostCount).sum());
    return metrics.getValues();
  }

  private void sendReport(
      Sender operator, long nonce, boolean includeMetrics, List<LongCycle> cycles) {
    Map<String, Long> values =
        includeMetrics ? collectMetrics() : metrics.getValues(SummaryMetrics.NAMES);
    response
        .wrap(body, 0)
        .nonce(nonce)
        .pid(pid)
        .metricCount(values.size())
        .delayCount(cycles.size());
    StatusCodec.encodeStatus(service.getStatus(), response);
    Outbox outbox = transport.getClientOutbox(operator.getPrincipal(), operator.getAddress());
    outbox.append(MessageType.STATUS_RESPONSE, body, 0, response.encodedLength());
    values.forEach(
        (name, value) -> {
          metric.wrap(body, 0).nonce(nonce).value(value).name(name);
          outbox.append(MessageType.METRIC, body, 0, metric.encodedLength());
        });
    for (LongCycle cycle : cycles) {
      delay
          .wrap(body, 0)
          .nonce(nonce)
          .endMicros(cycle.endMicros())
          .durationMicros(cycle.durationMicros())
          .occurrences(cycle.count())
          .cause(cycle.cause().name());
      outbox.append(MessageType.LONG_CYCLE, body, 0, delay.encodedLength());
    }
  }

  private List<LongCycle> listLongCycles(long periodMs) {
    LongCycleLog log = environment.getLongCycleLog();
    return log == null || periodMs <= 0
        ? List.of()
        : log.listLongest(
            environment.getClock().getEpochMicros() - TimeUnit.MILLISECONDS.toMicros(periodMs),
            MAX_LONG_CYCLES);
  }
}
