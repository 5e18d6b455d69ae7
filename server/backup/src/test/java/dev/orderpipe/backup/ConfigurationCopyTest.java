package dev.orderpipe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationCopyTest {
  private final List<String> messages = new ArrayList<>();
  @TempDir private Path cluster;
  @TempDir private Path backup;
  @TempDir private Path restored;

  @BeforeEach
  void saveTwoClients() throws IOException {
    Files.createFile(cluster.resolve("cluster.toml"));
    Files.createDirectory(cluster.resolve("clients"));
    Files.writeString(cluster.resolve("clients/a.json"), "first");
    Files.writeString(cluster.resolve("clients/b.json"), "second");
    ConfigurationCopy.copyConfiguration(cluster, backup, messages::add);
  }

  @Test
  void keepsTheClientsIfTheMachineHasNoClientDirectory() throws IOException {
    FileTrees.deleteTree(cluster.resolve("clients"));

    assertThat(backUpAndRestoreClients()).map(Files::readString).containsExactly("first", "second");
    assertThat(messages).singleElement().asString().contains("keeps its earlier clients");
  }

  @Test
  void keepsARevokedClientWithoutRestoringIt() throws IOException {
    Files.delete(cluster.resolve("clients/a.json"));

    assertThat(backUpAndRestoreClients()).map(Files::readString).containsExactly("second");
    assertThat(backup.resolve("clients/a.json.revoked")).hasContent("first");
    assertThat(messages).singleElement().asString().contains("lacks a.json");
  }

  @Test
  void restoresNoClientDirectoryAfterTheLastRevocation() throws IOException {
    Files.delete(cluster.resolve("clients/a.json"));
    Files.delete(cluster.resolve("clients/b.json"));

    assertThat(backUpAndRestoreClients()).isEmpty();
    assertThat(restored.resolve("clients")).doesNotExist();
  }

  private List<Path> backUpAndRestoreClients() throws IOException {
    ConfigurationCopy.copyConfiguration(cluster, backup, messages::add);
    ConfigurationCopy.copyConfiguration(backup, restored, messages::add);
    return FileTrees.listFiles(restored.resolve("clients"), "*");
  }
}
