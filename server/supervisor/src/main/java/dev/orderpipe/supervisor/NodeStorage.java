package dev.orderpipe.supervisor;

import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.io.system.PrivateFiles;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The locked directories of one node. */
final class NodeStorage implements Closeable {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private final FileDisk dataDisk;
  private final FileDisk proofDisk;
  private final Path proofDirectory;

  private NodeStorage(FileDisk dataDisk, Path proofDirectory) throws IOException {
    this.dataDisk = dataDisk;
    this.proofDirectory = proofDirectory;
    proofDisk = new FileDisk(proofDirectory);
  }

  static NodeStorage open(Path dataDirectory, ClusterConfig cluster, NodeConfig node)
      throws IOException {
    FileDisk dataDisk = new FileDisk(dataDirectory);
    try {
      return new NodeStorage(dataDisk, createProofDirectory(cluster, node));
    } catch (IOException e) {
      dataDisk.close();
      throw e;
    }
  }

  /** Returns the memory-backed directory that outlives the node's process but not a reboot. */
  static Path getProofDirectory(ClusterConfig cluster, NodeConfig node) {
    return SHARED_MEMORY.resolve(
        "orderpipe-%016x-%s".formatted(cluster.clusterId(), node.getFileName()));
  }

  NodeDisks getDisks() {
    return new NodeDisks(dataDisk, proofDisk);
  }

  @Override
  public void close() throws IOException {
    try (dataDisk;
        proofDisk) {
      if (!proofDirectory.startsWith(SHARED_MEMORY) || proofDisk.listFiles().isEmpty()) {
        FileTrees.deleteTree(proofDirectory);
      }
    }
  }

  /** Without shared memory the directory is new at each start, as it would be after a reboot. */
  private static Path createProofDirectory(ClusterConfig cluster, NodeConfig node)
      throws IOException {
    if (!Files.isWritable(SHARED_MEMORY)) {
      return Files.createTempDirectory("orderpipe-proof-");
    }
    Path directory = getProofDirectory(cluster, node);
    PrivateFiles.createInSharedDirectory(directory);
    return directory;
  }
}
