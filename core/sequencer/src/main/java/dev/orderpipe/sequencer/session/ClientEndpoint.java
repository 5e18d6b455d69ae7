package dev.orderpipe.sequencer.session;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.control.CloseSessionDecoder;
import dev.orderpipe.protocol.control.OpenSessionDecoder;
import dev.orderpipe.protocol.control.RequestsDecoder;
import dev.orderpipe.protocol.control.SessionProbeDecoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.sequencer.stream.Stamper;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A member's side of the client protocol. It checks the length of each message and the sender's
 * right to its session. The leader passes it to the {@link SessionIntake}; a follower forwards it.
 */
public final class ClientEndpoint {
  private static final int VERSION = RequestsDecoder.SCHEMA_VERSION;

  private final SessionProbeDecoder probe = new SessionProbeDecoder();
  private final OpenSessionDecoder open = new OpenSessionDecoder();
  private final CloseSessionDecoder close = new CloseSessionDecoder();
  private final RequestsDecoder requests = new RequestsDecoder();
  private final ClientRoute route = new ClientRoute();
  private final NodeId self;
  private final ReplicatedLog log;
  private final Transport transport;
  private final Clock clock;
  private final Relay relay;
  private final StatusSender statusSender;
  private final AtomicLong invalidCount;
  private final AtomicLong forwardedCount;
  private final AtomicLong fencedCount;
  private final AtomicLong duplicateCount;
  private final AtomicLong gapCount;
  private final AtomicLong noCreditCount;
  private @Nullable SessionIntake intake;

  public ClientEndpoint(
      NodeId self,
      ReplicatedLog log,
      SequencerState committed,
      Transport transport,
      Environment environment) {
    this.self = self;
    this.log = log;
    this.transport = transport;
    clock = environment.getClock();
    relay = new Relay(transport);
    statusSender =
        new StatusSender(log, committed, relay, clock, transport.getSettings().datagramBytes());
    Metrics metrics = environment.getMetrics();
    invalidCount = metrics.register("sequencer_invalid_messages_total");
    forwardedCount = metrics.register("sequencer_forwarded_messages_total");
    fencedCount = metrics.register("sequencer_fenced_messages_total");
    duplicateCount = metrics.register("sequencer_duplicate_messages_total");
    gapCount = metrics.register("sequencer_out_of_order_messages_total");
    noCreditCount = metrics.register("sequencer_over_credit_messages_total");
  }

  /** Starts taking requests as the leader, and tells every client from where to send again. */
  public SessionIntake startIntake(Stamper stamper, BatchController batching, int maxPayloadBytes) {
    SessionIntake started =
        new SessionIntake(stamper, batching, statusSender, transport, clock, maxPayloadBytes);
    intake = started;
    notifyAllClients();
    return started;
  }

  /** Discards the queued requests. Their clients send them again to the next leader. */
  public void stopIntake() {
    intake = null;
  }

  /** Sets the signals on which clients refuse requests. */
  public void setSignals(boolean available, boolean lowDisk) {
    if (statusSender.updateSignals(available, lowDisk)) {
      notifyAllClients();
    }
  }

  /** {@code agreedMicros} is a result of {@link ClusterClock#getAgreedMicros}. */
  public void setClusterTime(long agreedMicros) {
    statusSender.setClusterTime(agreedMicros);
  }

  public void recordCommit(long sequence) {
    statusSender.getCommitDelay().recordCommit(sequence);
  }

  /** Makes the leader send an unsolicited status. */
  public void notifyClient(int sessionId) {
    if (intake != null) {
      intake.notifyClient(sessionId);
    }
  }

  public void notifyAllClients() {
    for (int sessionId = 0; sessionId < Sessions.COUNT; sessionId++) {
      notifyClient(sessionId);
    }
  }

  public void onClientMessage(
      Sender client, MessageType type, Buffer buffer, int offset, int length) {
    route.set(client.getPrincipal(), client.getAddress(), null);
    route.setKeyIssue(transport.getKeyIssue(client.getPrincipal()));
    if (!decodeMessage(type, buffer, offset, length)) {
      invalidCount.incrementAndGet();
    } else if (intake != null) {
      deliverMessage(intake, type, length);
    } else {
      boolean isProbe = type == MessageType.SESSION_PROBE;
      if (isProbe) {
        statusSender.sendStatus(route, getProbedSessionId(), null, /* gap= */ false);
      }
      if (!isProbe || probe.relay() != 0) {
        forwardToLeader(type, buffer, offset, length);
      }
    }
  }

