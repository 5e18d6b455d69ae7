package dev.orderpipe.supervisor.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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

  /** Returns the entries whose names match {@code glob}, sorted; nothing without the directory. */
  public static List<Path> listFiles(Path directory, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (var entries = Files.newDirectoryStream(directory, glob)) {
        entries.forEach(files::add);
      }
    }
    Collections.sort(files);
    return files;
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
