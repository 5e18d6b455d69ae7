package dev.orderpipe.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientRegistryTest {
  private static final Permissions PERMISSIONS =
      new Permissions(AccountSet.parse("17, 100-199"), false);

  @TempDir private Path directory;

  @Test
  void storesOnlyAHashAndRestoresThePermissions() throws IOException {
    String password = ClientRegistry.addClient(directory, "desk", PERMISSIONS);
    assertThat(directory.resolve("clients/desk.json")).content().doesNotContain(password);

    Permissions restored =
        ClientRegistry.readClients(directory).authenticateClient("desk", password).orElseThrow();
    assertThat(IntStream.of(16, 17, 18, 99, 100, 199, 200).filter(restored.accounts()::contains))
        .containsExactly(17, 100, 199);
    assertThatThrownBy(restored::checkDeposits).isInstanceOf(PermissionException.class);
  }

  @Test
  void rejectsAnotherClientsPassword() throws IOException {
    ClientRegistry.addClient(directory, "desk", PERMISSIONS);
    String otherPassword = ClientRegistry.addClient(directory, "other", PERMISSIONS);
    ClientRegistry clients = ClientRegistry.readClients(directory);
    assertThat(clients.authenticateClient("desk", otherPassword)).isEmpty();
    assertThat(clients.authenticateClient("desk", "")).isEmpty();
    assertThat(clients.authenticateClient("absent", otherPassword)).isEmpty();
  }

  @Test
  void neverOverwritesAClient() throws IOException {
    ClientRegistry.addClient(directory, "desk", PERMISSIONS);
    assertThatThrownBy(() -> ClientRegistry.addClient(directory, "desk", PERMISSIONS))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void namesAMalformedFile() throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve("clients")).resolve("a.json"), "{}");
    assertThatThrownBy(() -> ClientRegistry.readClients(directory))
        .hasMessageEndingWith("a.json: accounts is missing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "../desk", "a:b", ".hidden"})
  void rejectsAnInvalidName(String name) {
    assertThatThrownBy(() -> ClientRegistry.addClient(directory, name, PERMISSIONS))
        .hasMessageStartingWith("name must match");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "-5", "5-", "9-1", "1,", "1-2-3"})
  void rejectsAnInvalidAccountList(String text) {
    assertThatThrownBy(() -> AccountSet.parse(text)).hasMessageStartingWith("account");
  }
}
