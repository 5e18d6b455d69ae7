package dev.orderpipe.gateway.auth;

import dev.orderpipe.io.system.disk.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clients of the gateways: one file {@code clients/NAME.json} each in a cluster directory. A
 * client whose file is missing or malformed has no access. Thread-safe.
 */
public final class ClientRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(ClientRegistry.class);
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final String SUFFIX = ".json";

  /** Copying a file over an existing one leaves it empty or absent for a moment. */
  private static final long REWRITE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long REREAD_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A file as it was last read. {@code client} is null if it is malformed or unreadable. */
  private record Version(@Nullable ByteBuffer content, @Nullable Client client) {}

  /** At most one entry per file. */
  private final Map<String, Version> versionsByName = new ConcurrentHashMap<>();

  private final AtomicLong changeCount = new AtomicLong();

  final Path directory;

  public ClientRegistry(Path clusterDirectory) {
    directory = clusterDirectory.resolve("clients");
  }

  /**
   * Returns the number of valid files, and logs a warning for each other one.
   *
   * @throws IOException with a file's name, if there are files and none is valid
   */
  public int checkFiles() throws IOException {
    if (!Files.exists(directory)) {
      return 0;
    }
    int clientCount = 0;
    List<IOException> errors = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[!.]*" + SUFFIX)) {
      for (Path file : files) {
        try {
          checkFile(file);
          clientCount++;
        } catch (IOException e) {
          errors.add(e);
        }
      }
    }
    if (clientCount == 0 && !errors.isEmpty()) {
      throw errors.getFirst();
    }
    for (IOException error : errors) {
      LOG.warn("a client has no access until its file is repaired: {}", error.getMessage());
    }
    return clientCount;
  }

  /** Returns whether this machine has no file for {@code name}. */
  public boolean lacksClient(String name) {
    return !Files.exists(getFile(name));
  }

  /** Creates a client's file, and returns its password. Fails if the client exists. */
  public String addClient(String name, Permissions permissions) throws IOException {
    checkName(name);
    String password = Passwords.generatePassword();
    String json = new Client(name, Passwords.hashPassword(password), permissions).formatJson();
    Directories.createDurably(directory);
    Files.writeString(
        getFile(name), json + "\n", StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    Directories.syncPath(directory);
    return password;
  }

  /** Reads the file of client {@code name}, and returns that client if it has {@code password}. */
  public Optional<Client> authenticateClient(String name, String password) {
    return Optional.ofNullable(
            NAME.matcher(name).matches() ? reloadClient(name, computeRewriteDeadlineNs()) : null)
        .filter(client -> Passwords.matchesHash(password, client.passwordHash()));
  }

  /** Like {@link #authenticateClient}, but only among the clients as last read. Does no I/O. */
  public Optional<Client> findLoadedClient(String name, String password) {
    return Optional.ofNullable(versionsByName.get(name))
        .map(Version::client)
        .filter(client -> Passwords.matchesHash(password, client.passwordHash()));
  }

  /** Returns a number that grows after each change of a result of {@link #findLatestVersion}. */
  public long getChangeCount() {
    return changeCount.get();
  }

  /** Returns a live view of the names of the clients that have connected. */
  Set<String> getLoadedNames() {
    return versionsByName.keySet();
  }

  /** Reads the files of those {@code names} that have connected. */
  void reloadClients(Set<String> names) {
    long deadlineNs = computeRewriteDeadlineNs();
    names.stream()
        .filter(versionsByName::containsKey)
        .forEach(name -> reloadClient(name, deadlineNs));
  }

  /** Returns the client's name, or null if {@code file} is not named like a client's. */
  static @Nullable String findName(Path file) {
    String fileName = file.getFileName().toString();
    return fileName.endsWith(SUFFIX)
        ? fileName.substring(0, fileName.length() - SUFFIX.length())
        : null;
  }

  /** Returns {@code client} as last read, unless its password is no longer valid. Does no I/O. */
  public Optional<Client> findLatestVersion(Client client) {
    return Optional.ofNullable(versionsByName.get(client.name()))
        .map(Version::client)
        .filter(latest -> latest.passwordHash().equals(client.passwordHash()));
  }

  private static long computeRewriteDeadlineNs() {
    return System.nanoTime() + REWRITE_TIMEOUT_NS;
  }

  /** Reads a valid file that has become invalid again until {@code deadlineNs}. */
  private @Nullable Client reloadClient(String name, long deadlineNs) {
    while (true) {
      Version previous = versionsByName.get(name);
      ByteBuffer content = null;
      try {
        byte[] json = Files.readAllBytes(getFile(name));
        content = ByteBuffer.wrap(json);
        if (previous != null && content.equals(previous.content)) {
          return previous.client;
        }
        Client client = Client.parseJson(name, json);
        if (versionsByName.put(name, new Version(content, client)) != null) {
          changeCount.incrementAndGet();
        }
        return client;
      } catch (IOException | IllegalArgumentException e) {
        if (previous == null || previous.client == null || System.nanoTime() - deadlineNs >= 0) {
          recordInvalidFile(name, new Version(content, null), e);
          changeCount.addAndGet(previous == null || previous.client == null ? 0 : 1);
          return null;
        }
        LockSupport.parkNanos(REREAD_INTERVAL_NS);
      }
    }
  }

  private void recordInvalidFile(String name, Version version, Exception cause) {
    if (cause instanceof NoSuchFileException) {
      versionsByName.remove(name);
      return;
    }
    // If the directory is unreadable, any name fails, and must not grow the map.
    boolean isKnown = versionsByName.containsKey(name) || Files.exists(getFile(name));
    if (isKnown && !version.equals(versionsByName.put(name, version))) {
      LOG.warn(
          "client {} has no access until {} is repaired: {}",
          name,
          getFile(name),
          cause.toString());
    }
  }

  private Path getFile(String name) {
    return directory.resolve(name + SUFFIX);
  }

  private static void checkFile(Path file) throws IOException {
    String name = Objects.requireNonNull(findName(file));
    try {
      checkName(name);
      Client.parseJson(name, Files.readAllBytes(file));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + e, e);
    }
  }

  private static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name must match " + NAME + ", but is '" + name + "'");
    }
  }
}
