package dev.orderpipe.benchmarks.client;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.control.OpenSessionDecoder;
import dev.orderpipe.protocol.control.RepliesEncoder;
import dev.orderpipe.protocol.control.RequestsDecoder;
import dev.orderpipe.protocol.control.SessionStatusEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.reply.ReplyRunWriter;
import dev.orderpipe.protocol.reply.ReplyRuns;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stands in for a partition, so that a benchmark is limited by the client: it accepts every request
 * of one session over real sockets, and sends three copies of each reply. It repairs no lost reply.
 */
final class AcceptingPartition implements Agent {
  private static final int GATEWAY_ID = 1;
  private static final int VERSION = RequestsDecoder.SCHEMA_VERSION;
  private static final int EPOCH_DAY = 20_000;

  private final List<Transport> transports = new ArrayList<>();
  private final RequestsDecoder requests = new RequestsDecoder();
  private final RepliesEncoder replies = new RepliesEncoder();
  private final SessionStatusEncoder status = new SessionStatusEncoder();
  private final ReplyRunWriter runWriter = new ReplyRunWriter();
  private final ClusterAccess access;
  private long sessionNumber;
  private long nonce;
  private long nextNumber;

  AcceptingPartition(Environment environment, int datagramBytes) throws IOException {
    List<DatagramSocket> sockets = new ArrayList<>();
    while (sockets.size() < NodeId.COUNT) {
      sockets.add(
          environment
              .getNetwork()
              .openDatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }
    PartitionConfig partition =
        new PartitionConfig(sockets.stream().map(DatagramSocket::getLocalAddress).toList());
    ClusterConfig config =
        ClusterConfig.createDefault(
                /* clusterId= */ 1, /* accountCount= */ 1, GATEWAY_ID, List.of(partition))
            .withDatagramBytes(datagramBytes);
    Key nodeKey = Key.generate(environment.getRandom());
    for (NodeId node : NodeId.ALL) {
      transports.add(
          Transport.forNode(
              environment,
              sockets.get(node.index()),
              config.getTransportSettings(0),
              node,
              nodeKey));
    }
    access = new ClusterAccess(config, GATEWAY_ID, nodeKey.deriveClientKey(GATEWAY_ID));
  }

  ClusterAccess getAccess() {
    return access;
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = 0;
    for (Transport transport : transports) {
      workCount +=
          transport.poll(
              transport.equals(getLeader()) ? this::handleMessage : (_, _, _, _, _) -> {});
    }
    transports.forEach(Transport::flush);
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  private Transport getLeader() {
    return transports.get(NodeId.of(Role.SEQUENCER, 0).index());
  }

  private void handleMessage(
      Sender client, MessageType type, Buffer buffer, int offset, int length) {
    if (type == MessageType.OPEN_SESSION && sessionNumber == 0) {
      nonce = new OpenSessionDecoder().wrap(buffer, offset, length, VERSION).nonce();
      sessionNumber = 1;
    }
    if (type != MessageType.REQUESTS) {
      sendStatus(client, /* hasGap= */ false);
      return;
    }
    requests.wrap(buffer, offset, RequestsDecoder.BLOCK_LENGTH, VERSION);
    if (requests.firstRequestNumber() != nextNumber) {
      sendStatus(client, requests.firstRequestNumber() > nextNumber);
      return;
    }
    long firstNumber = nextNumber;
    for (int record = requests.limit();
        record < offset + length;
        record += BatchLayout.getRecordLength(buffer, record)) {
      runWriter.addDecision(Reason.OK.code());
      nextNumber++;
    }
    if (nextNumber > firstNumber) {
      sendReplies(
          client,
          runWriter.finishRun(nextNumber - 1, /* lastSequence= */ nextNumber + 1, /* digest= */ 0));
    }
    if (firstNumber / (Limits.SESSION_WINDOW / 8) != nextNumber / (Limits.SESSION_WINDOW / 8)) {
      sendStatus(client, /* hasGap= */ false);
    }
  }

  private void sendReplies(Sender client, Buffer run) {
    int runLength = ReplyRuns.getLength(run, 0);
    for (NodeId replica : NodeId.getGroup(Role.REPLY)) {
      Outbox outbox =
          transports.get(replica.index()).getClientOutbox(GATEWAY_ID, client.getAddress());
      int offset = outbox.claim(MessageType.REPLIES, RepliesEncoder.BLOCK_LENGTH + runLength);
      replies
          .wrap(outbox.getBuffer(), offset)
          .sessionId(GATEWAY_ID)
          .sessionNumber(sessionNumber)
          .epoch(1)
          .confirmed((byte) 0);
      outbox.getBuffer().putBytes(replies.limit(), run, 0, runLength);
    }
  }

  private void sendStatus(Sender client, boolean hasGap) {
    Outbox outbox = getLeader().getClientOutbox(GATEWAY_ID, client.getAddress());
    int offset = outbox.claim(MessageType.SESSION_STATUS, SessionStatusEncoder.BLOCK_LENGTH);
    Arrays.fill(
        outbox.getBuffer().byteArray(),
        offset,
        offset + SessionStatusEncoder.BLOCK_LENGTH,
        (byte) 0);
    status
        .wrap(outbox.getBuffer(), offset)
        .fromLeader((byte) 1)
        .available((byte) 1)
        .gap((byte) (hasGap ? 1 : 0))
        .currentDay(EPOCH_DAY)
        .sessionId(GATEWAY_ID)
        .sessionNumber(sessionNumber)
        .nonce(nonce)
        .committedSequence(nextNumber + sessionNumber)
        .committedRequestNumber(nextNumber)
        .nextRequestNumber(nextNumber)
        .requestLimit(nextNumber + Limits.SESSION_WINDOW);
  }
}
