package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.PrefetchDoneDecoder;
import dev.orderpipe.protocol.control.PrefetchRequestsEncoder;
import dev.orderpipe.protocol.control.ReadOverrunDecoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Prefetcher;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestPrefetcherTest {
  private static final int ID_COUNT = 2000;
  private static final NodeId ORDER_REPLICA = NodeId.of(Role.ORDER, 0);

  private final Simulation network = new Simulation(1);
  private final Transport order = openTransport(Role.ORDER);
  private final Transport sequencer = openTransport(Role.SEQUENCER);
  private final Transport reply = openTransport(Role.REPLY);
  private final StageHost host;
  private Prefetcher prefetcher = Prefetcher.NONE;

  RequestPrefetcherTest() throws IOException {
    StorageSettings settings = new StorageSettings(8, 8, Long.MAX_VALUE);
    host =
        new StageHost(
            (environment, store, files) -> {
              Stage stage =
                  OrderStateMachine.load(environment, store, settings, files).createStage(order, 0);
              prefetcher = stage.prefetcher();
              return stage.machine();
            });
    host.applyRecords(List.of(createConfigure(1)));
    applyDeposits(0, ID_COUNT, 1);
  }

  @AfterEach
  void closeHost() {
    host.close();
  }

  @Test
  void reportsOnlyTheSessionThatReadsFiles() throws IOException {
    applyDeposits(ID_COUNT - 300, ID_COUNT, 2);
    applyDeposits(0, 300, 3);
    prefetcher.doWork(0);
    List<Integer> sessionIds = new ArrayList<>();
    deliverMessages(
        order,
        sequencer,
        (_, _, buffer, offset, length) ->
            sessionIds.add(new ReadOverrunDecoder().wrap(buffer, offset, length, 0).sessionId()));
    assertThat(sessionIds).containsExactly(3);
  }

  @Test
  void confirmsAfterItsReadsAndHintsAtTheDecision() throws IOException {
    LoggedRecord retry = createDeposit(0, 1, "D5", 1);
    int recordOffset = PrefetchRequestsEncoder.BLOCK_LENGTH;
    Buffer message = new Buffer(recordOffset + BatchLayout.RECORD_HEADER_BYTES + retry.length());
    new PrefetchRequestsEncoder().wrap(message, 0).sessionId(1).firstRequestNumber(10);
    BatchLayout.putRecordHeader(message, recordOffset, retry.type(), retry.length());
    message.putBytes(
        recordOffset + BatchLayout.RECORD_HEADER_BYTES, retry.body(), 0, retry.length());
    sequencer
        .getOutbox(ORDER_REPLICA)
        .append(MessageType.PREFETCH_REQUESTS, message, 0, message.capacity());
    deliverMessages(sequencer, order, prefetcher);
    host.waitUntil(() -> prefetcher.doWork(0) > 0);

    List<Long> values = new ArrayList<>();
    deliverMessages(
        order,
        sequencer,
        (_, _, buffer, offset, length) ->
            values.add(
                new PrefetchDoneDecoder().wrap(buffer, offset, length, 0).endRequestNumber()));
    assertThat(values).as("end request numbers").containsExactly(11L);
    values.clear();
    deliverMessages(order, reply, (_, _, buffer, offset, _) -> values.add(buffer.getLong(offset)));
    assertThat(values).as("sequence numbers").containsExactly(7L);
  }

  private void applyDeposits(int first, int end, int sessionId) throws IOException {
    for (int start = first; start < end; start += 100) {
      host.applyRecords(
          IntStream.range(start, start + 100)
              .mapToObj(i -> createDeposit(0, 1, "D" + i, 1).withSession(sessionId))
              .toList());
    }
  }

  private void deliverMessages(Transport sender, Transport receiver, MessageHandler handler) {
    sender.flush();
    network.runFor(Duration.ofMillis(10));
    receiver.poll(handler);
  }

  private Transport openTransport(Role role) {
    return SimulatedPartition.ETHERNET_DATAGRAMS.openNodeTransport(
        network.createProcess(role.toString()), NodeId.of(role, 0));
  }
}
