package dev.orderpipe.cli;

import java.util.Objects;
import picocli.CommandLine;

/** Supplies the text of {@code --version} from the manifest of this module's jar. */
final class VersionProvider implements CommandLine.IVersionProvider {
  @Override
  public String[] getVersion() {
    String version = VersionProvider.class.getPackage().getImplementationVersion();
    return new String[] {
      "orderpipe " + Objects.requireNonNullElse(version, "(unpackaged build)"),
      "Java " + Runtime.version()
    };
  }
}
