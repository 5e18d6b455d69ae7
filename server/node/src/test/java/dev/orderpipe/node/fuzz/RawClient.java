package dev.orderpipe.node.fuzz;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.OpenSessionEncoder;
import dev.orderpipe.protocol.control.RequestsEncoder;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.RawMessages;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** An authenticated client with an open session, which sends whatever bytes it is given. */
final class RawClient implements MessageHandler {
  private static final long NONCE = 2;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_ATTEMPTS = 250;

  private final FuzzedCluster cluster;
  private final Transport transport;
  private final Set<NodeId> replyingNodes = new HashSet<>();
  private int sessionId;
  private long sessionNumber;

  RawClient(FuzzedCluster cluster, int principal) throws IOException {
    this.cluster = cluster;
    transport = cluster.openTransport(principal);
    Buffer open = new Buffer(OpenSessionEncoder.BLOCK_LENGTH);
    new OpenSessionEncoder().wrap(open, 0).nonce(NONCE);
    sendToSequencersUntil(MessageType.OPEN_SESSION, open, () -> sessionId != 0);
  }

  int getSessionId() {
    return sessionId;
  }

  long getSessionNumber() {
    return sessionNumber;
  }

  void sendMessage(NodeId target, int typeCode, Buffer body, int length) {
    RawMessages.appendMessage(transport.getOutbox(target), typeCode, body, length);
    transport.flush();
  }

  /** Sends the session's first request, and waits for the reply of all three replicas. */
  void assertRequestIsAnswered() {
    int offset = RequestsEncoder.BLOCK_LENGTH;
    Buffer requests =
        new Buffer(offset + BatchLayout.RECORD_HEADER_BYTES + AccountQueryEncoder.BLOCK_LENGTH);
    new RequestsEncoder().wrap(requests, 0).sessionId(sessionId).sessionNumber(sessionNumber);
    BatchLayout.putRecordHeader(
        requests, offset, AccountQueryEncoder.TEMPLATE_ID, AccountQueryEncoder.BLOCK_LENGTH);
    sendToSequencersUntil(MessageType.REQUESTS, requests, () -> replyingNodes.size() == 3);
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (type == MessageType.REPLIES) {
      replyingNodes.add(sender.getNode());
    } else if (type == MessageType.SESSION_STATUS) {
      SessionStatusDecoder status = new SessionStatusDecoder().wrap(buffer, offset, length, 0);
      if (status.nonce() == NONCE && status.available() != 0) {
        sessionId = status.sessionId();
        sessionNumber = status.sessionNumber();
      }
    }
  }

  private void sendToSequencersUntil(MessageType type, Buffer body, BooleanSupplier isAnswered) {
    for (int attempt = 0; !isAnswered.getAsBoolean(); attempt++) {
      assertTrue(attempt < MAX_ATTEMPTS, "no answer to message type " + type);
      NodeId.ALL.stream()
          .filter(node -> node.role() == Role.SEQUENCER)
          .forEach(node -> sendMessage(node, type.getCode(), body, body.capacity()));
      cluster.runFor(RETRY_INTERVAL);
      transport.poll(this);
    }
  }
}
