package dev.orderpipe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  private boolean hasRunningGateway = true;

  @BeforeEach
  void saveTwoClients() throws IOException {
    Files.createFile(cluster.resolve("cluster.toml"));
    Files.createDirectory(cluster.resolve("clients"));
    Files.writeString(cluster.resolve("clients/a.json"), "first");
    Files.writeString(cluster.resolve("clients/b.json"), "second");
    saveConfiguration();
  }

  @Test
  void keepsTheClientsWithoutRestoringThemIfTheMachineHasNoClientDirectory() throws IOException {
    FileTrees.deleteTree(cluster.resolve("clients"));

    assertThat(backUpAndRestoreClients()).isEmpty();
    assertThat(backup.resolve("clients/a.json.unconfirmed")).hasContent("first");
    assertThat(backup.resolve("clients/b.json.unconfirmed")).hasContent("second");
    assertThat(String.join("\n", messages))
        .containsSubsequence("a restore omits the earlier clients", "a.json", "b.json");
  }

  @Test
  void confirmsOrRevokesClientsAtTheNextBackupThatSeesThem() throws IOException {
    Path hidden = Files.move(cluster.resolve("clients"), cluster.resolve("hidden"));
    saveConfiguration();
    Files.delete(hidden.resolve("a.json"));
    Files.move(hidden, cluster.resolve("clients"));

    assertThat(backUpAndRestoreClients()).map(Files::readString).containsExactly("second");
    assertThat(FileTrees.listFiles(backup.resolve("clients"), "*"))
        .map(file -> file.getFileName().toString())
        .containsExactly("a.json.revoked", "b.json");
  }

  @Test
  void keepsARevokedClientWithoutRestoringIt() throws IOException {
    Files.delete(cluster.resolve("clients/a.json"));

    assertThat(backUpAndRestoreClients()).map(Files::readString).containsExactly("second");
    assertThat(backup.resolve("clients/a.json.revoked")).hasContent("first");
    assertThat(messages).singleElement().asString().contains("lacks a.json");
  }

  @Test
  void doesNotReviveAClientFromAMachineThatMissedItsRevocation() throws IOException {
    revokeClientWithPassword("old");
    writeClient("old", "1-9");

    assertThat(backUpAndRestoreClients()).map(Files::readString).containsExactly("second");
    assertThat(messages.getLast()).contains("a.json.revoked");
  }

  @Test
  void restoresNoClientOfADirectoryWithoutARunningGateway() throws IOException {
    hasRunningGateway = false;
    Files.writeString(cluster.resolve("clients/c.json"), "revoked on the gateways");

    assertThat(backUpAndRestoreClients()).isEmpty();
    assertThat(backup.resolve("clients/c.json.unconfirmed")).hasContent("revoked on the gateways");
  }

  @Test
  void directoryWithoutARunningGatewayRevokesNoClient() throws IOException {
    writeClient("valid", "1");
    saveConfiguration();
    hasRunningGateway = false;
    Files.delete(cluster.resolve("clients/a.json"));
    saveConfiguration();
    hasRunningGateway = true;
    writeClient("valid", "1");

    assertThat(backUpAndRestoreClients()).hasSize(2);
  }

  @Test
  void outdatedMachineDoesNotEraseTheLastConfirmedClient() throws IOException {
    saveConfirmedAndOutdatedClient();

    assertThat(backUpAndRestoreClients()).isEmpty();
    assertThat(backup.resolve("clients/a.json.last-confirmed")).content().contains("current");
    assertThat(messages).filteredOn(message -> message.contains("may be outdated")).hasSize(1);
  }

  @Test
  void revokesAConfirmedPasswordAfterABackupFromAnOutdatedMachine() throws IOException {
    saveConfirmedAndOutdatedClient();
    hasRunningGateway = true;
    Files.delete(cluster.resolve("clients/a.json"));
    saveConfiguration();
    writeClient("current", "1");

    assertThat(backUpAndRestoreClients()).map(Files::readString).containsExactly("second");
  }

  @Test
  void remembersEveryRevokedPassword() throws IOException {
    revokeClientWithPassword("oldest");
    revokeClientWithPassword("old");
    writeClient("oldest", "1");

    assertThat(backUpAndRestoreClients()).map(Files::readString).containsExactly("second");
  }

  @Test
  void doesNotReviveAReplacedPassword() throws IOException {
    writeClient("old", "1");
    saveConfiguration();
    writeClient("new", "1");
    saveConfiguration();
    writeClient("old", "1");

    assertThat(backUpAndRestoreClients())
        .map(Files::readString)
        .noneMatch(content -> content.contains("old"));
  }

  @Test
  void savesARevokedNameWithANewPassword() throws IOException {
    revokeClientWithPassword("old");
    writeClient("new", "1");

    assertThat(backUpAndRestoreClients()).hasSize(2);
  }

  @Test
  void restoresNoClientDirectoryAfterTheLastRevocation() throws IOException {
    Files.delete(cluster.resolve("clients/a.json"));
    Files.delete(cluster.resolve("clients/b.json"));

    assertThat(backUpAndRestoreClients()).isEmpty();
    assertThat(restored.resolve("clients")).doesNotExist();
  }

  @Test
  void acceptsWhatAKilledFirstBackupLeft(@TempDir Path target) throws IOException {
    ConfigurationCopy.lockBackup(target).close();
    Files.createDirectory(target.resolve("partition-0"));
    Files.createFile(target.resolve("copy.tmp"));
    ConfigurationCopy.checkOwner(target, 1);

    Files.createFile(target.resolve("notes.txt"));
    assertThatThrownBy(() -> ConfigurationCopy.checkOwner(target, 1))
        .hasMessageContaining("neither empty nor a backup");
  }

  private void saveConfirmedAndOutdatedClient() throws IOException {
    writeClient("current", "1");
    saveConfiguration();
    hasRunningGateway = false;
    writeClient("outdated", "1-9");
    saveConfiguration();
  }

  private void revokeClientWithPassword(String passwordHash) throws IOException {
    writeClient(passwordHash, "1");
    saveConfiguration();
    Files.delete(cluster.resolve("clients/a.json"));
    saveConfiguration();
  }

  private void writeClient(String passwordHash, String accounts) throws IOException {
    Files.writeString(
        cluster.resolve("clients/a.json"),
        "{\"password_sha256\" : \"%s\", \"accounts\" : \"%s\"}".formatted(passwordHash, accounts));
  }

  private void saveConfiguration() throws IOException {
    ConfigurationCopy.replaceFile(cluster.resolve("cluster.toml"), backup);
    ClientCopy.saveClients(cluster, backup, hasRunningGateway, messages::add);
  }

  private List<Path> backUpAndRestoreClients() throws IOException {
    saveConfiguration();
    ConfigurationCopy.restoreConfiguration(backup, restored, messages::add);
    return FileTrees.listFiles(restored.resolve("clients"), "*");
  }
}
