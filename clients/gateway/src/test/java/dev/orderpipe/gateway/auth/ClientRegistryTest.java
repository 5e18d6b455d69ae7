package dev.orderpipe.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.gateway.CapturedLog;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientRegistryTest {
  private static final Permissions PERMISSIONS =
      new Permissions(AccountSet.parse("17, 100-199"), Set.of(Privilege.FILLS));

  @TempDir private Path directory;

  @Test
  void storesOnlyAHashAndRestoresThePermissions() throws IOException {
    String password = new ClientRegistry(directory).addClient("desk", PERMISSIONS);
    assertThat(directory.resolve("clients/desk.json")).content().doesNotContain(password);

    Permissions restored =
        new ClientRegistry(directory)
            .authenticateClient("desk", password)
            .orElseThrow()
            .permissions();
    assertThat(IntStream.of(16, 17, 18, 99, 100, 199, 200).filter(restored.accounts()::contains))
        .containsExactly(17, 100, 199);
    assertThat(restored.privileges()).containsExactly(Privilege.FILLS);
  }

  @Test
  void readsAFileThatHasOnlyTheDepositFlag() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("clients")).resolve("desk.json"),
        "{'password_sha256':'%s','accounts':'1','allow_deposits':true}"
            .formatted(Passwords.hashPassword("secret"))
            .replace('\'', '"'));
    Client client =
        new ClientRegistry(directory).authenticateClient("desk", "secret").orElseThrow();
    assertThat(client.permissions().privileges()).containsExactly(Privilege.DEPOSITS);
  }

  @Test
  void deniesAccessWhileAFileIsMalformed() throws IOException {
    ClientRegistry clients = new ClientRegistry(directory);
    String password = clients.addClient("desk", PERMISSIONS);
    Path file = directory.resolve("clients/desk.json");
    String content = Files.readString(file);
    assertThat(clients.authenticateClient("desk", password)).isPresent();
    assertThat(clients.authenticateClient("../clients/desk", password)).isEmpty();
    Files.writeString(file, "{");
    assertThat(clients.authenticateClient("desk", password)).isEmpty();
    Files.writeString(file, "\uFEFF" + content);
    assertThat(clients.authenticateClient("desk", password)).isPresent();
  }

  @Test
  void keepsAClientWhoseFileIsCopiedOverItself() throws IOException {
    ClientRegistry clients = new ClientRegistry(directory);
    String password = clients.addClient("desk", PERMISSIONS);
    Client client = clients.authenticateClient("desk", password).orElseThrow();
    Path file = directory.resolve("clients/desk.json");
    byte[] content = Files.readAllBytes(file);
    try (OutputStream copy = Files.newOutputStream(file)) {
      Thread reload = Thread.ofPlatform().start(() -> clients.reloadClients(Set.of("desk")));
      while (reload.isAlive() && reload.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }
      assertThat(clients.findLatestVersion(client)).isPresent();
      copy.write(content);
    }
    assertThat(clients.authenticateClient("desk", password)).isPresent();
  }

  @Test
  void rejectsAnotherClientsPassword() throws IOException {
    new ClientRegistry(directory).addClient("desk", PERMISSIONS);
    String otherPassword = new ClientRegistry(directory).addClient("other", PERMISSIONS);
    ClientRegistry clients = new ClientRegistry(directory);
    assertThat(clients.authenticateClient("desk", otherPassword)).isEmpty();
    assertThat(clients.authenticateClient("desk", "")).isEmpty();
    assertThat(clients.authenticateClient("absent", otherPassword)).isEmpty();
  }

  @Test
  void neverOverwritesAClient() throws IOException {
    new ClientRegistry(directory).addClient("desk", PERMISSIONS);
    assertThatThrownBy(() -> new ClientRegistry(directory).addClient("desk", PERMISSIONS))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void anInvalidFileDoesNotKeepOtherClientsFromStarting() throws IOException {
    String password = new ClientRegistry(directory).addClient("desk", PERMISSIONS);
    Files.writeString(directory.resolve("clients/malformed.json"), "{");
    Files.createDirectory(directory.resolve("clients/unreadable.json"));
    Files.copy(directory.resolve("clients/desk.json"), directory.resolve("clients/desk copy.json"));
    ClientRegistry clients = new ClientRegistry(directory);

    try (CapturedLog log = new CapturedLog()) {
      assertThat(clients.checkFiles()).isOne();
      assertThat(log.isEmpty()).isFalse();
    }
    assertThat(clients.authenticateClient("desk", password)).isPresent();
    assertThat(clients.authenticateClient("desk copy", password)).isEmpty();
  }

  @Test
  void namesAMalformedFile() throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve("clients")).resolve("a.json"), "{}");
    assertThatThrownBy(() -> new ClientRegistry(directory).checkFiles())
        .hasMessageEndingWith("a.json: accounts is missing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "../desk", "a:b", ".hidden"})
  void rejectsAnInvalidName(String name) {
    assertThatThrownBy(() -> new ClientRegistry(directory).addClient(name, PERMISSIONS))
        .hasMessageStartingWith("name must match");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "-5", "5-", "9-1", "1,", "1-2-3"})
  void rejectsAnInvalidAccountList(String text) {
    assertThatThrownBy(() -> AccountSet.parse(text)).hasMessageStartingWith("account");
  }
}
