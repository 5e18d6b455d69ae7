package dev.orderpipe.supervisor.split;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.ProcessStopper;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link SplitLayout} in a cluster directory: the committed splits in {@code cluster.toml},
 * and the pending one in a file of its own. Several processes may do so at once.
 */
public record SplitFiles(ClusterDirectory directory) {
  private static final Logger LOG = LoggerFactory.getLogger(SplitFiles.class);
  private static final String PENDING_NAME = "pending-split";

  /** The pending file gets this name until the data of its child is deleted. */
  private static final String CANCELLED_NAME = "cancelled-split";

  private static final String COMMAND_NAME = "requested-split";
  private static final String LOCK_NAME = "split.lock";

  /** {@code config} is the content of {@code cluster.toml}. */
  public SplitLayout readLayout(ClusterConfig config) throws IOException {
    return new SplitLayout(config, readPlan(PENDING_NAME, config));
  }

  /** Marks the child of {@code plan} for deletion by {@link #storeLayout}. */
  void cancelPlan(SplitPlan plan, ClusterConfig config) throws IOException {
    try (Closeable _ = lockFile(LOCK_NAME)) {
      if (readPlan(PENDING_NAME, config).equals(plan)) {
        Files.move(getPath(PENDING_NAME), getPath(CANCELLED_NAME), StandardCopyOption.ATOMIC_MOVE);
        Directories.syncPath(directory.getDataRoot());
      }
    }
  }

  /**
   * {@code committed} is a plan whose parent has reported its commit, or {@link SplitPlan#NONE}.
   */
  void storeLayout(SplitLayout layout, SplitPlan committed) throws IOException {
    ClusterConfig config = layout.config();
    if (!layout.pending().exists()
        && config.getPartitionMap().getVersion() == 0
        && !Files.exists(getPath(CANCELLED_NAME))) {
      return;
    }
    try (Closeable _ = lockFile(LOCK_NAME)) {
      deleteCancelledChild(config);
      int storedCount = directory.appendSplits(config);
      SplitPlan stored = readPlan(PENDING_NAME, config);
      if (stored.exists() && stored.equals(committed) && stored.child() < storedCount) {
        Files.delete(getPath(PENDING_NAME));
        stored = SplitPlan.NONE;
      }
      if (!stored.exists()
          && layout.pending().exists()
          && layout.pending().child() == storedCount) {
        writePlan(PENDING_NAME, layout.pending());
      }
    }
  }

  /**
   * Returns the plan of a {@code split} command that has not returned, or {@link SplitPlan#NONE}.
   */
  public SplitPlan readRequestedPlan(ClusterConfig config) throws IOException {
    return readPlan(COMMAND_NAME, config);
  }

  public void writeRequestedPlan(SplitPlan plan) throws IOException {
    try (Closeable _ = lockFile(LOCK_NAME)) {
      writePlan(COMMAND_NAME, plan);
    }
  }

  public void deleteRequestedPlan() throws IOException {
    Files.deleteIfExists(getPath(COMMAND_NAME));
  }

  /** Waits for the lock of another process. One process must not request a lock twice. */
  public Closeable lockFile(String name) throws IOException {
    FileChannel file =
        FileChannel.open(
            Files.createDirectories(directory.getRunDirectory()).resolve(name),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      file.lock();
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private void deleteCancelledChild(ClusterConfig config) throws IOException {
    SplitPlan plan = readPlan(CANCELLED_NAME, config);
    if (!plan.exists()) {
      return;
    }
    LOG.warn("The split of partition {} is cancelled; deleting its child", plan.parent());
    // A later attempt may have committed the same partition number, with other addresses.
    List<InetSocketAddress> addresses = plan.findSite(config.getSiteId()).nodeAddresses();
    List<NodeConfig> nodes =
        NodeId.ALL.stream()
            .map(
                id ->
                    new NodeConfig(
                        config.getNodeName(plan.child(), id),
                        plan.child(),
                        id,
                        addresses.get(id.index())))
            .toList();
    Cluster cluster = new Cluster(directory, config);
    ProcessStopper.stopProcesses(nodes.stream().map(cluster::getPidFile).toList());
    for (NodeConfig node : nodes) {
      if (cluster.getPidFile(node).isOwned()) {
        throw new IOException("the split is cancelled, so stop " + node.name());
      }
      FileTrees.deleteTree(directory.getDataDirectory(node));
    }
    cluster.clearSharedMemory(nodes);
    Files.delete(getPath(CANCELLED_NAME));
    Directories.syncPath(directory.getDataRoot());
  }

  /** Ignores the file of another site, from which this directory may have been copied. */
  private SplitPlan readPlan(String name, ClusterConfig config) throws IOException {
    try {
      SplitPlan plan = SplitPlan.readFrom(ByteBuffer.wrap(Files.readAllBytes(getPath(name))));
      return plan.findSite(config.getSiteId()).exists() ? plan : SplitPlan.NONE;
    } catch (NoSuchFileException _) {
      return SplitPlan.NONE;
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException(getPath(name) + " is corrupt; delete it", e);
    }
  }

  private void writePlan(String name, SplitPlan plan) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(SplitPlan.MAX_ENCODED_BYTES);
    plan.writeTo(content);
    Directories.createDurably(directory.getDataRoot());
    Path temporary = Files.write(getPath(name + ".tmp"), content.array());
    Directories.syncPath(temporary);
    Files.move(temporary, getPath(name), StandardCopyOption.ATOMIC_MOVE);
    Directories.syncPath(directory.getDataRoot());
  }

  private Path getPath(String name) {
    return directory.getDataRoot().resolve(name);
  }
}
