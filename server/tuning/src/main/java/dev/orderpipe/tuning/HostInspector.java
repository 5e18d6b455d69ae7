package dev.orderpipe.tuning;

import com.sun.management.OperatingSystemMXBean;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.TuningConfig;
import dev.orderpipe.protocol.config.TuningConfig.ProfileName;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.agrona.SystemUtil;

/**
 * The only class that looks at the processors and the memory of this machine.
 *
 * @param hasCpuQuota whether a control group limits the CPU time, which spinning would exhaust
 * @param allowsSharedSpinning whether a thread that spins and yields takes no time from others
 */
public record HostInspector(int coreCount, boolean hasCpuQuota, boolean allowsSharedSpinning) {
  private static final Duration SPIN_DURATION = Duration.ofMillis(1);

  private static final Duration OWN_CORE_SPIN_DURATION = Duration.ofMillis(3);
  private static final Duration WARM_UP_LIMIT = Duration.ofSeconds(14);

  /** Lets a slow server complete its warm-up, so that C2 has compiled the per-round code. */
  private static final Duration SERVER_WARM_UP_LIMIT = Duration.ofSeconds(40);

  private static final int MAX_SMALL_MACHINE_CORES = 2;

  /** A smaller machine needs its other cores for the network stack, the compiler and workers. */
  private static final int MIN_SPIN_CORES = 8;

  /** With more polling threads per core, the cores are saturated under any load. */
  private static final int MAX_UNSATURATED_THREADS_PER_CORE = 2;

  /** A single machine keeps these cores for its gateways, the disk and the compilers. */
  private static final int GATEWAY_CORES = 2;

