package dev.orderpipe.supervisor.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublicFilesTest {
  @TempDir private Path root;

  @Test
  void makesAnOldClusterDirectoryPrivate() throws IOException {
    createPublicFiles(
        "cluster/cluster.toml",
        "cluster/clients/desk.json",
        "cluster/keys/gateway-1.key",
        "cluster/data/risk-1.g2/owner-info",
        "cluster/archive/sequencer-1/log-1.segment",
        "cluster/logs/risk-1.log",
        "cluster/run/risk-1.pid");

    assertThat(revokeAccessAndListPublicPaths()).isEmpty();
  }

  @Test
  void followsLinksButLeavesTheFilesOfOtherPrograms() throws IOException {
    createPublicFiles(
        "cluster/cluster.toml",
        "cluster/other/file",
        "disk/sequencer-1-until-1/log-1.segment",
        "disk/p12-sequencer-2/log-1.segment",
        "disk/other");
    Files.createSymbolicLink(root.resolve("cluster/archive"), root.resolve("disk"));

    assertThat(revokeAccessAndListPublicPaths())
        .containsExactly(
            "cluster",
            "cluster/archive",
            "cluster/other",
            "cluster/other/file",
            "disk",
            "disk/other");
  }

  private void createPublicFiles(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(root.resolve(name).getParent());
      Files.createFile(root.resolve(name));
    }
    for (Path path : FileTrees.listTree(root)) {
      Files.setPosixFilePermissions(
          path,
          PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--"));
    }
  }

  private List<String> revokeAccessAndListPublicPaths() throws IOException {
    PublicFiles.revokeAccess(new ClusterDirectory(root.resolve("cluster")));

    List<String> names = new ArrayList<>();
    for (Path path : FileTrees.listTree(root)) {
      String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
      if (!path.equals(root) && !permissions.endsWith("---")) {
        names.add(root.relativize(path).toString());
      }
    }
    return names;
  }
}
