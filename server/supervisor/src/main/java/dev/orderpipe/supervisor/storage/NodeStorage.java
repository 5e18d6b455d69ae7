package dev.orderpipe.supervisor.storage;

import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.io.system.disk.PrivateFiles;
import dev.orderpipe.node.NodeDisks;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** The locked directories of one node. */
public final class NodeStorage implements Closeable {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private static final String PROOF_OWNER_FILE = "data-directory";

  private final FileDisk dataDisk;
  private final FileDisk proofDisk;
  private final Path dataDirectory;
  private final Path proofDirectory;

  private NodeStorage(FileDisk dataDisk, Path dataDirectory, Path proofDirectory)
      throws IOException {
    this.dataDisk = dataDisk;
    this.dataDirectory = dataDirectory;
    this.proofDirectory = proofDirectory;
    proofDisk = new FileDisk(proofDirectory);
  }

  public static NodeStorage open(Path dataDirectory, ClusterConfig cluster, NodeConfig node)
      throws IOException {
    FileDisk dataDisk = new FileDisk(dataDirectory);
    try {
      NodeStorage storage =
          new NodeStorage(dataDisk, dataDirectory, createProofDirectory(cluster, node));
      if (node.id().role() == Role.SEQUENCER) {
        storage.claimProof();
      }
      return storage;
    } catch (IOException e) {
      dataDisk.close();
      throw e;
    }
  }

  /** Returns the memory-backed directory that outlives the node's process but not a reboot. */
  public static Path getProofDirectory(ClusterConfig cluster, NodeConfig node) {
    return SHARED_MEMORY.resolve(
        "orderpipe-%016x-%s".formatted(cluster.getSiteId(), node.getFileName()));
  }

  /**
   * Deletes the proof directory of a node that a signal has stopped, unless it holds a proof.
   *
   * @throws IOException if the node runs, or the directory is another user's
   */
  public static void deleteUnusedProofDirectory(ClusterConfig cluster, NodeConfig node)
      throws IOException {
    Path directory = getProofDirectory(cluster, node);
    if (Files.exists(directory)) {
      PrivateFiles.createInSharedDirectory(directory);
      try (FileDisk disk = new FileDisk(directory)) {
        if (!holdsProof(disk)) {
          FileTrees.deleteTree(directory);
        }
      }
    }
  }

  private static boolean holdsProof(FileDisk disk) throws IOException {
    return !disk.listFiles().stream().allMatch(PROOF_OWNER_FILE::equals);
  }

  public NodeDisks getDisks() {
    return new NodeDisks(dataDisk, new ProofDisk(proofDisk, this::restoreProofDirectory));
  }

  private void restoreProofDirectory() throws IOException {
    PrivateFiles.createInSharedDirectory(proofDirectory);
    claimProof();
  }

  @Override
  public void close() throws IOException {
    try (dataDisk;
        proofDisk) {
      if (Files.notExists(proofDirectory)) {
        return;
      }
      if (!proofDirectory.startsWith(SHARED_MEMORY) || !holdsProof(proofDisk)) {
        FileTrees.deleteTree(proofDirectory);
      }
    }
  }

  /**
   * Discards the proof of another data directory. A copy of the cluster directory has the same
   * cluster ID, and its proof would mark this log as an old one.
   */
  private void claimProof() throws IOException {
    byte[] path = dataDirectory.toRealPath().toString().getBytes(StandardCharsets.UTF_8);
    Optional<byte[]> owner = proofDisk.readFileIfExists(PROOF_OWNER_FILE, path.length + 1);
    if (owner.isPresent() && !Arrays.equals(owner.get(), path)) {
      for (String name : proofDisk.listFiles()) {
        proofDisk.delete(name);
      }
    }
    proofDisk.replaceFile(PROOF_OWNER_FILE, PROOF_OWNER_FILE + ".tmp", path);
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