  private static final Pattern KERNEL_VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})");
  private static final Pattern AFFINITY_MASK = Pattern.compile("Cpus_allowed:\\s+([0-9a-f,]+)");
  private static final Pattern MAX_HEAP_OPTION = Pattern.compile("-Xmx(\\d+[kKmMgG]?)\\b");
  private static final Pattern MACHINE_MEMORY_OPTION =
      Pattern.compile("-Dorderpipe\\.machineMemoryMib=(\\d{1,9})\\b");

  /** Inspected once, because polling threads later narrow the affinity masks. */
  public static final HostInspector THIS_HOST = inspectHost();

  public HostInspector(int coreCount, boolean allowsSharedSpinning) {
    this(coreCount, /* hasCpuQuota= */ false, allowsSharedSpinning);
  }

  /** For a node's own process. The property leaves part of the machine to other programs. */
  public static HostMemory readNodeMemory() {
    long maxBytes = Long.getLong("orderpipe.machineMemoryMib", Integer.MAX_VALUE) << 20;
    return new HostMemory(
        Math.min(maxBytes, getSystemBean().getTotalMemorySize()), Runtime.getRuntime().maxMemory());
  }

  /** For a node that would start with {@code jvmOptions}, whose default heap is half the memory. */
  public static HostMemory predictNodeMemory(String jvmOptions) {
    long machineBytes = getSystemBean().getTotalMemorySize();
    long maxHeapBytes =
        MAX_HEAP_OPTION
            .matcher(jvmOptions)
            .results()
            .map(option -> SystemUtil.parseSize("-Xmx", option.group(1)))
            .reduce(machineBytes / 2, (_, later) -> later);

    long maxBytes =
        MACHINE_MEMORY_OPTION
            .matcher(jvmOptions)
            .results()
            .map(option -> Long.parseLong(option.group(1)) << 20)
            .reduce(machineBytes, (_, later) -> later);

    return new HostMemory(Math.min(machineBytes, maxBytes), maxHeapBytes);
  }

  /** Returns the busy share of all processors since the previous call. */
  public static double readProcessorLoad() {
    return getSystemBean().getCpuLoad();
  }

  /** Returns the number of nodes that have a loopback address, or that of a local interface. */
  public static int countNodesOnThisHost(ClusterConfig cluster) {
    Set<InetAddress> addresses = listInterfaceAddresses();
    return (int)
        cluster.getNodes().stream()
            .map(node -> node.address().getAddress())
            .filter(address -> address.isLoopbackAddress() || addresses.contains(address))
            .count();
  }

  private static Set<InetAddress> listInterfaceAddresses() {
    try {
      return NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .collect(Collectors.toSet());
    } catch (SocketException _) {
      return Set.of();
    }
  }

  /** Returns the profile of {@code node}, which runs on this host. */
  public TuningProfile selectProfile(ClusterConfig cluster, NodeConfig node) {
    int nodeCount = countLocalNodes(cluster, node);
    TuningConfig tuning = cluster.tuning();
    ProfileName name =
        Objects.requireNonNullElse(
            tuning.profile(), nodeCount <= coreCount ? ProfileName.DEDICATED : ProfileName.SHARED);
    double nodesPerCore =
        name == ProfileName.DEDICATED
            ? Math.min(1, (double) nodeCount / coreCount)
            : Math.max(1, (double) nodeCount / coreCount);
    // A configured shared profile means that other programs need the cores.
    boolean sharesHost = tuning.profile() == ProfileName.SHARED;

    // Datagrams on loopback cost far less than those on a network.
    boolean isSaturated =
        nodesPerCore > MAX_UNSATURATED_THREADS_PER_CORE && !cluster.isSingleMachine();
    boolean isSmall = coreCount <= MAX_SMALL_MACHINE_CORES && nodeCount >= coreCount;
    PollingSettings polling = selectNodePolling(cluster, node, sharesHost);
    return new TuningProfile(
        name,
        polling,
        isSaturated
            ? TuningProfile.Timers.createForSaturatedCores(nodesPerCore)
            : TuningProfile.Timers.SHORT,
        new TuningProfile.Batching(

            /* overlapsStages= */ name == ProfileName.DEDICATED || polling.hasOwnCore(),
            /* plansOnSecondThread= */ nodesPerCore <= 0.5),
        sharesHost ? Duration.ZERO : selectWarmUpLimit(nodesPerCore, polling),
        selectJvmOptionFiles(name, isSmall, isSaturated ? nodesPerCore : 0));
  }

  private Duration selectWarmUpLimit(double nodesPerCore, PollingSettings polling) {
    if (nodesPerCore > MAX_UNSATURATED_THREADS_PER_CORE || coreCount == 1) {
      return Duration.ZERO;
    }
    return nodesPerCore <= 1 && polling.hasOwnCore() ? SERVER_WARM_UP_LIMIT : WARM_UP_LIMIT;
  }

  private PollingSettings selectNodePolling(
      ClusterConfig cluster, NodeConfig node, boolean sharesHost) {
    Duration configuredSpin = cluster.tuning().spinDuration();
    int nodeCount =
        Math.max(listLocalAddresses(cluster, node).size(), countLocalNodes(cluster, node));
    int ownCoreIndex =
        sharesHost ? PollingSettings.NO_CORE : selectOwnCore(cluster, node, nodeCount);
    PollingSettings polling =
        sharesHost ? PollingSettings.createBlocking() : selectPolling(nodeCount);
    if (configuredSpin != null) {
      polling = PollingSettings.create(configuredSpin, polling.spinsForDisk());
    } else if (ownCoreIndex != PollingSettings.NO_CORE && !polling.spinsForDisk()) {
      polling = PollingSettings.create(OWN_CORE_SPIN_DURATION, /* spinsForDisk= */ false);
    }
    return polling.withOwnCore(ownCoreIndex, nodeCount);
  }

  /** Returns the settings for one of this machine's {@code threadCount} polling threads. */
  public PollingSettings selectPolling(long threadCount) {
    boolean hasFreeCores = coreCount >= 2 * threadCount;
    boolean canShareCores =
        allowsSharedSpinning && threadCount <= (long) MAX_UNSATURATED_THREADS_PER_CORE * coreCount;
    return !hasCpuQuota && coreCount >= MIN_SPIN_CORES && (canShareCores || hasFreeCores)
        ? PollingSettings.create(SPIN_DURATION, /* spinsForDisk= */ hasFreeCores)
        : PollingSettings.createBlocking();
  }

  /**
   * Numbers the nodes of {@code cluster.toml}, so that a restarted node gets the same core. With a
   * core per node, the order and risk replicas come first, and so share cores to free one for the
   * background threads: they make the fewest system calls. With fewer cores, two nodes share each.
   * They are two stages apart, so consecutive stages still overlap. Several hosts on loopback
   * addresses are one machine, and are not pinned.
   */
  private int selectOwnCore(ClusterConfig cluster, NodeConfig node, int nodeCount) {
    List<InetSocketAddress> addresses = new ArrayList<>(listLocalAddresses(cluster, node));
    if (nodeCount <= coreCount) {
      addresses.sort(Comparator.comparing(address -> !isOrderOrRiskAddress(cluster, address)));
    }
    int nodeIndex = addresses.indexOf(node.address());
    int pinnedCoreCount =
        nodeCount <= coreCount
            ? nodeCount
            : Math.ceilDiv(nodeCount, MAX_UNSATURATED_THREADS_PER_CORE);

    boolean fits =
        cluster.isSingleMachine()
            ? nodeCount > coreCount && pinnedCoreCount + GATEWAY_CORES <= coreCount
            : !node.address().getAddress().isLoopbackAddress() && pinnedCoreCount <= coreCount;
    return fits && nodeIndex >= 0 && !hasCpuQuota
        ? nodeIndex % pinnedCoreCount
        : PollingSettings.NO_CORE;
  }

  private static boolean isOrderOrRiskAddress(ClusterConfig cluster, InetSocketAddress address) {
    return cluster.partitions().stream()
        .map(partition -> partition.nodeAddresses().indexOf(address))
        .filter(index -> index >= 0)
        .map(index -> NodeId.ALL.get(index).role())
        .anyMatch(role -> role == Role.ORDER || role == Role.RISK);
  }

  private static List<InetSocketAddress> listLocalAddresses(
      ClusterConfig cluster, NodeConfig node) {
    return cluster.partitions().stream()
        .flatMap(partition -> partition.nodeAddresses().stream())
        .filter(address -> node.isOn(address.getAddress()))
        .toList();
  }

  private List<String> selectJvmOptionFiles(
      ProfileName name, boolean isSmall, double nodesPerSaturatedCore) {
    if ((isSmall && coreCount == 1) || nodesPerSaturatedCore >= Role.ALL.size()) {
      return List.of("node", "small-node", "saturated-node");
    }
    if (isSmall) {
      return List.of("node", "small-node");
    }
    return name == ProfileName.DEDICATED ? List.of("node", "dedicated-node") : List.of("node");
  }

  /** A moved node may start before the rest of its chain is assigned to this machine. */
  private static int countLocalNodes(ClusterConfig cluster, NodeConfig node) {
    int count = cluster.getNodesOn(node.address().getAddress()).size();
    return node.generation() > 0 ? Math.max(count, Role.ALL.size()) : count;
  }

  /** Not part of {@link #THIS_HOST}, because it loads modules that short commands do not need. */
  private static OperatingSystemMXBean getSystemBean() {
    return (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  }

  private static HostInspector inspectHost() {
    int count = Runtime.getRuntime().availableProcessors();
    // The JVM rounds a fractional quota up.
    boolean hasCpuQuota =
        count != readAffinityCount() || CpuQuota.readCoreLimit(Path.of("/")) < count;
    return new HostInspector(
        count, hasCpuQuota, !hasCpuQuota && yieldsTimeSlice(System.getProperty("os.version", "")));
  }

  /** On an older kernel a yielding thread keeps its share, and starves those of lower priority. */
  static boolean yieldsTimeSlice(String kernelVersion) {
    Matcher version = KERNEL_VERSION.matcher(kernelVersion);
    if (!version.lookingAt()) {
      return false;
    }
    int major = Integer.parseInt(version.group(1));
    return major > 6 || (major == 6 && Integer.parseInt(version.group(2)) >= 19);
  }

  /** Returns 0 on a system other than Linux. */
  private static int readAffinityCount() {
    try {
      Matcher mask = AFFINITY_MASK.matcher(Files.readString(Path.of("/proc/self/status")));
      return mask.find() ? new BigInteger(mask.group(1).replace(",", ""), 16).bitCount() : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
