package dev.orderpipe.node.slot;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.OperatorTransports;
import dev.orderpipe.protocol.slot.ReplaceResult;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceRequest;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceResponse;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Repeats an operator's request to move a slot until the leader has given a final result. */
public final class ReplaceClient implements Agent {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NodeId node;
  private final InetAddress host;
  private final Transport transport;
  private final SlotChannel channel;
  private final RandomGenerator random;
  private long token;
  private long nextRequestNs;
  private boolean awaitingResponse;
  private boolean mayResend;
  private @Nullable ReplaceResult result;

  /** Opens a socket, which closes with {@code environment}. */
  public ReplaceClient(
      Environment environment,
      ClusterConfig config,
      KeySource operatorKey,
      NodeConfig node,
      InetAddress host)
      throws IOException {
    this.node = node.id();
    this.host = host;
    random = environment.getRandom();
    transport =
        OperatorTransports.openTransport(environment, config, node.partition(), operatorKey);
    channel = transport.getSlotChannel();
    channel.setMessageListener((message, _, _) -> onMessage(message));
  }

  /** Returns the most informative recent result, or nothing if no leader has answered. */
  public Optional<ReplaceResult> getResult() {
    return Optional.ofNullable(result);
  }

  public boolean isFinished() {
    return result == ReplaceResult.COMMITTED
        || result == ReplaceResult.SHARED_FAILURE_DOMAIN
        || result == ReplaceResult.HOST_UNAVAILABLE;
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = transport.poll((_, _, _, _, _) -> {});
    if (nowNs >= getNextDeadlineNs()) {
      sendRequests(nowNs);
      workCount++;
    }
    transport.flush();
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return isFinished() ? Long.MAX_VALUE : nextRequestNs;
  }

  private void sendRequests(long nowNs) {
    if (awaitingResponse) {
      channel.searchTable(nowNs);
    }
    sendToSequencers();
    awaitingResponse = true;
    mayResend = true;
    // Without the jitter, two commands could collide at every attempt.
    nextRequestNs = nowNs + RETRY_INTERVAL_NS + random.nextLong(RETRY_INTERVAL_NS / 2);
  }

  private void sendToSequencers() {
    ReplaceRequest request = new ReplaceRequest(transport.getBootId(), token, node, host);
    for (NodeId sequencer : NodeId.getGroup(Role.SEQUENCER)) {
      channel.sendMessage(request, Principals.OPERATOR, channel.getAddress(sequencer));
    }
  }

  private void onMessage(SlotMessage message) {
    if (message instanceof ReplaceResponse response
        && response.nonce() == transport.getBootId()
        && !isFinished()) {
      awaitingResponse = false;
      boolean wasOutdated = token != response.token() && response.result() == ReplaceResult.PENDING;
      token = response.token();
      if (wasOutdated && mayResend) {
        // Another command would use this token up within the retry interval.
        mayResend = false;
        sendToSequencers();
      }
      if (result == null || response.result() != ReplaceResult.PENDING) {
        result = response.result();
      }
    }
  }
}
