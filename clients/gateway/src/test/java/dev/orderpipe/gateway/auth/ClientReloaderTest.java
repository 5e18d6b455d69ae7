package dev.orderpipe.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.SystemClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With more clients than one reload reads unasked. */
class ClientReloaderTest {
  private static final int CLIENT_COUNT = 100;
  private static final String JSON =
      "{\"password_sha256\":\"%s\",\"accounts\":\"1\"}".formatted(Passwords.hashPassword("secret"));

  @TempDir private Path directory;
  private final List<Client> clients = new ArrayList<>();
  private ClientRegistry registry;
  private ClientReloader reloader;

  @BeforeEach
  void loadClients() throws IOException {
    registry = new ClientRegistry(directory);
    Path target = Files.writeString(directory.resolve("shared.json"), JSON);
    Files.createDirectory(registry.directory);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      Files.createSymbolicLink(registry.directory.resolve("c" + index + ".json"), target);
      clients.add(registry.authenticateClient("c" + index, "secret").orElseThrow());
    }
    reloader = new ClientReloader(registry, new SystemClock());
    reloader.watchDirectory();
    reloader.reloadClients();
  }

  @AfterEach
  void closeReloader() throws IOException {
    reloader.close();
  }

  @Test
  void findsAChangeWithoutAnEventByReadingSomeFilesEachTime() throws IOException {
    Files.writeString(
        directory.resolve("shared.json"), JSON.replace("sha256\":\"", "sha256\":\"x"));
    reloader.reloadClients();
    assertThat(countValidClients()).isBetween(1L, CLIENT_COUNT - 1L);

    for (int count = 0; count < 4; count++) {
      reloader.reloadClients();
    }
    assertThat(countValidClients()).isZero();
  }

  @Test
  void readsAllFilesOfAReplacedDirectory() throws IOException {
    Files.move(registry.directory, directory.resolve("old"));
    Files.createDirectory(registry.directory);
    reloader.reloadClients();

    assertThat(countValidClients()).isZero();
  }

  private long countValidClients() {
    return clients.stream()
        .filter(client -> registry.findLatestVersion(client).isPresent())
        .count();
  }
}
