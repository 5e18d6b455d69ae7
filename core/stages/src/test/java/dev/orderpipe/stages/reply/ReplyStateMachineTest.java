package dev.orderpipe.stages.reply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.RepliesDecoder;
import dev.orderpipe.protocol.control.ReplyNakEncoder;
import dev.orderpipe.protocol.record.AccountStateEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.DecisionEncoder;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.OrderStateEncoder;
import dev.orderpipe.protocol.record.RetryEncoder;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.reply.ReplyRunReader;
import dev.orderpipe.protocol.reply.ReplyRuns;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.stages.SingleRecordBatch;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class ReplyStateMachineTest {
  private static final int GATEWAY = 1;
  private static final long SESSION_NUMBER = 7;
  private static final NodeId NODE = NodeId.of(Role.REPLY, 0);

  private record Reply(long requestNumber, long sequence, Reason reason, boolean duplicate) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("reply");
  private final FileStore store = new FileStore(simulation.createDisk());
  private final Transport node =
      SimulatedPartition.ETHERNET_DATAGRAMS.openNodeTransport(process, NODE);
  private Transport gateway = createGateway(GATEWAY);
  private final Buffer body = new Buffer(BatchLayout.MAX_BODY_BYTES);
  private Stage stage = loadStage(List.of());
  private final List<String> orderStates = new ArrayList<>();
  private long sequence;
  private long requestNumber;
  private long oldestUnanswered;

  ReplyStateMachineTest() throws IOException {
    process.start(stage.machine());
    openSession(GATEWAY);
    proveAddress(gateway);
  }

  private void openSession(int gatewayId) {
    InetSocketAddress address = createAddress(100 + gatewayId);
    new SessionOpenedEncoder()
        .wrap(body, 0)
        .sessionId(gatewayId)
        .sessionNumber(SESSION_NUMBER)
        .port(address.getPort());
    body.putBytes(
        SessionOpenedEncoder.addressEncodingOffset(),
        Addresses.encode(address),
        0,
        Addresses.LENGTH);
    new SingleRecordBatch(
            ++sequence, Sessions.SEQUENCER, 0, 0, SessionOpenedEncoder.TEMPLATE_ID, body)
        .applyTo(stage.machine());
  }

  @Test
  void sendsOnlyConfirmedRepliesEvenOnRequest() {
    applyDecision(Reason.OK);
    applyDecision(Reason.OVERFLOW);
    assertThat(releaseThrough(2)).containsExactly(new Reply(0, 2, Reason.OK, false));
    assertThat(sendNak(gateway, 0)).containsExactly(new Reply(0, 2, Reason.OK, false));
    assertThat(releaseThrough(3)).containsExactly(new Reply(1, 3, Reason.OVERFLOW, false));
  }

  @Test
  void doesNotCountQueriesAsDecisions() {
    applyDecision(Reason.OK);
    applyRequest(AccountStateEncoder.TEMPLATE_ID);
    assertThat(process.getMetrics().register("reply_decisions_total{reason=\"ok\"}")).hasValue(1);
  }

  @Test
  void snapshotKeepsDecisionsAndUnacknowledgedReplies() throws IOException {
    applyDecision(Reason.INSUFFICIENT_FUNDS);
    oldestUnanswered = 1;
    applyDecision(Reason.OK);
    long expectedHash = stage.machine().getStateHash();
    List<StoredFile> files = new ArrayList<>();
    stage.machine().writeSnapshot(files::addAll, Assertions::fail);
    simulation.runFor(Duration.ofSeconds(1));

    stage = loadStage(files);
    assertThat(stage.machine().getStateHash()).isEqualTo(expectedHash);
    new RetryEncoder().wrap(body, 0).originalSequence(2);
    applyRequest(RetryEncoder.TEMPLATE_ID);
    assertThat(releaseThrough(sequence))
        .containsExactly(
            new Reply(1, 3, Reason.OK, false), new Reply(2, 2, Reason.INSUFFICIENT_FUNDS, true));
  }

  @Test
  void keepsAtMostOneWindowOfReplies() {
    for (int i = 0; i < Limits.SESSION_WINDOW + 5; i++) {
      applyDecision(Reason.OK);
    }
    stage.responder().releaseReplies(sequence, false);
    assertThat(receiveReplies()).isEmpty();
    assertThat(sendNak(gateway, Long.MIN_VALUE))
        .contains(new Reply(5, 7, Reason.OK, false))
        .allMatch(
            reply -> reply.requestNumber() >= 5 && reply.sequence() == reply.requestNumber() + 2);
    assertThat(sendNak(gateway, Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void equalDecisionsGiveEqualRepliesOnlyAfterEqualUpstreamDigests() throws IOException {
    assertThat(encodeReplyAfter(1))
        .isEqualTo(encodeReplyAfter(1))
        .isNotEqualTo(encodeReplyAfter(2));
  }

  private byte[] encodeReplyAfter(long streamDigest) throws IOException {
    stage = loadStage(List.of());
    sequence = 0;
    openSession(GATEWAY);
    new DecisionEncoder().wrap(body, 0).reason(Reason.OK.code());
    new SingleRecordBatch(++sequence, GATEWAY, 0, 0, DecisionEncoder.TEMPLATE_ID, body)
        .applyTo(stage.machine(), streamDigest);
    stage.responder().releaseReplies(sequence, true);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    deliverMessages(
        node,
        gateway,
        (_, _, buffer, offset, length) -> bytes.write(buffer.byteArray(), offset, length));
    return bytes.toByteArray();
  }

  @Test
  void repliesFollowTheAddressOfTheSessionsNak() {
    gateway =
        proveAddress(
            SimulatedPartition.ETHERNET_DATAGRAMS.openClientTransport(
                process, GATEWAY, createAddress(200)));
    applyDecision(Reason.OK);
    assertThat(releaseThrough(2)).isEmpty();

    assertThat(sendNak(gateway, 0)).containsExactly(new Reply(0, 2, Reason.OK, false));
    applyDecision(Reason.OK);
    assertThat(releaseThrough(3)).containsExactly(new Reply(1, 3, Reason.OK, false));
  }

  @Test
  void ignoresNakOfAnotherGateway() throws IOException {
    applyDecision(Reason.OK);
    releaseThrough(sequence);
    assertThat(sendNak(proveAddress(createGateway(GATEWAY + 1)), 0)).isEmpty();
  }

  @Test
  void orderStateOfARejectedOrderHasItsDecision() {
    new DecisionEncoder()
        .wrap(body, 0)
        .reason((byte) (Reason.KILL_SWITCH.code() | StageOutputs.ORDER_FLAG));
    applyRequest(DecisionEncoder.TEMPLATE_ID);
    new OrderStateEncoder().wrap(body, 0).sequence(sequence).status(OrderStatus.CANCELLED.code());
    applyRequest(OrderStateEncoder.TEMPLATE_ID);
    releaseThrough(sequence);
    assertThat(orderStates).containsOnly("rejected: kill_switch");
  }

  private void recordOrderState(ReplyRunReader run) {
    if (run.hasDetail()) {
      var state =
          new OrderStateDecoder()
              .wrap(
                  run.getBuffer(),
                  run.getDetailOffset() + BatchLayout.RECORD_HEADER_BYTES,
                  OrderStateDecoder.BLOCK_LENGTH,
                  0);
      orderStates.add(
          OrderStatus.fromCode(state.status()) + ": " + Reason.fromCode(state.decision()));
    }
  }

  private void applyDecision(Reason reason) {
    new DecisionEncoder().wrap(body, 0).reason(reason.code());
    applyRequest(DecisionEncoder.TEMPLATE_ID);
  }

  private void applyRequest(int type) {
    new SingleRecordBatch(++sequence, GATEWAY, requestNumber++, oldestUnanswered, type, body)
        .applyTo(stage.machine());
  }

  private List<Reply> releaseThrough(long confirmedSequence) {
    stage.responder().releaseReplies(confirmedSequence, true);
    return receiveReplies();
  }

  private List<Reply> sendNak(Transport sender, long firstRequestNumber) {
    new ReplyNakEncoder()
        .wrap(body, 0)
        .sessionId(GATEWAY)
        .sessionNumber(SESSION_NUMBER)
        .firstRequestNumber(firstRequestNumber);
    sender.getOutbox(NODE).append(MessageType.REPLY_NAK, body, 0, ReplyNakEncoder.BLOCK_LENGTH);
    deliverMessages(sender, node, stage.responder());
    return receiveReplies();
  }

  /** Answers the node's address challenge. */
  private Transport proveAddress(Transport client) {
    client.getOutbox(NODE).claim(MessageType.SESSION_PROBE, 0);
    MessageHandler discarder = (_, _, _, _, _) -> {};
    deliverMessages(client, node, discarder);
    deliverMessages(node, client, discarder);
    deliverMessages(client, node, discarder);
    return client;
  }

  private List<Reply> receiveReplies() {
    List<Reply> replies = new ArrayList<>();
    deliverMessages(
        node,
        gateway,
        (_, _, buffer, offset, length) -> {
          var header = new RepliesDecoder().wrap(buffer, offset, RepliesDecoder.BLOCK_LENGTH, 0);
          for (int position = header.limit();
              position < offset + length;
              position += ReplyRuns.getLength(buffer, position)) {
            ReplyRunReader run = new ReplyRunReader().wrap(buffer, position);
            for (long number = ReplyRuns.getStartNumber(buffer, position); run.next(); number++) {
              recordOrderState(run);
              replies.add(
                  new Reply(
                      number,
                      run.getDecisionSequence(),
                      Reason.fromCode(run.getReasonCode()),
                      run.isDuplicate()));
            }
          }
        });
    return replies;
  }

  private void deliverMessages(Transport sender, Transport receiver, MessageHandler handler) {
    sender.flush();
    do {
      simulation.runFor(Duration.ofMillis(10));
    } while (receiver.poll(handler) > 0);
  }

  private Stage loadStage(List<StoredFile> files) throws IOException {
    return ReplyStateMachine.load(process, store, StorageSettings.createDefault(1 << 30), files)
        .createStage(node);
  }

  private Transport createGateway(int gatewayId) {
    return SimulatedPartition.ETHERNET_DATAGRAMS.openClientTransport(
        process, gatewayId, createAddress(100 + gatewayId));
  }

  private static InetSocketAddress createAddress(int portOffset) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 9000 + portOffset);
  }
}
