package dev.orderpipe.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The clients in a backup directory. Deleting its file on the gateways' machines revokes a client,
 * and other copies may remain. So a restore gets only those that a running gateway admitted during
 * the last backup. The others keep their content under a name that it ignores.
 */
final class ClientCopy {
  private static final String DIRECTORY_NAME = "clients";
  private static final String ACTIVE_SUFFIX = ".json";
  private static final String ACTIVE_GLOB = "*" + ACTIVE_SUFFIX;

  /** Marks the concatenation of a client's revoked files. */
  private static final String REVOKED_SUFFIX = ".revoked";

  /** Marks a client that may have been revoked, because the last backup saw no running gateway. */
  private static final String UNCONFIRMED_SUFFIX = ".unconfirmed";

  /** Marks the last confirmed content of such a client, which an outdated file must not replace. */
  private static final String LAST_CONFIRMED_SUFFIX = ".last-confirmed";

  private static final Pattern PASSWORD_HASH =
      Pattern.compile("\"password_sha256\"\\s*:\\s*\"([^\"]*)\"");

  private ClientCopy() {}

  /** Only with {@code hasRunningGateway} are the files of {@code cluster} known to be current. */
  static void saveClients(
      Path cluster, Path backup, boolean hasRunningGateway, Consumer<String> report)
      throws IOException {
    Path source = cluster.resolve(DIRECTORY_NAME);
    Path target = backup.resolve(DIRECTORY_NAME);
    boolean isConfirmed = hasRunningGateway && Files.isDirectory(source);
    if (isConfirmed) {
      revokeReplacedClients(source, target, report);
    } else {
      for (Path file : FileTrees.listFiles(target, ACTIVE_GLOB)) {
        ConfigurationCopy.writeFile(
            appendSuffix(file, LAST_CONFIRMED_SUFFIX), Files.readAllBytes(file));
        Files.move(file, appendSuffix(file, UNCONFIRMED_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    for (Path file : FileTrees.listFiles(source, ACTIVE_GLOB)) {
      saveClient(file, target, isConfirmed, report);
    }
    if (!isConfirmed && !listUnconfirmedClients(target).isEmpty()) {
      report.accept(
          "No running gateway uses "
              + source
              + ", so a restore omits the earlier clients and those in it, which may have been"
              + " revoked. To confirm them, repeat the backup from a running gateway's directory.");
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
          "Omitted %s, because no running gateway confirmed it at the last backup. Unless that client was revoked, copy it to %s/%s."
              .formatted(file, DIRECTORY_NAME, getActiveName(file)));
      Path lastConfirmed = source.resolve(getActiveName(file) + LAST_CONFIRMED_SUFFIX);
      if (Files.exists(lastConfirmed) && Files.mismatch(file, lastConfirmed) != -1) {
        report.accept(
            "That file may be outdated: it differs from %s, which a gateway used at an earlier backup."
                .formatted(lastConfirmed));
      }
    }
  }

  /** Revokes the saved clients whose files are deleted, or have another password. */
  private static void revokeReplacedClients(Path source, Path target, Consumer<String> report)
      throws IOException {
    String glob = ACTIVE_GLOB + "{," + UNCONFIRMED_SUFFIX + "," + LAST_CONFIRMED_SUFFIX + "}";
    for (Path file : FileTrees.listFiles(target, glob)) {
      String name = getActiveName(file);
      Path current = source.resolve(name);
      boolean isDeleted = Files.notExists(current);
      if (isDeleted || !readPasswordHashes(file).containsAll(readPasswordHashes(current))) {
        Path revoked = target.resolve(name + REVOKED_SUFFIX);
        ConfigurationCopy.writeFile(
            revoked, (readContent(revoked) + readContent(file)).getBytes(ISO_8859_1));
        Files.delete(file);
      }
      if (isDeleted && !file.toString().endsWith(LAST_CONFIRMED_SUFFIX)) {
        report.accept(source + " lacks " + name + ", so a restore omits that client.");
      }
    }
  }

  /** A machine that missed a revocation still has the file, which must not revive the client. */
  private static void saveClient(
      Path file, Path target, boolean isConfirmed, Consumer<String> report) throws IOException {
    Path active = target.resolve(file.getFileName());
    Path revoked = appendSuffix(active, REVOKED_SUFFIX);
    Path unconfirmed = appendSuffix(active, UNCONFIRMED_SUFFIX);
    if (!Collections.disjoint(readPasswordHashes(file), readPasswordHashes(revoked))) {
      report.accept(
          "An earlier backup found %s revoked, so it is not saved. If it is valid again, delete %s."
              .formatted(file, revoked));
      return;
    }
    Directories.createDurably(target);
    ConfigurationCopy.writeFile(isConfirmed ? active : unconfirmed, Files.readAllBytes(file));
    if (isConfirmed) {
      Files.deleteIfExists(unconfirmed);
      Files.deleteIfExists(appendSuffix(active, LAST_CONFIRMED_SUFFIX));
    }
  }

  private static List<String> readPasswordHashes(Path file) throws IOException {
    return PASSWORD_HASH.matcher(readContent(file)).results().map(field -> field.group(1)).toList();
  }

  private static String readContent(Path file) throws IOException {
    return Files.notExists(file) ? "" : Files.readString(file, ISO_8859_1);
  }

  private static List<Path> listUnconfirmedClients(Path directory) throws IOException {
    return FileTrees.listFiles(directory, ACTIVE_GLOB + UNCONFIRMED_SUFFIX);
  }

  private static String getActiveName(Path file) {
    String name = file.getFileName().toString();
    return name.substring(0, name.lastIndexOf(ACTIVE_SUFFIX)) + ACTIVE_SUFFIX;
  }

  private static Path appendSuffix(Path file, String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
