package dev.orderpipe.io.system;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The processors that this process may use.
 *
 * @param allowsSharedSpinning whether a thread that spins and yields takes no time from others
 */
record Processors(int count, boolean allowsSharedSpinning) {
  /** A smaller machine needs its other cores for the network stack, the compiler and workers. */
  private static final int MIN_SPIN_CORES = 8;

  private static final int MAX_SPINNING_THREADS_PER_CORE = 2;
  private static final Pattern KERNEL_VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})");
  private static final Pattern AFFINITY_MASK = Pattern.compile("Cpus_allowed:\\s+([0-9a-f,]+)");

  /** Detected once, because {@link DiskAffinity} later narrows the masks that it reads. */
  static final Processors INITIAL = detect();

  private static Processors detect() {
    int count = Runtime.getRuntime().availableProcessors();
    // A count below the affinity mask's is a cgroup quota, which spinning would exhaust.
    return new Processors(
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

  /** Returns whether each polling thread has one core for itself and one for its workers. */
  boolean hasFreeCores(long pollingThreadCount) {
    return count >= 2 * pollingThreadCount;
  }

  boolean canSpin(long pollingThreadCount) {
    boolean canShareCores =
        allowsSharedSpinning && pollingThreadCount <= (long) MAX_SPINNING_THREADS_PER_CORE * count;
    return count >= MIN_SPIN_CORES && (canShareCores || hasFreeCores(pollingThreadCount));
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
