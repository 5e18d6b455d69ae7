package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A simulated gateway process that records its results. Deposits are numbered from 1. */
final class SimulatedGatewayFixture {
  static final String PROCESS_NAME = "gateway";

  final List<Result> results = new ArrayList<>();
  final List<Long> resultTags = new ArrayList<>();
  final SimulatedProcess process;
  final Gateway gateway;
  Runnable resultAction = () -> {};

  /** Receives what {@link Gateway#doWork} throws. */
  Consumer<RuntimeException> failureAction =
      failure -> {
        throw failure;
      };

  private long depositCount;

  SimulatedGatewayFixture(Simulation simulation, ClusterAccess access, GatewaySettings settings)
      throws IOException {
    process = simulation.createProcess(PROCESS_NAME);
    gateway =
        new Gateway(
            process,
            access,
            settings,
            (tag, result) -> {
              resultTags.add(tag);
              results.add(result.copy());
              resultAction.run();
            });
    process.start(
        new Agent() {
          @Override
          public int doWork(long nowNs) {
            try {
              return gateway.doWork(nowNs);
            } catch (RuntimeException e) {
              failureAction.accept(e);
              return 1;
            }
          }

          @Override
          public long getNextDeadlineNs() {
            return gateway.getNextDeadlineNs();
          }
        });
    simulation.runFor(Duration.ofMillis(50));
  }

  /** Starts one process per node, with names such as {@code p0-reply-1}. */
  static FakePartition startPartition(Simulation simulation, int number) throws IOException {
    List<SimulatedProcess> processes =
        NodeId.ALL.stream()
            .map(node -> simulation.createProcess("p" + number + "-" + node))
            .toList();
    FakePartition partition = new FakePartition(number, node -> processes.get(node.index()));
    NodeId.ALL.forEach(
        node -> processes.get(node.index()).start(partition.createAgent(List.of(node))));
    return partition;
  }

  static Buffer copyRecord(Request request) {
    Buffer record = request.getRecord();
    return new Buffer(Arrays.copyOf(record.byteArray(), BatchLayout.getRecordLength(record, 0)));
  }

  Reason submit(Request request) {
    process.wakeUp();
    return gateway.submit(request, depositCount);
  }

  /** Submits a deposit whose amount and tag are its number. */
  Reason submitDeposit() {
    depositCount++;
    return submit(new Request().setDeposit(1, "D-" + depositCount, depositCount));
  }

  void submitDeposits(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(submitDeposit()).as("refusal").isNull();
    }
  }

  long countResults(Reason reason) {
    return results.stream().filter(result -> result.getReason() == reason).count();
  }
}
