package dev.orderpipe.io.system.scheduling;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The kernel's IDs of this process's threads. Without {@code /proc}, there are none. */
final class ThreadIds {
  private static final Path THREADS = Path.of("/proc/self/task");

  private ThreadIds() {}

  static List<Integer> listIds() {
    try (Stream<Path> threads = Files.list(THREADS)) {
      return threads.map(ThreadIds::parseId).toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  static int getCurrentId() {
    try {
      return parseId(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    } catch (IOException _) {
      return ThreadAffinity.CURRENT_THREAD;
    }
  }

  /** Returns at most 15 characters, or none if the thread has ended. */
  static String readName(int threadId) {
    try {
      return Files.readString(THREADS.resolve(threadId + "/comm"), StandardCharsets.ISO_8859_1)
          .strip();
    } catch (IOException _) {
      return "";
    }
  }

  private static int parseId(Path threadDirectory) {
    return Integer.parseInt(String.valueOf(threadDirectory.getFileName()));
  }
}
