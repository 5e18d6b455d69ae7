package dev.orderpipe.supervisor;

import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoreWarmUp;
import dev.orderpipe.storage.decision.DecisionWarmUp;
import dev.orderpipe.storage.index.IndexWarmUp;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link StoreWarmUp} beside an order or reply node, which does not depend on its result.
 */
final class StoreWarmUpThread {
  private static final Logger LOG = LoggerFactory.getLogger(StoreWarmUpThread.class);

  private StoreWarmUpThread() {}

  static void start(Role role, Path scratchDirectory) {
    if (role == Role.ORDER || role == Role.REPLY) {
      Thread.ofPlatform()
          .name("store-warm-up")
          .daemon()
          .start(() -> runWarmUp(role, scratchDirectory));
    }
  }

  private static void runWarmUp(Role role, Path scratchDirectory) {
    try {
      FileTrees.deleteTree(scratchDirectory);
      try (FileDisk disk = new FileDisk(scratchDirectory);
          SystemEnvironment environment = new SystemEnvironment()) {
        FileStore files = new FileStore(disk);
        StoreWarmUp.Workload workload =
            role == Role.ORDER
                ? new IndexWarmUp(environment, files)
                : new DecisionWarmUp(environment, files);
        environment.run(new StoreWarmUp(workload, environment::stop));
      } finally {
        FileTrees.deleteTree(scratchDirectory);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("The warm-up in {} failed, so the first flushes are slower", scratchDirectory, e);
    }
  }
}
