package dev.orderpipe.audit;

import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The cluster whose history a restored one shares through {@code lastSequence}. It is stored in a
 * file's name.
 */
public record RestoreOrigin(long clusterId, long lastSequence) {
  private static final Pattern FILE_NAME =
      Pattern.compile("restored-from-(\\p{XDigit}{16})-(\\d{1,18})");

  /** The caller syncs {@code dataDirectory}. */
  public void writeFile(Path dataDirectory) throws IOException {
    Files.createFile(
        dataDirectory.resolve(
            "restored-from-" + HexFormat.of().toHexDigits(clusterId) + "-" + lastSequence));
  }

  static Optional<RestoreOrigin> readFile(Path dataDirectory) throws IOException {
    return FileTrees.listFiles(dataDirectory, "restored-from-*").stream()
        .map(file -> FILE_NAME.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(
            name ->
                new RestoreOrigin(
                    HexFormat.fromHexDigitsToLong(name.group(1)), Long.parseLong(name.group(2))))
        .findFirst();
  }
}
