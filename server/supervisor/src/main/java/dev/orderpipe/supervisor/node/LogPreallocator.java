package dev.orderpipe.supervisor.node;

import dev.orderpipe.consensus.store.SegmentReserve;
import dev.orderpipe.consensus.store.StoreSettings;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Fills the {@link SegmentReserve} of stopped sequencers, one file at a time in rotation. */
public final class LogPreallocator {
  /** Beyond the configured minimum. A cluster that stays idle never needs its reserve. */
  private static final long MIN_FREE_MIB = 16 << 10;

  private LogPreallocator() {}

  public static void preallocateLogs(Cluster cluster, List<NodeConfig> nodes, Duration timeout)
      throws IOException {
    List<FileDisk> disks = new ArrayList<>();
    try {
      for (NodeConfig node : nodes) {
        Path directory = cluster.directory().getDataDirectory(node);
        if (node.id().role() == Role.SEQUENCER && Files.exists(directory)) {
          disks.add(new FileDisk(directory));
        }
      }
      fillReserves(cluster.config(), new ArrayDeque<>(disks), timeout);
    } finally {
      for (FileDisk disk : disks) {
        disk.close();
      }
    }
  }

  private static void fillReserves(ClusterConfig config, Queue<Disk> disks, Duration timeout)
      throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    long minFreeBytes = (MIN_FREE_MIB + config.limits().minFreeDiskMib()) << 20;
    StoreSettings settings = NodeSettings.createLogSettings(config).store();
    while (!disks.isEmpty() && System.nanoTime() - deadlineNs < 0) {
      Disk disk = disks.remove();
      if (disk.getFreeBytes() > minFreeBytes && new SegmentReserve(disk).addFile(settings)) {
        disks.add(disk);
      }
    }
  }
}
