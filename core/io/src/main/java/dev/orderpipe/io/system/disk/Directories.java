package dev.orderpipe.io.system.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes directory entries durable. Syncing a file does not sync its entry; see fsync(2). */
public final class Directories {
  private Directories() {}

  /** Creates {@code directory} and its missing ancestors, and syncs the parent of each. */
  public static void createDurably(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Syncs a file with its metadata, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
