package dev.orderpipe.chaos;

import dev.orderpipe.chaos.fault.FaultSwitches;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;

/** Injects faults into the processes and disks of a temporary cluster. */
final class LiveFaultInjector {
  private final TemporaryCluster cluster;
  private final ClusterDirectory directory;

  LiveFaultInjector(TemporaryCluster cluster) {
    this.cluster = cluster;
    directory = cluster.getCluster().directory();
  }

  void killNodes(List<NodeConfig> nodes) {
    cluster.killNodes(nodes);
  }

  /** Kills the nodes and clears their shared memory. Unsynced writes survive in the page cache. */
  void cutPower(List<NodeConfig> nodes) throws IOException {
    killNodes(nodes);
    cluster.getCluster().clearSharedMemory(nodes);
  }

  void startNodes(List<NodeConfig> nodes) throws IOException {
    for (NodeConfig node : nodes) {
      cluster.startNode(node);
    }
  }

  void pauseNodes(List<NodeConfig> nodes) throws IOException {
    Signals.sendSignal("STOP", getPids(nodes));
  }

  void resumeNodes(List<NodeConfig> nodes) throws IOException {
    Signals.sendSignal("CONT", getPids(nodes));
  }

  FaultSwitches getSwitches(NodeConfig node) throws IOException {
    return FaultSwitches.open(directory, node);
  }

  void eraseDisk(NodeConfig killedNode) throws IOException {
    FileTrees.deleteTree(directory.getDataDirectory(killedNode));
  }

  void backUpDisk(NodeConfig killedNode) throws IOException {
    FileTrees.copyTree(directory.getDataDirectory(killedNode), getBackupDirectory(killedNode));
  }

  void restoreDisk(NodeConfig killedNode) throws IOException {
    eraseDisk(killedNode);
    Files.move(getBackupDirectory(killedNode), directory.getDataDirectory(killedNode));
  }

  /** Inverts one byte of every file. */
  void corruptDisk(NodeConfig killedNode, RandomGenerator random) throws IOException {
    for (Path path : FileTrees.listTree(directory.getDataDirectory(killedNode))) {
      if (Files.isRegularFile(path) && Files.size(path) > 0) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          // Log-uniform, because most of a preallocated file may be unused.
          long position = (long) Math.pow((double) file.length(), random.nextDouble()) - 1;
          file.seek(position);
          int value = file.read();
          file.seek(position);
          file.write(~value);
        }
      }
    }
  }

  private Path getBackupDirectory(NodeConfig node) {
    return directory.getDataDirectory(node).resolveSibling(node.name() + ".backup");
  }

  private long[] getPids(List<NodeConfig> nodes) {
    return nodes.stream().mapToLong(cluster::getPid).toArray();
  }
}
