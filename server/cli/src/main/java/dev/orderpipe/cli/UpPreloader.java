package dev.orderpipe.cli;

import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.linux.ProcessGroups;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.ConfigParser;
import dev.orderpipe.tuning.HostInspector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/**
 * Initializes the libraries that {@code up} needs, while picocli initializes. The other cores are
 * idle until {@code up} has started the nodes.
 */
final class UpPreloader {
  private UpPreloader() {}

  /** Closing the result waits for the end. */
  static ExecutorService startPreloading(String directory) {
    ExecutorService executor = Executors.newCachedThreadPool();
    executor.execute(() -> parseConfig(directory));
    executor.execute(UpPreloader::initializeLoggingAndKeys);
    executor.execute(UpPreloader::initializeSystemInterfaces);
    return executor;
  }

  private static void parseConfig(String directory) {
    try {
      Path file = new ClusterDirectory(Path.of(directory)).getConfigFile();
      ConfigParser.parseConfig(file.toString(), Files.readString(file));
    } catch (IOException | InvalidPathException _) {
      // The command reports this, unless the argument was an option.
    }
  }

  private static void initializeLoggingAndKeys() {
    var _ = LoggerFactory.getILoggerFactory();
    var _ = Key.generate(new SecureRandom()).deriveFeedKey();
  }

  private static void initializeSystemInterfaces() {
    var _ = HostInspector.predictNodeMemory("");
    if (ProcessGroups.isSupported()) {
      new NativeFunction("getpid").call(0, 0);
    }
  }
}
