package dev.orderpipe.tuning;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The CPU time that Linux's control groups, of version 1 or 2, grant this process. */
final class CpuQuota {
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private CpuQuota() {}

  /**
   * Returns the lowest limit of all enclosing groups in cores, from the files under {@code root}.
   */
  static double readCoreLimit(Path root) {
    double limit = UNLIMITED;
    for (String line : readText(root.resolve("proc/self/cgroup")).lines().toList()) {
      // The fields are the hierarchy's ID, its controllers (none in version 2) and the group's
      // path.
      String[] fields = line.split(":", 3);
      if (fields.length == 3
          && (fields[1].isEmpty() || List.of(fields[1].split(",", -1)).contains("cpu"))) {
        Path mount = root.resolve("sys/fs/cgroup").resolve(fields[1]);
        for (Path group = Path.of(mount + fields[2]).normalize();
            group != null && group.startsWith(mount);
            group = group.getParent()) {
          limit = Math.min(limit, readGroupLimit(group));
        }
      }
    }
    return limit;
  }

  private static double readGroupLimit(Path group) {
    String text =
        Files.exists(group.resolve("cpu.max"))
            ? readText(group.resolve("cpu.max"))
            : readText(group.resolve("cpu.cfs_quota_us"))
                + " "
                + readText(group.resolve("cpu.cfs_period_us"));
    if (!text.matches("\\d+ \\d+")) {
      return UNLIMITED;
    }
    String[] quotaAndPeriod = text.split(" ", 2);
    return Double.parseDouble(quotaAndPeriod[0]) / Double.parseDouble(quotaAndPeriod[1]);
  }

  private static String readText(Path file) {
    try {
      return Files.readString(file).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
