package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.system.linux.CounterFile;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.lang.management.CompilationMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the {@link ThreadUsage} of the thread that creates it, without allocating. Linux only. */
final class ThreadUsageReader implements AutoCloseable {
  private static final NativeFunction GETRUSAGE = new NativeFunction("getrusage");
  private static final NativeFunction CLOCK_GETTIME = new NativeFunction("clock_gettime");
  private static final int RUSAGE_THREAD = 1;
  private static final int CLOCK_THREAD_CPUTIME_ID = 3;
  private static final int RUSAGE_BYTES = 144;
  private static final int RU_MINFLT = 64;
  private static final int RU_INBLOCK = 88;
  private static final int RU_NVCSW = 128;

  private final NativeStruct result = new NativeStruct(RUSAGE_BYTES);
  private final CounterFile schedulerFile = new CounterFile(Path.of("/proc/thread-self/schedstat"));

  /** The time on a core, and the time in a run queue. */
  private final long[] schedulerTimesNs = new long[2];

  private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();

  /** The cycles of a concurrent collector stop no thread. */
  private final GarbageCollectorMXBean[] pauseCounters =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toArray(GarbageCollectorMXBean[]::new);

  void readUsage(ThreadUsage target) {
    CLOCK_GETTIME.call(CLOCK_THREAD_CPUTIME_ID, result.address);
    target.cpuNs = result.bytes.getLong(0) * 1_000_000_000 + result.bytes.getLong(Long.BYTES);
    GETRUSAGE.call(RUSAGE_THREAD, result.address);
    target.pageFaultCount = result.bytes.getLong(RU_MINFLT);
    target.diskReadCount = result.bytes.getLong(RU_INBLOCK);
    target.sleepCount = result.bytes.getLong(RU_NVCSW);
    schedulerFile.readCounters(schedulerTimesNs);
    target.runQueueNs = schedulerTimesNs[1];
    target.compilationMs = compiler == null ? 0 : compiler.getTotalCompilationTime();
    target.collectionCount = 0;
    for (GarbageCollectorMXBean counter : pauseCounters) {
      target.collectionCount += counter.getCollectionCount();
    }
  }

  @Override
  public void close() {
    schedulerFile.close();
  }
}
