package dev.orderpipe.supervisor;

import com.sun.management.OperatingSystemMXBean;
import dev.orderpipe.node.memory.HostMemory;
import java.lang.management.ManagementFactory;
import java.util.regex.Pattern;
import org.agrona.SystemUtil;

/** Determines this machine's {@link HostMemory}. */
final class MemoryProbe {
  private static final Pattern MAX_HEAP_OPTION = Pattern.compile("-Xmx(\\d+[kKmMgG]?)\\b");

  private MemoryProbe() {}

  /** For a node's own process. */
  static HostMemory readNodeMemory() {
    return new HostMemory(readMachineBytes(), Runtime.getRuntime().maxMemory());
  }

  /** For a node that would start with {@code jvmOptions}, whose default heap is half the memory. */
  static HostMemory predictNodeMemory(String jvmOptions) {
    long machineBytes = readMachineBytes();
    long maxHeapBytes =
        MAX_HEAP_OPTION
            .matcher(jvmOptions)
            .results()
            .map(option -> SystemUtil.parseSize("-Xmx", option.group(1)))
            .reduce(machineBytes / 2, (_, later) -> later);
    return new HostMemory(machineBytes, maxHeapBytes);
  }

  private static long readMachineBytes() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getTotalMemorySize();
  }
}
