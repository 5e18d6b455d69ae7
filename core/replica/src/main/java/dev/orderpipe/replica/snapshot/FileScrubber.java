package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the files of one loaded state in the background, so that a corrupt one is deleted and
 * replaced while a peer still has it. The first pass covers the files that this process has neither
 * written nor read in full. Later passes are slower, and cover all files. See
 * journal/replica-recovery.md.
 */
public final class FileScrubber implements Agent, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileScrubber.class);

  static final long PASS_DELAY_NS = TimeUnit.HOURS.toNanos(1);

  /** Limits a periodic pass to 4 MiB/s. */
  private static final long PERIODIC_STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final FileStore store;
  private final Supplier<List<StoredFile>> currentFiles;
  private final Clock clock;
  private final Worker worker;
  private final AtomicLong unverifiedFiles;
  private final AtomicLong completedPasses;
  private final AtomicLong failedFiles;
  private ScrubPass pass;
  private boolean isFirstPass = true;
  private boolean stepRunning;
  private boolean closed;
  private long nextStepNs;

  /** The arguments for which {@link #filesVerified} was computed, or null after a pass. */
  private @Nullable List<StoredFile> checkedFiles;

  private long checkedCorruptFileCount;
  private boolean filesVerified;

  /** {@code currentFiles} supplies the files of the state's newest snapshot. */
  public FileScrubber(
      FileStore store, Supplier<List<StoredFile>> currentFiles, Environment environment) {
    this.store = store;
    this.currentFiles = currentFiles;
    clock = environment.getClock();
    worker = environment.createWorker("scrubber", Environment.Priority.BACKGROUND);
    Metrics metrics = environment.getMetrics();
    unverifiedFiles = metrics.register("replica_unverified_files");
    completedPasses = metrics.register("replica_scrub_passes_total");
    failedFiles = metrics.register("replica_scrub_failures_total");
    pass = new ScrubPass(store, currentFiles.get().stream().filter(store::isUnverified).toList());
    recordProgress();
  }

  /** Returns the progress of the first pass, or an empty string after it. */
  public String describeActivity() {
    return isFirstPass ? "files to verify: " + unverifiedFiles.get() : "";
  }

  /** Returns whether this process has written or read all current files, and none is lost since. */
  @SuppressWarnings("ReferenceEquality") // Comparing the lists in every cycle would be too slow.
  public boolean areFilesVerified() {
    List<StoredFile> files = currentFiles.get();
    long corruptFileCount = store.getCorruptFileCount();
    if (!isFirstPass && (files != checkedFiles || corruptFileCount != checkedCorruptFileCount)) {
      checkedFiles = files;
      checkedCorruptFileCount = corruptFileCount;
      filesVerified = files.stream().noneMatch(store::isUnverified);
    }
    return filesVerified;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs < getNextDeadlineNs()) {
      return 0;
    }
    if (pass.getRemainingCount() == 0) {
      pass = new ScrubPass(store, currentFiles.get());
    }
    stepRunning = true;
    nextStepNs = isFirstPass ? nowNs : nowNs + PERIODIC_STEP_INTERVAL_NS;
    worker.submit(pass::runStep, _ -> recordProgress(), this::onFailure);
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return stepRunning || closed ? Long.MAX_VALUE : nextStepNs;
  }

  @Override
  public void close() {
    closed = true;
    if (stepRunning || pass.getRemainingCount() > 0) {
      worker.submit(pass::cancel, _ -> {}, this::onFailure);
    }
    worker.close();
  }

  private void onFailure(IOException failure) {
    LOG.warn("A stored file failed its verification: {}", failure.toString());
    failedFiles.incrementAndGet();
    recordProgress();
  }

  private void recordProgress() {
    if (closed) {
      return;
    }
    stepRunning = false;
    int remainingCount = pass.getRemainingCount();
    unverifiedFiles.set(isFirstPass ? remainingCount : 0);
    if (remainingCount == 0) {
      isFirstPass = false;
      checkedFiles = null;
      completedPasses.incrementAndGet();
      nextStepNs = clock.getMonotonicNs() + PASS_DELAY_NS;
    }
  }
}
