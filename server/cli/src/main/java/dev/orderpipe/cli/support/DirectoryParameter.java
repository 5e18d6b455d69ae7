package dev.orderpipe.cli.support;

import dev.orderpipe.protocol.config.ClusterDirectory;
import java.nio.file.Path;
import picocli.CommandLine.Parameters;

/** The first parameter of most commands, as a picocli mixin. */
public final class DirectoryParameter {
  @Parameters(index = "0", paramLabel = "DIR", description = "The cluster directory.")
  private Path path;

  public ClusterDirectory getDirectory() {
    return new ClusterDirectory(path);
  }
}
