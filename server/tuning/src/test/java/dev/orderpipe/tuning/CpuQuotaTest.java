package dev.orderpipe.tuning;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
  @TempDir Path root;

  @Test
  void findsTheFractionalQuotaOfAnEnclosingGroup() throws IOException {
    writeFile("proc/self/cgroup", "0::/pod/container");
    writeFile("sys/fs/cgroup/pod/container/cpu.max", "max 100000");
    assertThat(CpuQuota.readCoreLimit(root)).isInfinite();

    writeFile("sys/fs/cgroup/pod/cpu.max", "350000 100000");
    assertThat(CpuQuota.readCoreLimit(root)).isEqualTo(3.5);
  }

  @Test
  void readsVersion1WhereOnlyTheOwnGroupIsMounted() throws IOException {
    writeFile("proc/self/cgroup", "5:memory:/docker/a\n4:cpu,cpuacct:/docker/a");
    writeFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
    writeFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
    assertThat(CpuQuota.readCoreLimit(root)).isInfinite();

    writeFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "150000");
    assertThat(CpuQuota.readCoreLimit(root)).isEqualTo(1.5);
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), text + "\n");
  }
}
