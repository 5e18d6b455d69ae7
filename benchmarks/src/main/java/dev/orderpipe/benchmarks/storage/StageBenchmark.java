package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.io.system.SystemEnvironment;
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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Times each of the three state machines on the standard traffic, on one thread and without a
 * network. The arguments are an empty directory, the rate per second, and the number of requests.
 */
public final class StageBenchmark implements Agent {
  private static final int BATCH_SIZE = 200;
  private static final int REQUESTS_PER_REPORT = 4_000_000;

  private final Clock clock;
  private final List<TimedStage> stages;
  private final long batchIntervalNs;
  private final LoggedTraffic traffic = new LoggedTraffic();
  private final BatchReader stageOutput = new BatchReader();
  private BatchReader batch = traffic.createBatch(BATCH_SIZE);
  private int stageIndex;
  private boolean isWaitingForDisk;
  private long nextBatchNs;
  private long stageStartNs;

  private StageBenchmark(Environment environment, FileStore store, long rate) throws IOException {
    clock = environment.getClock();
    batchIntervalNs = BATCH_SIZE * 1_000_000_000L / rate;
    StorageSettings settings = StorageSettings.createDefault(Long.MAX_VALUE);
    stages =
        List.of(
            new TimedStage(
                Role.ORDER, OrderStateMachine.load(environment, store, settings, List.of())),
            new TimedStage(
                Role.RISK, RiskStateMachine.load(environment, store, List.of()).machine()),
            new TimedStage(
                Role.REPLY, ReplyStateMachine.load(environment, store, settings, List.of())));
  }

  public static void main(String[] arguments) throws IOException {
    long requestCount = Long.parseLong(arguments[2]);
    try (FileDisk disk = new FileDisk(Path.of(arguments[0]));
        SystemEnvironment environment = new SystemEnvironment()) {
      StageBenchmark benchmark =
          new StageBenchmark(environment, new FileStore(disk), Long.parseLong(arguments[1]));
      while (benchmark.stages.getLast().applier.getSequence() < requestCount) {
        environment.runCycle(benchmark);
      }
      System.out.println(environment.getMetrics().getValues());
    }
  }

  @Override
  public int doWork(long nowNs) {
    if (!isWaitingForDisk) {
      if (nowNs < getNextDeadlineNs()) {
        return 0;
      }
      stageStartNs = clock.getMonotonicNs();
      nextBatchNs = stageIndex == 0 ? nowNs + batchIntervalNs : nextBatchNs;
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
    stage.recordBatch(clock.getMonotonicNs() - stageStartNs);
    stageIndex = (stageIndex + 1) % stages.size();
    BatchWriter output = stage.applier.getOutput();
    batch =
        stageIndex == 0
            ? traffic.createBatch(BATCH_SIZE)
            : stageOutput.wrap(output.getBuffer(), 0, output.getLength());
    return 1 + stage.machine.doWork(nowNs);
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

    TimedStage(Role role, StateMachine machine) {
      this.role = role;
      this.machine = machine;
      applier = new BatchApplier(machine, StreamPosition.INITIAL, ApplyObserver.NONE);
    }

    void recordBatch(long durationNs) {
      batchNs.recordValue(durationNs);
      outputBytes += applier.getOutput().getLength();
      if (applier.getSequence() % REQUESTS_PER_REPORT == 0) {
        System.out.printf(
            "stage=%s requests=%d mean_request_ns=%.0f median_request_ns=%d output_bytes=%.1f"
                + " batch_p99_us=%d%n",
            role,
            applier.getSequence(),
            batchNs.getMean() / BATCH_SIZE,
            batchNs.getValueAtPercentile(50) / BATCH_SIZE,
            (double) outputBytes / REQUESTS_PER_REPORT,
            batchNs.getValueAtPercentile(99) / 1000);
        batchNs.reset();
        outputBytes = 0;
      }
    }
  }
}
