package dev.orderpipe.io.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Linux threads of this process, including the JVM's compiler and collector threads. */
final class ProcessThreads {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessThreads.class);
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final int UNKNOWN_ID = -1;

  private ProcessThreads() {}

  /** Returns an empty list if {@code /proc} is unreadable. */
  static List<Integer> listThreadIds() {
    try (Stream<Path> threads = Files.list(TASK_DIRECTORY)) {
      return threads.map(ProcessThreads::parseThreadId).toList();
    } catch (IOException e) {
      LOG.debug("Cannot list the threads of this process", e);
      return List.of();
    }
  }

  /** Returns an ID that no thread has if {@code /proc} is unreadable. */
  static int getCurrentThreadId() {
    try {
      return parseThreadId(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    } catch (IOException e) {
      LOG.debug("Cannot read the ID of this thread", e);
      return UNKNOWN_ID;
    }
  }

  /** Returns at most 15 characters, and none if the thread has ended. */
  static String readName(int threadId) {
    try {
      return Files.readString(TASK_DIRECTORY.resolve(threadId + "/comm")).strip();
    } catch (IOException _) {
      return "";
    }
  }

  private static int parseThreadId(Path threadDirectory) {
    return Integer.parseInt(String.valueOf(threadDirectory.getFileName()));
  }
}
