package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.control.OpenSessionEncoder;
import dev.orderpipe.protocol.control.RequestsEncoder;
import dev.orderpipe.protocol.control.SessionProbeEncoder;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.KeyChangeCodec;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;

/** Sends single messages to one member, never retransmits, and keeps the leader's last status. */
final class TestClient implements Agent, MessageHandler {
  private static final Duration ROUND_TRIP_BOUND = Duration.ofMillis(20);

  private final Buffer statusMessage = new Buffer(SessionStatusDecoder.BLOCK_LENGTH);
  private final Simulation simulation;
  private final SimulatedEndpoint endpoint;
  private final long nonce;

  final SessionStatusDecoder status =
      new SessionStatusDecoder().wrap(statusMessage, 0, SessionStatusDecoder.BLOCK_LENGTH, 0);
  Duration waitTime = ROUND_TRIP_BOUND;
  NodeId target;
  int sessionId;
  long sessionNumber;

  /** Opens a session through {@code target}. */
  TestClient(Simulation simulation, int principal, NodeId target) throws IOException {
    this.simulation = simulation;
    this.target = target;
    endpoint = SimulatedPartition.SMALLEST_DATAGRAMS.createClient(simulation, principal);
    nonce = endpoint.process().getRandom().nextLong();
    endpoint.startPolling(this, this);
    sendProbe();
    Buffer open = new Buffer(OpenSessionEncoder.BLOCK_LENGTH);
    new OpenSessionEncoder()
        .wrap(open, 0)
        .expectedSessionNumber(status.sessionNumber())
        .nonce(nonce);
    sendMessage(MessageType.OPEN_SESSION, open);
    assertThat(status.nonce()).as("nonce of the open session").isEqualTo(nonce);
    sessionId = status.sessionId();
    sessionNumber = status.sessionNumber();
  }

  void sendProbe() {
    Buffer probe = new Buffer(SessionProbeEncoder.BLOCK_LENGTH);
    new SessionProbeEncoder().wrap(probe, 0).sessionId(sessionId).nonce(nonce).relay((byte) 1);
    sendMessage(MessageType.SESSION_PROBE, probe);
  }

  /** Sends {@code count} records with empty bodies. */
  void sendRequests(long firstNumber, int count) {
    Buffer requests =
        new Buffer(RequestsEncoder.BLOCK_LENGTH + count * BatchLayout.RECORD_HEADER_BYTES);
    new RequestsEncoder()
        .wrap(requests, 0)
        .sessionId(sessionId)
        .sessionNumber(sessionNumber)
        .firstRequestNumber(firstNumber);
    sendMessage(MessageType.REQUESTS, requests);
  }

  /** Sends the first command of an operator's session. */
  void sendKeyChange(KeyChange change) {
    Buffer requests = new Buffer(RequestsEncoder.BLOCK_LENGTH + BatchLayout.MAX_RECORD_BYTES);
    int offset =
        new RequestsEncoder()
            .wrap(requests, 0)
            .sessionId(sessionId)
            .sessionNumber(sessionNumber)
            .limit();
    int bodyLength =
        KeyChangeCodec.encodeChange(
            change, "test", "test", requests, offset + BatchLayout.RECORD_HEADER_BYTES);
    offset +=
        BatchLayout.putRecordHeader(requests, offset, RecordType.CHANGE_KEYS.getCode(), bodyLength);
    sendMessage(MessageType.REQUESTS, new Buffer(Arrays.copyOf(requests.byteArray(), offset)));
  }

  /** Sends a message, and by default runs the simulation for longer than its processing takes. */
  void sendMessage(MessageType type, Buffer body) {
    endpoint.transport().getOutbox(target).append(type, body, 0, body.capacity());
    endpoint.transport().flush();
    simulation.runFor(waitTime);
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (new SessionStatusDecoder().wrap(buffer, offset, length, 0).fromLeader() != 0) {
      statusMessage.putBytes(0, buffer, offset, length);
    }
  }

  @Override
  public int doWork(long nowNs) {
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }
}
