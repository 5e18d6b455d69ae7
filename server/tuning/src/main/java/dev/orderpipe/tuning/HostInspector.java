package dev.orderpipe.tuning;

import dev.orderpipe.io.system.PollingSettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.TuningConfig;
import dev.orderpipe.protocol.config.TuningConfig.ProfileName;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The only class that looks at the processors of this machine.
 *
 * @param allowsSharedSpinning whether a thread that spins and yields takes no time from others
 */
public record HostInspector(int coreCount, boolean allowsSharedSpinning) {
  private static final Duration SPIN_DURATION = Duration.ofMillis(1);

  /** A smaller machine needs its other cores for the network stack, the compiler and workers. */
  private static final int MIN_SPIN_CORES = 8;

  /** With more polling threads per core, the cores are saturated under any load. */
  private static final int MAX_UNSATURATED_THREADS_PER_CORE = 2;

  private static final double MAX_ROUND_INTERVAL_PER_DELAY = 4;
  private static final Pattern KERNEL_VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})");
  private static final Pattern AFFINITY_MASK = Pattern.compile("Cpus_allowed:\\s+([0-9a-f,]+)");

  /** Inspected once, because polling threads later narrow the affinity masks. */
  public static final HostInspector THIS_HOST = inspectHost();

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
    // With the shared profile and a core per node, other programs need those cores.
    boolean sharesHost = name == ProfileName.SHARED && nodeCount <= coreCount;
    PollingSettings polling =
        sharesHost ? PollingSettings.createBlocking() : selectPolling(nodeCount);
    // Datagrams on loopback cost far less than those on a network.
    boolean isSaturated =
        nodesPerCore > MAX_UNSATURATED_THREADS_PER_CORE && !cluster.isSingleMachine();
    return new TuningProfile(
        name,
        tuning.spinDuration() == null
            ? polling
            : PollingSettings.create(tuning.spinDuration(), polling.spinsForDisk()),
        isSaturated ? TuningProfile.Timers.LONG : TuningProfile.Timers.SHORT,
        new TuningProfile.Batching(
            Math.min(nodesPerCore * nodesPerCore / 4, MAX_ROUND_INTERVAL_PER_DELAY),
            /* pipelinesBursts= */ nodesPerCore <= 0.5),
        selectJvmOptionFiles(node));
  }

  /** Returns the settings for one of this machine's {@code threadCount} polling threads. */
  public PollingSettings selectPolling(long threadCount) {
    boolean hasFreeCores = coreCount >= 2 * threadCount;
    boolean canShareCores =
        allowsSharedSpinning && threadCount <= (long) MAX_UNSATURATED_THREADS_PER_CORE * coreCount;
    return coreCount >= MIN_SPIN_CORES && (canShareCores || hasFreeCores)
        ? PollingSettings.create(SPIN_DURATION, /* spinsForDisk= */ hasFreeCores)
        : PollingSettings.createBlocking();
  }

  private List<String> selectJvmOptionFiles(NodeConfig node) {
    boolean hasRemotePeers = !node.address().getAddress().isLoopbackAddress();
    return switch (coreCount) {
      case 1 -> List.of("node", "small-node", "one-core-node");
      case 2 -> List.of("node", "small-node");
      case 3, 4 -> hasRemotePeers ? List.of("node", "medium-node") : List.of("node");
      default -> List.of("node");
    };
  }

  /** A moved node may start before the rest of its chain is assigned to this machine. */
  private static int countLocalNodes(ClusterConfig cluster, NodeConfig node) {
    int count = cluster.getNodesOn(node.address().getAddress()).size();
    return node.generation() > 0 ? Math.max(count, Role.ALL.size()) : count;
  }

  private static HostInspector inspectHost() {
    int count = Runtime.getRuntime().availableProcessors();
    // A count below the affinity mask's is a cgroup quota, which spinning would exhaust.
    return new HostInspector(
        count,
        count == readAffinityCount() && yieldsTimeSlice(System.getProperty("os.version", "")));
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
