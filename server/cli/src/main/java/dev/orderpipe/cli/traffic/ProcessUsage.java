package dev.orderpipe.cli.traffic;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/** What this process has used so far. It shows whether the load generator disturbed a run. */
record ProcessUsage(long timeNs, long cpuTimeNs, long collectionCount) {
  static ProcessUsage readCurrent() {
    return new ProcessUsage(
        System.nanoTime(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionCount)
            .sum());
  }

  String formatKeyValuesSince(ProcessUsage start) {
    return String.format(
        Locale.ROOT,
        "generator_cores=%.2f generator_gc_count=%d",
        (double) (cpuTimeNs - start.cpuTimeNs) / (timeNs - start.timeNs),
        collectionCount - start.collectionCount);
  }
}
