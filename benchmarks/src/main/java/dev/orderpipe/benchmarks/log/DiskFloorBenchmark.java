package dev.orderpipe.benchmarks.log;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Measures the part of a commit that only the disk determines: the time until two of three
 * simultaneous synchronous writes have ended. Rounds are due at a fixed rate, so a stall counts for
 * every round that it delays.
 */
@Command(name = "run-log floor", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DiskFloorBenchmark implements Callable<Integer> {
  private static final int FILE_BYTES = 32 << 20;

  /** With the default rate of rounds, this is the volume of 400,000 requests/s. */
  private static final int WRITE_BYTES = 28 << 10;

  private static final long START_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  @Parameters(index = "0", description = "A new directory on the disk to measure.")
  Path directory = Path.of("");

  @Option(names = "--seconds")
  int seconds = 20;

  @Option(names = "--rounds-per-second")
  int roundsPerSecond = 1000;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DiskFloorBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Future<long[]>> writers = new ArrayList<>();
    try (FileDisk disk = new FileDisk(directory);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
        allocateFile(disk, "writer-" + replicaIndex);
      }
      long startNs = System.nanoTime() + START_DELAY_NS;
      for (String name : disk.listFiles()) {
        writers.add(threads.submit(() -> timeWrites(disk, name, startNs)));
      }
    }
    printReport(writers.get(0).get(), writers.get(1).get(), writers.get(2).get());
    return 0;
  }

  private static void allocateFile(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.DIRECT)) {
      file.write(0, new byte[FILE_BYTES], 0, FILE_BYTES);
      file.sync();
    }
  }

  /** Returns each round's latency. One write serves all rounds that are due when it starts. */
  private long[] timeWrites(Disk disk, String name, long startNs) throws IOException {
    long[] latenciesNs = new long[seconds * roundsPerSecond];
    long intervalNs = TimeUnit.SECONDS.toNanos(1) / roundsPerSecond;
    byte[] data = new byte[WRITE_BYTES];
    new SplittableRandom().nextBytes(data);
    try (DiskFile file = disk.open(name, Disk.Mode.WRITE_SYNCHRONOUS)) {
      for (int round = 0; round < latenciesNs.length; ) {
        long timerDelayNs = sleepUntil(startNs + round * intervalNs);
        long lastDueRound = (System.nanoTime() - timerDelayNs - startNs) / intervalNs;
        file.write((long) (round % (FILE_BYTES / WRITE_BYTES)) * WRITE_BYTES, data, 0, WRITE_BYTES);
        long elapsedNs = System.nanoTime() - timerDelayNs - startNs;
        for (; round <= lastDueRound && round < latenciesNs.length; round++) {
          latenciesNs[round] = elapsedNs - round * intervalNs;
        }
      }
    }
    return latenciesNs;
  }

  /** Returns by how much the sleep overshot {@code deadlineNs}, which is not the disk's time. */
  private static long sleepUntil(long deadlineNs) {
    long overshootNs = 0;
    for (long nowNs = System.nanoTime(); nowNs < deadlineNs; overshootNs = nowNs - deadlineNs) {
      LockSupport.parkNanos(deadlineNs - nowNs);
      nowNs = System.nanoTime();
    }
    return overshootNs;
  }

  private void printReport(long[] firstNs, long[] secondNs, long[] thirdNs) {
    Histogram totalUs = new Histogram(3);
    long worstSecondP99Us = 0;
    for (int firstRound = 0; firstRound < firstNs.length; firstRound += roundsPerSecond) {
      Histogram intervalUs = new Histogram(3);
      for (int i = firstRound; i < firstRound + roundsPerSecond; i++) {
        intervalUs.recordValue(NodeId.getMajorityMark(firstNs[i], secondNs[i], thirdNs[i]) / 1000);
      }
      worstSecondP99Us = Math.max(worstSecondP99Us, intervalUs.getValueAtPercentile(99));
      totalUs.add(intervalUs);
    }
    System.out.printf(
        Locale.ROOT,
        "system=disk-floor p50_us=%d p99_us=%d p999_us=%d max_us=%d worst_second_p99_us=%d%n",
        totalUs.getValueAtPercentile(50),
        totalUs.getValueAtPercentile(99),
        totalUs.getValueAtPercentile(99.9),
        totalUs.getMaxValue(),
        worstSecondP99Us);
  }
}
