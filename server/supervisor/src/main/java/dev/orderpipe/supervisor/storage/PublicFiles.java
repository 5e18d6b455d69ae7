package dev.orderpipe.supervisor.storage;

import dev.orderpipe.io.system.disk.PrivateFiles;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** The files of a cluster directory that version 0.1.0 created readable by all users. */
public final class PublicFiles {
  private static final String PROCESS_FILES =
      "{,p[0-9]*-}{sequencer,order,risk,reply,supervisor}-*";

  /** A subdirectory may be a link to one that other programs use too, such as /var/log. */
  private static final Map<String, String> GLOBS_BY_SUBDIRECTORY =
      Map.of(
          "data", PROCESS_FILES,
          "archive", PROCESS_FILES,
          "logs", PROCESS_FILES,
          "run", PROCESS_FILES,
          "clients", "*.json",
          "keys", "{node,operator,feed,gateway-*}.key");

  private PublicFiles() {}

  /**
   * Makes them private, or warns. Only services call this: a command that root runs could take a
   * file of root away from the service's user.
   */
  public static void revokeAccess(ClusterDirectory directory) {
    GLOBS_BY_SUBDIRECTORY.forEach(
        (name, glob) -> restrictEntries(directory.path().resolve(name), glob));
    restrictEntries(directory.path(), String.valueOf(directory.getConfigFile().getFileName()));

    try {
      for (String name : GLOBS_BY_SUBDIRECTORY.keySet()) {
        PrivateFiles.revokePublicAccess(directory.path().resolve(name));
      }
      // This hides the exports and result files that were written there.
      if (isDedicated(directory.path())) {
        PrivateFiles.revokePublicTraversal(directory.path());
      }
    } catch (IOException e) {
      reportFailure(directory.path(), e);
    }
  }

  /** Follows symbolic links. */
  private static void restrictEntries(Path parent, String glob) {
    try {
      for (Path entry : FileTrees.listFiles(parent, glob)) {
        if (Files.exists(entry)) {
          PrivateFiles.revokePublicAccess(Files.isSymbolicLink(entry) ? entry.toRealPath() : entry);
        }
      }
    } catch (IOException e) {
      reportFailure(parent, e);
    }
  }

  /** {@code init} also accepts an existing directory, such as /opt or /tmp. */
  private static boolean isDedicated(Path directory) throws IOException {
    return !Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_WRITE)
        && FileTrees.listFiles(directory, "*").stream()
            .filter(Files::isDirectory)
            .allMatch(
                entry -> GLOBS_BY_SUBDIRECTORY.containsKey(String.valueOf(entry.getFileName())));
  }

  private static void reportFailure(Path directory, IOException failure) {
    LoggerFactory.getLogger(PublicFiles.class)
        .warn("Cannot make the files in {} private: {}", directory, failure.toString());
  }
}
