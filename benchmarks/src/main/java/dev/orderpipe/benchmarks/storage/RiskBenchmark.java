package dev.orderpipe.benchmarks.storage;

import static dev.orderpipe.benchmarks.storage.ForwardedTraffic.BATCH_SIZE;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.Responder;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times the risk and reply stages with a state of any size, on one thread, with their digests and
 * snapshots. The reply stage also builds and authenticates its datagrams, which are then discarded.
 * Every answer is checked.
 */
@Command(name = "RiskBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RiskBenchmark implements Agent, Callable<Integer> {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int BATCHES_PER_CHECKPOINT = 4_000_000 / BATCH_SIZE;
  private static final InetSocketAddress UNUSED_ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Parameters(index = "0", description = "An empty directory.")
  private Path directory = Path.of("");

  @Option(names = "--accounts", description = "The number of funded accounts.")
  private int accountCount = 60_000;

  @Option(names = "--open-orders", description = "The number of open orders.")
  private int openOrderCount = 130_000;

  @Option(names = "--hot-percent", description = "The share of the 100 busiest accounts.")
  private int hotPercent = 30;

  @Option(names = "--checkpoints", description = "How many to time once the state has its size.")
  private int checkpointCount = 4;

  @Option(
      names = "--brokerage",
      description = "Cash accounts, all controls and venue confirmation.")
  private boolean isBrokerage;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RiskBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (FileDisk disk = new FileDisk(directory);
        SystemEnvironment environment = new SystemEnvironment()) {
      FileStore store = new FileStore(disk);
      Transport transport =
          Transport.forNode(
              environment,
              new DiscardingSocket(),
              new TransportSettings(1, 0, Collections.nCopies(NodeId.COUNT, UNUSED_ADDRESS), 8972),
              NodeId.of(Role.REPLY, 0),
              Key.generate(environment.getRandom()));
      Stage reply =
          ReplyStateMachine.load(environment, store, StorageSettings.createDefault(0), List.of())
              .createStage(transport);
      TimedStage risk =
          new TimedStage(
              Role.RISK, RiskStateMachine.load(environment, store, List.of()), transport);
      runBatches(environment, store, risk, new TimedStage(Role.REPLY, reply, transport));
      long startNs = System.nanoTime();
      RiskStateMachine.load(environment, store, risk.snapshot);
      System.out.printf("risk_load_ms=%d%n", (System.nanoTime() - startNs) / 1_000_000);
    }
    return 0;
  }

  private void runBatches(
      SystemEnvironment environment, FileStore store, TimedStage risk, TimedStage reply)
      throws IOException {
    ForwardedTraffic traffic =
        isBrokerage
            ? new ForwardedBrokerageTraffic(accountCount, openOrderCount, hotPercent)
            : new ForwardedStandardTraffic(accountCount, openOrderCount, hotPercent);
    BatchReader batch = traffic.createFirstBatch();
    for (int timedCount = 0; timedCount < checkpointCount; ) {
      boolean isFilled = traffic.isFilled();
      for (int i = 0; i < BATCHES_PER_CHECKPOINT; i++, batch = traffic.createBatch()) {
        BatchReader replies = reply.applyBatch(risk.applyBatch(batch));
        while (replies.next()) {
          byte reason = StageOutputs.getReplyReason(replies);
          Invariants.check(
              reason == Reason.OK.code() || reason == Reason.PENDING.code(),
              "it is accepted",
              replies.getSequence(),
              reason);
        }
        environment.runCycle(this);
      }
      timedCount += isFilled ? 1 : 0;
      for (TimedStage stage : List.of(risk, reply)) {
        stage.printTimes(isFilled ? "steady" : "growth");
        while (stage.isWritingSnapshot) {
          environment.runCycle(this);
        }
        if (timedCount < checkpointCount) {
          stage.snapshot.forEach(store::unpin);
          stage.startSnapshot();
        }
      }
      store.deleteUnreferenced(List.of());
    }
  }

  /** Reports work, so that the environment only runs the workers' completions. */
  @Override
  public int doWork(long nowNs) {
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return 0;
  }

  private static final class TimedStage {
    private final Role role;
    private final Stage stage;
    private final Transport transport;
    private final BatchApplier applier;
    private final BatchReader output = new BatchReader();
    private final Histogram batchNs = new Histogram(2);
    private List<StoredFile> snapshot = List.of();
    private boolean isWritingSnapshot;
    private long snapshotStartNs;
    private long snapshotNs;

    /** Unlike the elapsed time, it excludes the time in which other threads had the core. */
    private long maxBatchCpuNs;

    TimedStage(Role role, Stage stage, Transport transport) {
      this.role = role;
      this.stage = stage;
      this.transport = transport;
      applier = new BatchApplier(stage.machine(), StreamPosition.INITIAL, ApplyObserver.NONE);
    }

    BatchReader applyBatch(BatchReader input) throws IOException {
      long startCpuNs = THREADS.getCurrentThreadCpuTime();
      long startNs = System.nanoTime();
      Invariants.check(applier.tryApplyBatch(input, 0), "no batch waits for the disk");
      Responder responder = stage.responder();
      if (responder != null) {
        responder.releaseReplies(applier.getSequence(), /* send= */ true);
        transport.flush();
      }
      stage.machine().doWork(startNs);
      batchNs.recordValue(System.nanoTime() - startNs);
      maxBatchCpuNs = Math.max(maxBatchCpuNs, THREADS.getCurrentThreadCpuTime() - startCpuNs);
      BatchWriter writer = applier.getOutput();
      return output.wrap(writer.getBuffer(), 0, writer.getLength());
    }

    void startSnapshot() {
      isWritingSnapshot = true;
      long startNs = System.nanoTime();
      stage
          .machine()
          .writeSnapshot(
              files -> {
                isWritingSnapshot = false;
                snapshot = files;
                snapshotNs = System.nanoTime() - startNs;
              },
              failure -> {
                throw new UncheckedIOException(failure);
              });
      snapshotStartNs = System.nanoTime() - startNs;
    }

    void printTimes(String phase) {
      System.out.printf(
          "stage=%s phase=%s mean_request_ns=%.0f p10_request_ns=%d median_request_ns=%d"
              + " batch_p99_us=%d batch_max_us=%d batch_max_cpu_us=%d snapshot_start_us=%d"
              + " snapshot_ms=%d newest_file_mb=%d%n",
          role,
          phase,
          batchNs.getMean() / BATCH_SIZE,
          batchNs.getValueAtPercentile(10) / BATCH_SIZE,
          batchNs.getValueAtPercentile(50) / BATCH_SIZE,
          batchNs.getValueAtPercentile(99) / 1000,
          batchNs.getMaxValue() / 1000,
          maxBatchCpuNs / 1000,
          snapshotStartNs / 1000,
          snapshotNs / 1_000_000,
          snapshot.isEmpty() ? 0 : snapshot.getLast().length() / 1_000_000);
      batchNs.reset();
      maxBatchCpuNs = 0;
    }
  }

  private static final class DiscardingSocket implements DatagramSocket {
    @Override
    public InetSocketAddress getLocalAddress() {
      return UNUSED_ADDRESS;
    }

    @Override
    public int receive(Receiver receiver, int limit) {
      return 0;
    }

    @Override
    public void send(InetSocketAddress target, byte[] data, int offset, int length) {}

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
