package dev.orderpipe.supervisor.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Recursive file operations. */
public final class FileTrees {
  private FileTrees() {}

  /** Returns {@code root} and its descendants, parents first; nothing if it does not exist. */
  public static List<Path> listTree(Path root) throws IOException {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    }
  }

  public static void deleteTree(Path root) throws IOException {
    for (Path path : listTree(root).reversed()) {
      Files.deleteIfExists(path);
    }
  }

  public static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }
}
