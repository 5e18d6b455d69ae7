package dev.orderpipe.benchmarks.storage;

import static dev.orderpipe.benchmarks.storage.LoggedTraffic.BATCH_SIZE;
import static dev.orderpipe.benchmarks.storage.LoggedTraffic.CHECKPOINT_INTERVAL;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.TrafficProfile;
import dev.orderpipe.workload.generator.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times each of the three state machines, on one thread and without a network. */
@Command(name = "StageBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StageBenchmark implements Agent, Callable<Integer> {
  private final Clock clock = new SystemClock();
  private final List<TimedStage> stages = new ArrayList<>();
  private final Histogram generatorNs = new Histogram(2);
  private final BatchReader stageOutput = new BatchReader();

  @Parameters(index = "0", description = "An empty directory.")
  private Path directory = Path.of("");

  @Parameters(index = "1", description = "The highest rate per second.")
  private long rate;

  @Parameters(index = "2", description = "The number of requests.")
  private long requestCount;

  @Option(names = "--traffic", description = "One of: ${COMPLETION-CANDIDATES}.")
  private TrafficProfile profile = TrafficProfile.STANDARD;

  @Option(names = "--accounts", description = "The number of accounts. Each is funded first.")
  private int accountCount = 60_000;

  @Option(names = "--max-open-orders", description = "The limit of open orders.")
  private long maxOpenOrders = Integer.MAX_VALUE;

  @Option(names = "--requests-per-day", description = "Closes the day after so many requests.")
  private long requestsPerDay = Long.MAX_VALUE;

  @Option(
      names = "--mass-cancel-after",
      description = "Cancels the orders of every account after so many requests.")
  private long massCancelStart = Long.MAX_VALUE;

  @Option(names = "--dated-percent", description = "The share of IDs that have a date.")
  private int datedPercent = 100;

  @Option(names = "--order-only", description = "Omits the risk and reply stages.")
  private boolean isOrderOnly;

  @Option(names = "--plan-ahead", description = "Lets a second thread plan the next batch.")
  private boolean plansAhead;

  private final Buffer payloadCopy = new Buffer(0);
  private final BatchReader batchCopy = new BatchReader();
  private BatchReader laterBatch = stageOutput;
  private Supplier<BatchReader> traffic = BatchReader::new;
  private BatchReader batch = stageOutput;
  private int stageIndex;
  private boolean isWaitingForDisk;
  private long nextBatchNs;
  private long stageStartNs;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StageBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Traffic shape = profile.getTraffic(requestCount);
    Workload workload =
        new Workload(
            new SplittableRandom().nextLong(),
            shape.withUndatedPercent(Math.max(100 - datedPercent, shape.undatedPercent())),
            new Range(1, 1),
            new Range(1, accountCount));
    traffic =
        new LoggedTraffic(
                workload,
                requestCount + 2L * BATCH_SIZE,
                maxOpenOrders,
                requestsPerDay,
                massCancelStart)
            ::createBatch;
    laterBatch = traffic.get();
    batch = takeNextBatch();
    try (FileDisk disk = new FileDisk(directory);
        SystemEnvironment environment = new SystemEnvironment()) {
      addStages(environment, new FileStore(disk));
      while (stages.getLast().applier.getSequence() < requestCount) {
        environment.runCycle(this);
      }
      System.out.println(environment.getMetrics().getValues());
    }
    return 0;
  }

  private void addStages(Environment environment, FileStore store) throws IOException {
    StorageSettings settings = StorageSettings.createDefault(Long.MAX_VALUE);
    stages.add(
        new TimedStage(
            Role.ORDER, OrderStateMachine.load(environment, store, settings, List.of())));
    if (isOrderOnly) {
      return;
    }
    stages.add(
        new TimedStage(Role.RISK, RiskStateMachine.load(environment, store, List.of()).machine()));
    stages.add(
        new TimedStage(
            Role.REPLY, ReplyStateMachine.load(environment, store, settings, List.of())));
  }

  @Override
  public int doWork(long nowNs) {
    if (!isWaitingForDisk) {
      if (nowNs < getNextDeadlineNs()) {
        return 0;
      }
      stageStartNs = clock.getMonotonicNs();
      nextBatchNs = stageIndex == 0 ? nowNs + BATCH_SIZE * 1_000_000_000L / rate : nextBatchNs;
      if (plansAhead && stageIndex == 0) {
        stages.getFirst().machine.planAhead(laterBatch);
      }
    }
    TimedStage stage = stages.get(stageIndex);
    try {
      isWaitingForDisk = !stage.applier.tryApplyBatch(batch, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isWaitingForDisk) {
      return 0;
    }
    if (stage.applier.isAtCheckpoint() && stage.applier.getSequence() < requestCount) {
      stage.startSnapshot(clock);
    }
    stage.recordBatch(clock.getMonotonicNs() - stageStartNs);
    stageIndex = (stageIndex + 1) % stages.size();
    BatchWriter output = stage.applier.getOutput();
    batch =
        stageIndex == 0
            ? createBatch()
            : stageOutput.wrap(output.getBuffer(), 0, output.getLength());
    return 1 + stage.machine.doWork(nowNs);
  }

  /** Prints the generator's time, which shows how fast a shared machine is at the moment. */
  private BatchReader createBatch() {
    if (stages.getLast().applier.getSequence() % CHECKPOINT_INTERVAL == 0) {
      System.out.println(
          "generator_request_ns=" + generatorNs.getValueAtPercentile(50) / BATCH_SIZE);
      generatorNs.reset();
    }
    long startNs = clock.getMonotonicNs();
    BatchReader nextBatch = takeNextBatch();
    generatorNs.recordValue(clock.getMonotonicNs() - startNs);
    return nextBatch;
  }

  /** The generator stays one batch ahead, as a link with a backlog does. */
  private BatchReader takeNextBatch() {
    batchCopy.wrap(payloadCopy, 0, laterBatch.copyPayloadTo(payloadCopy));
    laterBatch = traffic.get();
    return batchCopy;
  }

  @Override
  public long getNextDeadlineNs() {
    if (isWaitingForDisk) {
      return Long.MAX_VALUE;
    }
    return stageIndex == 0 ? nextBatchNs : stageStartNs;
  }

  private static final class TimedStage {
    private final Role role;
    private final StateMachine machine;
    private final BatchApplier applier;
    private final Histogram batchNs = new Histogram(2);
    private long outputBytes;
    private boolean isWritingSnapshot;
    private long snapshotNs;

    /** The time that starting the last snapshot took on the polling thread. */
    private long snapshotStartNs;

    TimedStage(Role role, StateMachine machine) {
      this.role = role;
      this.machine = machine;
      applier = new BatchApplier(machine, StreamPosition.INITIAL, ApplyObserver.NONE);
    }

    /** Like a replica, it skips a checkpoint while the previous snapshot is written. */
    void startSnapshot(Clock clock) {
      if (isWritingSnapshot) {
        return;
      }
      isWritingSnapshot = true;
      long startNs = clock.getMonotonicNs();
      machine.writeSnapshot(
          _ -> {
            isWritingSnapshot = false;
            snapshotNs = clock.getMonotonicNs() - startNs;
          },
          failure -> {
            throw new UncheckedIOException(failure);
          });
      snapshotStartNs = clock.getMonotonicNs() - startNs;
    }

    void recordBatch(long durationNs) {
      batchNs.recordValue(durationNs);
      outputBytes += applier.getOutput().getLength();
      if (applier.getSequence() % CHECKPOINT_INTERVAL == 0) {
        System.out.printf(
            "stage=%s requests=%d mean_request_ns=%.0f median_request_ns=%d output_bytes=%.1f"
                + " batch_p99_us=%d batch_max_us=%d snapshot_start_us=%d snapshot_ms=%d%n",
            role,
            applier.getSequence(),
            batchNs.getMean() / BATCH_SIZE,
            batchNs.getValueAtPercentile(50) / BATCH_SIZE,
            (double) outputBytes / CHECKPOINT_INTERVAL,
            batchNs.getValueAtPercentile(99) / 1000,
            batchNs.getMaxValue() / 1000,
            snapshotStartNs / 1000,
            snapshotNs / 1_000_000);
        batchNs.reset();
        outputBytes = 0;
      }
    }
  }
}
