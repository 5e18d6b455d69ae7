package dev.orderpipe.backup;

import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.operator.SiteProcedures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the cluster directory of a standby site from a new checkpoint of the running primary. */
public final class StandbyCreator {
  private static final String STAGING_SUFFIX = ".incomplete-standby";

  private StandbyCreator() {}

  /** {@code standby} is that site's configuration. Returns a report's lines. */
  public static List<String> createStandby(
      SiteProcedures primary, ClusterConfig standby, Path directory) throws IOException {
    KeyBundle nodeKeys = primary.cluster().directory().getKeyFiles().readNodeKey().getKeys();
    List<String> messages = new ArrayList<>();
    StagedDirectory.createDirectory(
        directory,
        STAGING_SUFFIX,
        (staged, backup) -> {
          staged.getKeyFiles().writeKeys(nodeKeys, standby.gatewayCount());
          staged.getKeyFiles().addMissingOperatorKey(primary.cluster().directory().getKeyFiles());
          staged.writeConfig(standby);
          // The checkpoint must follow the registration, from which each site knows its role.
          primary.addStandby(standby);
          for (String omission : Backup.copyState(primary.cluster(), backup, _ -> {})) {
            messages.add("The standby has the current state, but " + omission + ".");
          }
          messages.addAll(Restore.seedStandby(backup, Cluster.open(staged)));
        });
    return messages;
  }
}
