package dev.orderpipe.supervisor.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStorageTest {
  private static final String PROOF_FILE = "log-proof";

  private final ClusterConfig config;
  private final NodeConfig sequencer;

  NodeStorageTest() throws IOException {
    config = TemporaryCluster.createConfig(1);
    sequencer = config.getNodes().getFirst();
  }

  @AfterEach
  void deleteProof() throws IOException {
    FileTrees.deleteTree(NodeStorage.getProofDirectory(config, sequencer));
  }

  @Test
  void ownerFileAloneDoesNotPreventFormatting(@TempDir Path directory) throws IOException {
    try (NodeStorage storage = NodeStorage.open(directory, config, config.getNodes().getLast())) {
      storage.getDisks().data().open("owner-info", Disk.Mode.WRITE).close();
      assertThat(storage.getDisks().hasData()).isFalse();
      storage.getDisks().data().open("witness", Disk.Mode.WRITE).close();
      assertThat(storage.getDisks().hasData()).isTrue();
    }
  }

  @Test
  void deletesTheDirectoryOfAStoppedNodeUnlessItHoldsAProof(@TempDir Path directory)
      throws IOException {
    Path proofDirectory = NodeStorage.getProofDirectory(config, sequencer);
    try (NodeStorage storage = NodeStorage.open(directory, config, sequencer)) {
      Assumptions.assumeTrue(Files.exists(proofDirectory));
      assertThatIOException()
          .isThrownBy(() -> NodeStorage.deleteUnusedProofDirectory(config, sequencer));
      storage.getDisks().proof().open(PROOF_FILE, Disk.Mode.WRITE).close();
    }

    NodeStorage.deleteUnusedProofDirectory(config, sequencer);
    Files.delete(proofDirectory.resolve(PROOF_FILE));
    NodeStorage.deleteUnusedProofDirectory(config, sequencer);

    assertThat(proofDirectory).doesNotExist();
  }

  @Test
  void restoresADeletedProofDirectoryWithItsOwner(@TempDir Path directory) throws IOException {
    try (NodeStorage storage = NodeStorage.open(directory, config, sequencer)) {
      FileTrees.deleteTree(NodeStorage.getProofDirectory(config, sequencer));

      storage.getDisks().proof().open(PROOF_FILE, Disk.Mode.WRITE).close();

      assertThat(storage.getDisks().proof().listFiles()).contains(PROOF_FILE, "data-directory");
    }
  }

  @Test
  void proofAppliesOnlyToTheDataDirectoryThatWroteIt(@TempDir Path original, @TempDir Path copy)
      throws IOException {
    try (NodeStorage storage = NodeStorage.open(copy, config, sequencer)) {
      storage.getDisks().proof().open(PROOF_FILE, Disk.Mode.WRITE).close();
    }
    try (NodeStorage storage = NodeStorage.open(copy, config, sequencer)) {
      assertThat(storage.getDisks().proof().listFiles()).contains(PROOF_FILE);
    }
    try (NodeStorage storage = NodeStorage.open(original, config, sequencer)) {
      assertThat(storage.getDisks().proof().listFiles()).doesNotContain(PROOF_FILE);
    }
  }
}