  /** Handles a message about file reads from the order replica at {@code replicaIndex}. */
  public void onPrefetchMessage(
      int replicaIndex, MessageType type, Buffer buffer, int offset, int length) {
    if (intake != null) {
      intake
          .getPrefetchGates()
          .onMessage(replicaIndex, type, buffer, offset, length, clock.getMonotonicNs());
    }
  }

  /** Handles a {@code Relayed} message. It is never forwarded again, so it cannot loop. */
  public void onRelayedMessage(NodeId member, Buffer buffer, int offset, int length) {
    MessageType type = relay.decodeHeader(member, buffer, offset, route);
    int innerOffset = offset + Relay.HEADER_BYTES;
    int innerLength = length - Relay.HEADER_BYTES;
    if (type == null || !Principals.isValid(route.getPrincipal())) {
      invalidCount.incrementAndGet();
    } else if (type == MessageType.SESSION_STATUS) {
      route.set(route.getPrincipal(), route.getAddress(), null);
      relay.sendToClient(route, type, buffer, innerOffset, innerLength);
    } else if (intake != null && decodeMessage(type, buffer, innerOffset, innerLength)) {
      deliverMessage(intake, type, innerLength);
    }
  }

  /** Wraps the decoder of {@code type}, and returns whether the client may send this message. */
  private boolean decodeMessage(MessageType type, Buffer buffer, int offset, int length) {
    return switch (type) {
      case SESSION_PROBE -> {
        probe.wrap(buffer, offset, SessionProbeDecoder.BLOCK_LENGTH, VERSION);
        yield length >= SessionProbeDecoder.BLOCK_LENGTH;
      }
      case OPEN_SESSION -> {
        open.wrap(buffer, offset, OpenSessionDecoder.BLOCK_LENGTH, VERSION);
        yield length >= OpenSessionDecoder.BLOCK_LENGTH && open.nonce() != 0;
      }
      case CLOSE_SESSION -> {
        close.wrap(buffer, offset, CloseSessionDecoder.BLOCK_LENGTH, VERSION);
        yield length >= CloseSessionDecoder.BLOCK_LENGTH && isOwnSession(close.sessionId());
      }
      case REQUESTS -> {
        requests.wrap(buffer, offset, RequestsDecoder.BLOCK_LENGTH, VERSION);
        yield length >= RequestsDecoder.BLOCK_LENGTH
            && length <= relay.getMaxMessageLength()
            && isOwnSession(requests.sessionId());
      }
      default -> false;
    };
  }

  private void deliverMessage(SessionIntake intake, MessageType type, int length) {
    if (intake.isRevoked(route)) {
      return; // The transport tells the client, once the revocation is committed.
    }
    switch (type) {
      case SESSION_PROBE -> {
        if (probe.overloaded() != 0) {
          log.recordRefusal();
        } else if (probe.saturated() != 0) {
          log.recordSaturation();
        }
        intake.onProbe(route, getProbedSessionId(), probe.nonce());
      }
      case OPEN_SESSION ->
          intake.onOpenSession(
              route, open.expectedSessionNumber(), open.gatewayEpoch(), open.nonce());
      case CLOSE_SESSION -> intake.onCloseSession(close.sessionId(), close.sessionNumber());
      case REQUESTS ->
          countResult(intake.onRequests(route, requests, length - RequestsDecoder.BLOCK_LENGTH));
      default -> throw new IllegalStateException("message type " + type + " has no handler");
    }
  }

  private void countResult(IntakeResult result) {
    switch (result) {
      case ACCEPTED -> {}
      case DUPLICATE -> duplicateCount.incrementAndGet();
      case GAP -> gapCount.incrementAndGet();
      case NO_CREDIT -> noCreditCount.incrementAndGet();
      case MALFORMED -> invalidCount.incrementAndGet();
      case FENCED -> fencedCount.incrementAndGet();
    }
  }

  private void forwardToLeader(MessageType type, Buffer buffer, int offset, int length) {
    int leaderReplicaIndex = log.getLeaderReplicaIndex();
    if (leaderReplicaIndex != ReplicatedLog.NO_LEADER
        && leaderReplicaIndex != self.replicaIndex()) {
      relay.sendToMember(
          NodeId.of(Role.SEQUENCER, leaderReplicaIndex), route, type, buffer, offset, length);
      forwardedCount.incrementAndGet();
    }
  }

  private int getProbedSessionId() {
    return isOwnSession(probe.sessionId())
        ? probe.sessionId()
        : statusSender.findSessionId(route.getPrincipal(), probe.nonce());
  }

  private boolean isOwnSession(int sessionId) {
    return sessionId != Sessions.SEQUENCER
        && sessionId < Sessions.COUNT
        && Sessions.getPrincipal(sessionId) == route.getPrincipal();
  }
}
