package dev.orderpipe.node;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.transport.ActiveVersion;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records each activated version as the name of an empty file, so that a build without it refuses
 * the data directory before it reads anything else. A node that lacks the file learns the version
 * from its peers or its log.
 */
final class VersionMarker {
  private static final Logger LOG = LoggerFactory.getLogger(VersionMarker.class);
  private static final String PREFIX = "active-version-";
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private final ActiveVersion active;
  private final Disk disk;
  private final Environment environment;
  private @Nullable Worker worker;
  private int storedVersion;
  private long nextWriteNs = Long.MIN_VALUE;

  /** Activates the recorded version, which throws if this build does not support it. Blocking. */
  VersionMarker(ActiveVersion active, Disk disk, Environment environment) throws IOException {
    this.active = active;
    this.disk = disk;
    this.environment = environment;
    storedVersion =
        disk.listFiles(PREFIX).stream()
            .map(name -> name.substring(PREFIX.length()))
            .filter(suffix -> suffix.matches("\\d{1,3}"))
            .mapToInt(Integer::parseInt)
            .max()
            .orElse(VersionRange.INITIAL_VERSION);
    if (storedVersion > VersionRange.INITIAL_VERSION) {
      active.activateVersion(storedVersion);
    }
  }

  void storeNewVersion(long nowNs) {
    if (active.getVersion() > storedVersion && nowNs >= nextWriteNs) {
      nextWriteNs = Long.MAX_VALUE;
      if (worker == null) {
        worker = environment.createWorker("version", Environment.Priority.BACKGROUND);
      }
      worker.submit(new WriteJob(active.getVersion()));
    }
  }

  private final class WriteJob implements Worker.Job {
    private final int version;

    WriteJob(int version) {
      this.version = version;
    }

    @Override
    public void run() throws IOException {
      try (DiskFile file = disk.open(PREFIX + version, Disk.Mode.WRITE)) {
        file.sync();
      }
      disk.syncDirectory();
    }

    @Override
    public void complete(@Nullable IOException failure) {
      nextWriteNs = environment.getClock().getMonotonicNs();
      if (failure == null) {
        storedVersion = version;
        LOG.info("Version {} is active", version);
      } else {
        nextWriteNs += RETRY_DELAY_NS;
        LOG.warn("Cannot write {}{}: {}", PREFIX, version, failure.toString());
      }
    }
  }
}
