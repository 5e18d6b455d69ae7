package dev.orderpipe.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.io.system.Directories;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The clients of the gateways: one file {@code clients/NAME.json} each in a cluster directory. */
public final class ClientRegistry {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final String SUFFIX = ".json";

  private final Map<String, ClientEntry> entriesByName;

  private ClientRegistry(Map<String, ClientEntry> entriesByName) {
    this.entriesByName = Map.copyOf(entriesByName);
  }

  public static ClientRegistry readClients(Path clusterDirectory) throws IOException {
    Map<String, ClientEntry> entries = new HashMap<>();
    Path directory = getDirectory(clusterDirectory);
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[!.]*" + SUFFIX)) {
        for (Path file : files) {
          String fileName = file.getFileName().toString();
          entries.put(fileName.substring(0, fileName.length() - SUFFIX.length()), readEntry(file));
        }
      }
    }
    return new ClientRegistry(entries);
  }

  /** Creates a client's file, and returns its password. Fails if the client exists. */
  public static String addClient(Path clusterDirectory, String name, Permissions permissions)
      throws IOException {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name must match " + NAME + ", but is '" + name + "'");
    }
    String password = Passwords.generatePassword();
    String json = new ClientEntry(Passwords.hashPassword(password), permissions).formatJson();
    Path directory = getDirectory(clusterDirectory);
    Directories.createDurably(directory);
    Path file = directory.resolve(name + SUFFIX);
    Files.writeString(file, json + "\n", StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    Directories.syncPath(directory);
    return password;
  }

  public Set<String> getNames() {
    return entriesByName.keySet();
  }

  /** Returns the permissions of client {@code name}, if it exists and has {@code password}. */
  public Optional<Permissions> authenticateClient(String name, String password) {
    return Optional.ofNullable(entriesByName.get(name))
        .filter(entry -> Passwords.matchesHash(password, entry.passwordHash()))
        .map(ClientEntry::permissions);
  }

  private static ClientEntry readEntry(Path file) throws IOException {
    try {
      return ClientEntry.parseJson(new String(Files.readAllBytes(file), UTF_8));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private static Path getDirectory(Path clusterDirectory) {
    return clusterDirectory.resolve("clients");
  }
}
