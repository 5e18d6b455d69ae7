package dev.orderpipe.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.io.system.Directories;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The clients in a backup directory. Deleting its file revokes a client, so a restore gets only
 * those that the last backup saw. The others keep their content under a name that it ignores.
 */
final class ClientCopy {
  private static final String DIRECTORY_NAME = "clients";
  private static final String ACTIVE_GLOB = "*.json";
  private static final String REVOKED_SUFFIX = ".revoked";

  /** Marks a client that may have been revoked, because the last backup saw no client directory. */
  private static final String UNCONFIRMED_SUFFIX = ".unconfirmed";

  private static final Pattern PASSWORD_HASH =
      Pattern.compile("\"password_sha256\"\\s*:\\s*\"([^\"]*)\"");

  private ClientCopy() {}

  static void saveClients(Path cluster, Path backup, Consumer<String> report) throws IOException {
    Path source = cluster.resolve(DIRECTORY_NAME);
    Path target = backup.resolve(DIRECTORY_NAME);
    if (Files.isDirectory(source)) {
      revokeMissingClients(source, target, report);
      for (Path file : FileTrees.listFiles(source, ACTIVE_GLOB)) {
        saveClient(file, target, report);
      }
    } else {
      for (Path file : FileTrees.listFiles(target, ACTIVE_GLOB)) {
        Files.move(file, appendSuffix(file, UNCONFIRMED_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
      }
      if (!listUnconfirmedClients(target).isEmpty()) {
        report.accept(
            source
                + " does not exist, so a restore omits the earlier clients, which may have been"
                + " revoked. To save them, repeat the backup on a machine with that directory.");
      }
    }
    if (Files.exists(target)) {
      Directories.syncPath(target);
    }
  }

  static void restoreClients(Path backup, Path cluster, Consumer<String> report)
      throws IOException {
    Path source = backup.resolve(DIRECTORY_NAME);
    for (Path file : FileTrees.listFiles(source, ACTIVE_GLOB)) {
      // Only with a file: in a restored cluster, an empty directory would revoke all later clients.
      Directories.createDurably(cluster.resolve(DIRECTORY_NAME));
      ConfigurationCopy.replaceFile(file, cluster.resolve(DIRECTORY_NAME));
    }
    for (Path file : listUnconfirmedClients(source)) {
      report.accept(
          "Omitted %s, because the last backup saw no clients. Unless that client was revoked, copy it to %s/%s."
              .formatted(file, DIRECTORY_NAME, getActiveName(file)));
    }
  }

  private static void revokeMissingClients(Path source, Path target, Consumer<String> report)
      throws IOException {
    for (Path file : FileTrees.listFiles(target, ACTIVE_GLOB + "{," + UNCONFIRMED_SUFFIX + "}")) {
      String name = getActiveName(file);
      if (Files.notExists(source.resolve(name))) {
        Files.move(file, target.resolve(name + REVOKED_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
        report.accept(source + " lacks " + name + ", so a restore omits that client.");
      }
    }
  }

  /** A machine that missed a revocation still has the file, which must not revive the client. */
  private static void saveClient(Path file, Path target, Consumer<String> report)
      throws IOException {
    Path active = target.resolve(file.getFileName());
    Path revoked = appendSuffix(active, REVOKED_SUFFIX);
    if (hasSamePassword(file, revoked) && !hasSamePassword(file, active)) {
      report.accept(
          "An earlier backup found %s revoked, so it is not saved. If it is valid again, delete %s."
              .formatted(file, revoked));
      return;
    }
    Directories.createDurably(target);
    ConfigurationCopy.replaceFile(file, target);
    Files.deleteIfExists(appendSuffix(active, UNCONFIRMED_SUFFIX));
  }

  private static boolean hasSamePassword(Path file, Path copy) throws IOException {
    return Files.exists(copy) && readPasswordHash(file).equals(readPasswordHash(copy));
  }

  /** Returns the whole content of a malformed file. */
  private static String readPasswordHash(Path file) throws IOException {
    String content = Files.readString(file, ISO_8859_1);
    Matcher field = PASSWORD_HASH.matcher(content);
    return field.find() ? field.group(1) : content;
  }

  private static List<Path> listUnconfirmedClients(Path directory) throws IOException {
    return FileTrees.listFiles(directory, ACTIVE_GLOB + UNCONFIRMED_SUFFIX);
  }

  private static String getActiveName(Path file) {
    return file.getFileName().toString().replaceFirst(Pattern.quote(UNCONFIRMED_SUFFIX) + "$", "");
  }

  private static Path appendSuffix(Path file, String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
