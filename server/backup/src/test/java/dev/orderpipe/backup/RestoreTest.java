package dev.orderpipe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.audit.WorkDirectory;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.operator.ClusterResize;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads two backups that commit 5851d0f4 wrote, on a machine that had missed a resize to 200
 * accounts and 30 gateways. {@code mixed} is {@code whole}, updated after the cluster had lost its
 * newest entries and then passed their sequence numbers again.
 */
class RestoreTest {
  @TempDir private Path directory;
  private Path whole;
  private Path mixed;
  private Path restored;

  @BeforeEach
  void unpackBackups() throws IOException, URISyntaxException {
    Path archive = Path.of(getClass().getResource("/backups-5851d0f4.zip").toURI());
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      for (Path path : FileTrees.listTree(zip.getPath("/backups"))) {
        Files.copy(path, directory.resolve(path.toString().substring(1)));
      }
    }
    whole = directory.resolve("backups/whole");
    mixed = directory.resolve("backups/mixed");
    restored = directory.resolve("restored");
  }

  @Test
  void restoresAReleasedBackupWithTheLoggedSizes() throws IOException {
    assertThat(Restore.restoreCluster(whole, restored).getFirst())
        .endsWith("audit record from sequence number 1.");

    assertThat(listRestoredRecord())
        .singleElement()
        .satisfies(
            file -> assertThat(file).hasSameBinaryContentAs(findFile("sequencer", "*.record")));
    assertThat(restored.resolve("clients/desk-1.json")).exists();
    ClusterConfig config = new ClusterDirectory(restored).readConfig();
    assertThat(config.accountCount()).isEqualTo(200);
    assertThat(config.gatewayCount()).isEqualTo(30);
    assertThat(restored.resolve("keys/gateway-30.key")).exists();
  }

  /** {@link ClusterSizes} does that if the machine's cluster.toml lacks a resize. */
  @Test
  void raisesTheGatewayCountOfABackupWithoutKeys() throws IOException {
    ClusterDirectory backup = new ClusterDirectory(whole);

    new ClusterResize(backup, null, 90, null).writeFiles();

    assertThat(backup.readConfig().gatewayCount()).isEqualTo(90);
    assertThat(whole.resolve("keys")).doesNotExist();
  }

  @Test
  void restoresThroughALinkToAnEmptyDirectory() throws IOException {
    Path target = Files.createDirectory(directory.resolve("disk"));
    Files.createSymbolicLink(restored, target);

    Restore.restoreCluster(whole, restored);

    assertThat(FileTrees.listFiles(target, "*"))
        .map(file -> file.getFileName().toString())
        .containsExactly("clients", "cluster.toml", "data", "keys");
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "restored"})
  void deletesWhatAKilledRestoreLeft(String parent) throws IOException {
    Path staging = directory.resolve(parent).resolve("restored.incomplete-restore");
    Files.createFile(
        Files.createDirectories(staging.resolve("cluster-1/keys")).resolve("node.key"));

    Restore.restoreCluster(whole, restored);

    assertThat(staging).doesNotExist();
    assertThat(listRestoredRecord()).hasSize(1);
  }

  @Test
  void keepsTheFilesOfARunningRestore() throws IOException {
    Path staged =
        Files.createDirectories(directory.resolve("restored.incomplete-restore/cluster-1"));

    try (Closeable _ = new FileDisk(staged.getParent())) {
      assertThatThrownBy(() -> Restore.restoreCluster(whole, restored))
          .hasMessageContaining("in use");
    }
    assertThat(staged).exists();
  }

  @Test
  void restoresNoRowOfAnAbandonedHistory() throws IOException {
    assertThatThrownBy(() -> Restore.restoreCluster(mixed, restored))
        .hasMessageContaining("--accept-audit-gap");
    assertThat(restored).doesNotExist();

    Restore.restoreCluster(mixed, restored, /* acceptsAuditGap= */ true);
    assertThat(listRestoredRecord())
        .map(Path::getFileName)
        .isNotEmpty()
        .doesNotContain(findFile("sequencer", "*.record").getFileName());
  }

  @Test
  void failsForACorruptAuditBlock() throws IOException {
    corruptFile(findFile("sequencer", "*.record"));

    assertThatThrownBy(() -> Restore.restoreCluster(whole, restored))
        .hasMessageContaining("is corrupt");
    assertThat(Restore.restoreCluster(whole, restored, /* acceptsAuditGap= */ true).getFirst())
        .endsWith("no audit record.");
  }

  /** A writable backup gets a lock file, which this one has already. */
  @Test
  void changesNoFileOfTheBackup() throws IOException {
    ConfigurationCopy.lockBackup(whole).close();
    corruptFile(findFile("risk", "*.data"));
    Map<Path, String> contents = readFiles(whole);

    assertThatThrownBy(() -> Restore.restoreCluster(whole, restored))
        .hasMessageContaining("corrupt");
    assertThat(readFiles(whole)).isEqualTo(contents);
  }

  @Test
  void refusesABackupThatAnotherCommandUses() throws IOException {
    try (Closeable _ = ConfigurationCopy.lockBackup(whole)) {
      assertThatThrownBy(() -> Restore.restoreCluster(whole, restored))
          .hasMessageContaining("in use");
    }
  }

  @Test
  void refusesAGatewayDirectoryAsABackupTarget() throws IOException {
    long clusterId = new ClusterDirectory(whole).readConfig().clusterId();
    ConfigurationCopy.checkOwner(whole, clusterId);
    Path gateway = directory.resolve("gateway");
    Files.createFile(Files.createDirectories(gateway.resolve("keys")).resolve("gateway-1.key"));
    Files.copy(whole.resolve("cluster.toml"), gateway.resolve("cluster.toml"));

    assertThatThrownBy(() -> ConfigurationCopy.checkOwner(gateway, clusterId))
        .hasMessageContaining("neither empty nor a backup");
  }

  @Test
  void refusesToUpdateTheBackupOfAnotherHistory() throws IOException {
    try (PartitionBackup backup = new PartitionBackup(whole, 0)) {
      assertThatThrownBy(() -> backup.checkHistory(new FakeAuditSource(/* forkSequence= */ 1)))
          .hasMessageContaining("history that the cluster has abandoned");
    }
  }

  @Test
  void selectsAnIntactCopyOfEachSnapshotFile() throws IOException {
    Path secondReplica = directory.resolve("risk-2");
    FileTrees.copyTree(whole.resolve("partition-0/risk"), secondReplica);
    corruptFile(findFile("risk", "*.data"));

    assertThat(selectIndex(List.of(whole.resolve("partition-0/risk")))).isEmpty();
    assertThat(selectIndex(List.of(whole.resolve("partition-0/risk"), secondReplica))).hasSize(1);
  }

  @Test
  void selectsAnOlderCheckpointIfTheNewestIsDamaged() throws IOException {
    List<Path> replicas =
        List.of(whole.resolve("partition-0/risk"), mixed.resolve("partition-0/risk"));
    long newestIndex = selectIndex(replicas).getFirst();
    List<Path> newestFiles = FileTrees.listFiles(replicas.getLast(), "*.data");
    for (Path file : newestFiles) {
      corruptFile(file);
    }

    assertThat(selectIndex(replicas).getFirst()).isLessThan(newestIndex);
  }

  /** Returns the selected checkpoint's index, or nothing. */
  private List<Long> selectIndex(List<Path> riskDirectories) throws IOException {
    List<Path> orderDirectories =
        List.of(whole.resolve("partition-0/order"), mixed.resolve("partition-0/order"));
    try (WorkDirectory work = new WorkDirectory()) {
      List<CopiedSnapshots> stages =
          List.of(openSnapshots(orderDirectories, work), openSnapshots(riskDirectories, work));
      return CopiedSnapshots.selectCheckpoint(stages, Long.MAX_VALUE).stream()
          .map(selection -> selection.checkpoint().index())
          .distinct()
          .toList();
    }
  }

  private static CopiedSnapshots openSnapshots(List<Path> directories, WorkDirectory work)
      throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path replica : directories) {
      files.addAll(FileTrees.listFiles(replica, "*.{manifest,data}"));
    }
    return new CopiedSnapshots(files, work);
  }

  private Path findFile(String role, String glob) throws IOException {
    return FileTrees.listFiles(whole.resolve("partition-0").resolve(role), glob).getFirst();
  }

  private List<Path> listRestoredRecord() throws IOException {
    return FileTrees.listFiles(restored.resolve("data/sequencer-1"), "*.record");
  }

  private static void corruptFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static Map<Path, String> readFiles(Path root) throws IOException {
    Map<Path, String> contents = new HashMap<>();
    for (Path path : FileTrees.listTree(root)) {
      contents.put(
          path, Files.isDirectory(path) ? "" : HexFormat.of().formatHex(Files.readAllBytes(path)));
    }
    return contents;
  }
}
